#pragma once

#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/commands/ddl/rewrite_log.h"
#include "coordinator/commands/ddl/unconverted_rows.h"

namespace tessera {

// The constraints that a table's rows violate, because an abandonment has lost the updates that
// preceded them, and the size limits that their saved copies exceed.
class Violations {
 public:
  // Returns false unless `error` is the first violation of a NOT NULL or CHECK constraint, or
  // one of the first two of a size limit.
  bool add_violation(const SqlError& error);
  // Drops those NOT NULL constraints, and makes the checks NOT VALID.
  void relax_constraints(RelationDescriptor& table) const;
  [[nodiscard]] SavedTypes get_saved_types() const {
    return limit_error_count_ == 0 ? SavedTypes::kText : SavedTypes::kBuiltIn;
  }
  // False if the rows that a comparison finds cannot be saved even with their own types.
  [[nodiscard]] bool allows_comparison() const { return limit_error_count_ < kMaxLimitErrorCount; }

 private:
  static constexpr int kMaxLimitErrorCount = 2;

  int limit_error_count_ = 0;
  std::set<std::string> column_names_;
  std::set<std::string> check_names_;
};

// Completes the rewrites of one table that an abandonment has lost on some shards.
class RewriteReplay {
 public:
  // `table` is the locked entry of the catalog. `records` are its rewrites. They and `violations`
  // outlive this object.
  RewriteReplay(SessionContext& session, const RelationDescriptor& table,
                std::span<const RewriteRecord> records, const Violations& violations)
      : session_(session), table_(table), records_(records), violations_(violations) {}

  // Makes get_table the definition after the rewrites that the catalog has lost, as far as the
  // catalog's other entries allow.
  Task<> adopt_later_definition();
  // Finds the shards that lack the rows of get_table, and where those are. Changes nothing. Call it
  // before locking the table on its shards.
  Task<> find_steps();
  [[nodiscard]] const RelationDescriptor& get_table() const { return table_; }
  // Whether earlier relations have all of those rows.
  [[nodiscard]] bool has_complete_source() const { return has_complete_source_; }

  // Converts those rows, and adds them to get_table, which must exist on all of its shards. Writes
  // no index entries. With `saves_failing_rows`, first calls save_unconverted_rows for the rows
  // whose conversion fails, and omits them.
  Task<> copy_rows(bool saves_failing_rows);
  // The alternative if the conversions fail: calls save_unconverted_rows for them.
  Task<> save_earlier_rows();
  // Calls save_missing_rows for the sources that precede a lost repair. Call it after either of
  // those two functions.
  Task<> save_rows_of_lost_repair();
  // Calls save_unconverted_rows for the last target of the rewrites that follow get_table, and
  // drops their targets.
  Task<> save_later_rows();

 private:
  struct Step {
    const RewriteRecord* record = nullptr;
    // The shards that lack its target.
    std::vector<ShardId> target_shard_ids;
    // The shards from which their rows come, by whether the source exists there.
    std::vector<ShardId> source_shard_ids;
    std::vector<ShardId> missing_source_shard_ids;
    // Those of the former that have lost the commit, and so can have lost updates before it.
    std::vector<ShardId> stale_source_shard_ids{};
    // All shards on which the source exists.
    std::vector<ShardId> stored_source_shard_ids{};
  };
  struct LaterRelation {
    const RelationDescriptor* relation = nullptr;
    // Those on which it exists.
    std::vector<ShardId> shard_ids;
  };

  // Returns null if no record has the relation `id` on that side.
  [[nodiscard]] const RewriteRecord* find_record(RelationDescriptor RewriteRecord::* side,
                                                 RelationId id) const;
  // Fills `records_before_repair_`. Needs `steps_` and `later_relations_`.
  Task<> find_records_before_repair();
  // Moves the sequences of a column past the values that get_table and the sources have, because
  // those can have been drawn in lost commits.
  Task<> skip_used_values(uint32_t column_index);
  // Restores the settings, types and routines of `record`. Adds the columns to which its replay can
  // give other values than the rewrite did to `unstable_columns_`.
  Task<> prepare_conversions(const RewriteRecord& record);
  // Returns the source shards of `step` whose rows the rewrite can have sent to other shards than
  // its replay does.
  [[nodiscard]] std::vector<ShardId> list_uncertain_shards(const Step& step) const;
  [[nodiscard]] bool has_unstable_key(const RelationDescriptor& relation) const;
  // Whether the primary key of a row is the same in the source and in the target of `record`.
  [[nodiscard]] bool keeps_primary_key(const RewriteRecord& record) const;
  // Calls save_unconverted_rows with the types that `violations_` require.
  Task<> save_rows(const RelationDescriptor& relation, std::span<const ShardId> shard_ids,
                   std::span<const std::string> keys = {});
  // Calls save_missing_rows for the source of `record`, unless `violations_` forbid it.
  Task<> compare_source(const RewriteRecord& record, std::span<const ShardId> shard_ids);
  // Calls save_unconverted_rows for the rows that get_table has, and deletes them.
  Task<> set_rows_aside();
  // Returns the shards that have rows of the source once the earlier steps have run.
  [[nodiscard]] std::vector<ShardId> list_input_shards(const Step& step) const;
  // Returns the keys of the rows of the source that cannot be converted for `target`.
  Task<std::vector<std::string>> list_failing_keys(const Step& step, RelationDescriptor target);
  Task<> run_copy(const Step& step, RelationDescriptor source, RelationDescriptor target,
                  RowCopyOptions options, ShardDispatcher& dispatcher);
  // Copies the rows that the manifest lacks. Returns false if `step` has no usable manifest.
  Task<bool> try_copy_by_manifest(const Step& step, RelationDescriptor target);
  // Copies each row of list_input_shards. The rows that the targets have from the rewrite are saved
  // instead.
  Task<> copy_all_rows(const Step& step, RelationDescriptor target);
  // Copies the rows that belong to the shards which lack `target`.
  Task<> copy_by_shard(const Step& step, RelationDescriptor target);
  Task<> run_step(const Step& step, bool saves_failing_rows);
  // Returns the indexes of the columns whose text no rewrite from `record` to get_table changes.
  [[nodiscard]] std::vector<uint32_t> list_preserved_columns(const RewriteRecord& record) const;
  // A redistribution omits rows by their primary keys, which a lost UPDATE can have changed. So
  // this calls save_missing_rows for the stale sources.
  Task<> save_unidentified_rows();

  SessionContext& session_;
  RelationDescriptor table_;
  std::span<const RewriteRecord> records_;
  const Violations& violations_;
  // Both are oldest first.
  std::vector<Step> steps_;
  std::vector<LaterRelation> later_relations_;
  // The records that precede a lost repair, and the shards on which their sources exist.
  std::vector<std::pair<const RewriteRecord*, std::vector<ShardId>>> records_before_repair_;
  std::set<uint32_t> unstable_columns_;
  // Null, or the first step that cannot tell which rows its target has. It and all later ones call
  // copy_all_rows.
  const Step* restarted_step_ = nullptr;
  // The result of list_failing_keys for the running step.
  std::vector<std::string> failing_keys_;
  bool has_complete_source_ = false;
  size_t initial_lock_count_ = 0;
  // Both describe the rows that the previous step has copied. They have the keys that the rewrite
  // gave them, and they can belong to shards that have its commit.
  bool has_original_keys_ = true;
  bool has_displaced_rows_ = false;
};

}  // namespace tessera
