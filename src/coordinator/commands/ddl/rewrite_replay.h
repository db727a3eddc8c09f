#pragma once

#include <vector>

#include "coordinator/commands/ddl/rewrite_log.h"

namespace tessera {

// Completes the rewrites of one table that an abandonment has lost on some shards.
class RewriteReplay {
 public:
  // `table` is the locked entry of the catalog.
  RewriteReplay(SessionContext& session, const RelationDescriptor& table)
      : session_(session), table_(table) {}

  // Finds the lost rewrites, and changes nothing. Call it before locking the table on its shards.
  Task<> find_steps();
  // Returns the definition after the last rewrite, which the catalog can have lost.
  [[nodiscard]] const RelationDescriptor& get_table() const { return table_; }
  // Returns the number of shards that have their rows in an earlier relation.
  [[nodiscard]] size_t count_lagging_shards() const;
  // Converts those rows, and moves them to get_table, which must exist on all of its shards. Writes
  // no index entries.
  Task<> copy_rows();

 private:
  struct Step {
    RewriteRecord record;
    // The shards that still have its source.
    std::vector<ShardId> shard_ids;
  };

  Task<> run_copy(const RewriteRecord& record, RelationDescriptor source,
                  const RelationDescriptor& target);

  SessionContext& session_;
  RelationDescriptor table_;
  // Oldest first.
  std::vector<Step> steps_;
};

}  // namespace tessera
