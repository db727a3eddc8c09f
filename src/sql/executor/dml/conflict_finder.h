#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/execution_context.h"
#include "sql/executor/index/index_entries.h"

namespace tessera {

// Finds the row on one shard that a proposed row of INSERT ... ON CONFLICT collides with. All
// arguments of the constructor outlive it.
class ConflictFinder {
 public:
  struct Conflict {
    std::string key;
    ConflictingRow row;
  };

  ConflictFinder(const InsertNode& node, const ConflictAction& action, ExecutionContext& context)
      : node_(node), action_(action), context_(context) {}

  // For DO UPDATE, the resulting row is locked. Without a result, the keys of `row` in all arbiters
  // are locked, so that inserting it cannot violate those.
  Task<std::optional<Conflict>> find_conflict(ShardId shard_id, std::string_view key,
                                              std::span<const Value> row);
  // Unlocks the keys that find_conflict has locked for an insertion.
  void release_keys(ShardId shard_id);

 private:
  // Calls find_conflicting_row for the table, and takes the lock that the action needs.
  Task<std::optional<ConflictingRow>> find_existing_row(ShardId shard_id, std::string_view key,
                                                        std::span<const Value> proposed_row);
  // Returns the key of the row that owns `entry_`, which is then an entry of `index`.
  Task<std::optional<std::string>> find_entry_owner(ShardId shard_id, std::string_view key,
                                                    std::span<const Value> row,
                                                    const BoundIndex*& index);

  const InsertNode& node_;
  const ConflictAction& action_;
  ExecutionContext& context_;
  IndexEntry entry_;
  std::vector<std::pair<RelationId, std::string>> locked_keys_;
};

}  // namespace tessera
