#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/execution_context.h"
#include "sql/executor/index/index_entries.h"

namespace tessera {

// Keeps a table's indexes in step with the locked rows that a worker writes. It writes local
// entries itself, and adds the changes of global ones to ExecutionContext::global_entry_changes.
// Each `row` starts with the table's columns. All arguments of the constructor outlive it.
class IndexWriter {
 public:
  IndexWriter(const RelationDescriptor& table, const IndexList& indexes, ExecutionContext& context)
      : table_(table), indexes_(indexes), context_(context), old_entries_(indexes.size()) {}

  [[nodiscard]] bool has_indexes() const { return !indexes_.empty(); }

  // `ordinal` is the row's index in the statement's input, or -1. `is_new_row`: the statement has
  // inserted it. Throws 23505.
  Task<> insert_entries(ShardId shard_id, std::string_view key, std::span<const Value> row,
                        int64_t ordinal = -1, bool is_new_row = false);
  // Precedes update_entries or delete_entries for the same row.
  void record_old_row(std::string_view key, std::span<const Value> row);
  // `row` has the new values, which can give it another key or shard. Throws 23505.
  Task<> update_entries(ShardId shard_id, std::span<const Value> row);
  Task<> delete_entries(ShardId shard_id);

  [[nodiscard]] bool has_global_unique_index() const;
  // Reports the unique keys that differ between the recorded old row, if `is_update`, and `row`.
  Task<> report_key_changes(ShardId shard_id, std::span<const Value> row, bool is_update,
                            int64_t ordinal = -1);

 private:
  // Both return false if they change nothing, which happens only while the index is being built.
  Task<bool> delete_local_entry(const BoundIndex& index, ShardId shard_id, const IndexEntry& entry);
  Task<bool> insert_local_entry(const BoundIndex& index, ShardId shard_id, std::string_view key,
                                bool is_new_row = false);
  // Writes the difference between the `old_tokens` of the old row, and the tokens of `row`, which
  // is empty for a deletion.
  Task<> replace_tokens(const BoundIndex& index, ShardId shard_id,
                        std::span<const std::string> old_tokens, std::string_view key,
                        std::span<const Value> row);
  // Returns an operation on all entries that have the values of `entry`.
  [[nodiscard]] GlobalEntryOperation make_value_operation(GlobalEntryOperation::Kind kind,
                                                          const BoundIndex& index, ShardId shard_id,
                                                          const IndexEntry& entry) const;
  void add_global_change(GlobalEntryOperation::Kind kind, const BoundIndex& index, ShardId shard_id,
                         const IndexEntry& entry, int64_t ordinal = -1);

  const RelationDescriptor& table_;
  const IndexList& indexes_;
  ExecutionContext& context_;
  // Parallel to `indexes_`.
  std::vector<IndexEntry> old_entries_;
  // Parallel to `indexes_` if one of them is inverted.
  std::vector<std::vector<std::string>> old_tokens_;
  std::string old_key_;
  IndexEntry new_entry_;
  std::string new_key_;
};

}  // namespace tessera
