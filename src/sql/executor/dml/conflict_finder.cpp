#include "sql/executor/dml/conflict_finder.h"

#include <algorithm>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/dml/row_updater.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// Each further attempt needs another transaction that takes the key away from its row.
constexpr int kMaxAttemptCount = 1000;

// Whether a column that a foreign key could reference is assigned. The distribution column needs
// kUpdateLock too, but PostgreSQL knows nothing of that, so only its change counts.
bool assigns_unique_column(const RelationDescriptor& table,
                           std::span<const Assignment> assignments) {
  return std::ranges::any_of(assignments, [&](const Assignment& assignment) {
    return is_unique_key_column(table, assignment.column_index);
  });
}

}  // namespace

// An updater locks a row before its entries, so waiting for a row while holding the lock of an
// existing entry could deadlock. The entry is therefore verified once the row is locked.
Task<std::optional<ConflictFinder::Conflict>> ConflictFinder::find_conflict(
    ShardId shard_id, std::string_view key, std::span<const Value> row) {
  ShardAccess& access = *context_.access;
  const RelationId table_id = node_.relation->id;
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    locked_keys_.clear();
    if (std::ranges::count(action_.arbiters, BoundIndex::kPrimaryKey) > 0) {
      if (auto found = co_await find_existing_row(shard_id, key, row)) {
        co_return Conflict{std::string(key), std::move(*found)};
      }
      locked_keys_.emplace_back(table_id, key);
    }
    if (node_.indexes.empty()) co_return std::nullopt;
    const BoundIndex* index = nullptr;
    std::optional<std::string> owner = co_await find_entry_owner(shard_id, key, row, index);
    if (!owner) co_return std::nullopt;
    release_keys(shard_id);
    auto found = co_await find_existing_row(shard_id, *owner, row);
    if (!found) {
      access.release_unused_lock(shard_id, table_id, *owner);
      continue;
    }
    IndexEntry owned_entry;
    co_await ComputationStep(context_, [&] {
      owned_entry.assign_row(*index, decode_stored_row(*node_.relation, found->value), *owner,
                             context_);
    });
    if (owned_entry.get_local_key() == entry_.get_local_key()) {
      co_return Conflict{std::move(*owner), std::move(*found)};
    }
  }
  throw SqlError(SqlState::kSerializationFailure,
                 "could not resolve a conflict: the conflicting row changed {} times",
                 kMaxAttemptCount);
}

Task<std::optional<std::string>> ConflictFinder::find_entry_owner(ShardId shard_id,
                                                                  std::string_view key,
                                                                  std::span<const Value> row,
                                                                  const BoundIndex*& index) {
  for (const BoundIndex& arbiter : node_.indexes) {
    if (arbiter.is_primary_key() || !is_arbiter(action_, arbiter)) continue;
    co_await ComputationStep(context_, [&] { entry_.assign_row(arbiter, row, key, context_); });
    if (!entry_.is_unique()) continue;
    require_current_entries(arbiter.descriptor);
    if (auto found = co_await context_.access->find_conflicting_row(shard_id, arbiter.descriptor.id,
                                                                    entry_.get_local_key(),
                                                                    /*locks_existing_row=*/false)) {
      index = &arbiter;
      co_return std::move(found->value);
    }
    locked_keys_.emplace_back(arbiter.descriptor.id, entry_.get_local_key());
  }
  co_return std::nullopt;
}

Task<std::optional<ConflictingRow>> ConflictFinder::find_existing_row(
    ShardId shard_id, std::string_view key, std::span<const Value> proposed_row) {
  ShardAccess& access = *context_.access;
  const RelationDescriptor& table = *node_.relation;
  // An upgrade of the weaker lock would deadlock with a KEY SHARE holder that updates the row.
  if (assigns_key_column(table, action_.assignments)) {
    const std::optional<ConflictingRow> found =
        co_await access.find_conflicting_row(shard_id, table.id, key, /*locks_existing_row=*/false);
    if (!found) co_return std::nullopt;
    // As in PostgreSQL, ON CONFLICT chooses the mode by the assigned columns, not by their values.
    bool needs_update_lock = assigns_unique_column(table, action_.assignments);
    if (!needs_update_lock) {
      co_await ComputationStep(context_, [&] {
        Row rows = decode_stored_row(table, found->value);
        rows.insert(rows.end(), proposed_row.begin(), proposed_row.end());
        needs_update_lock = predict_key_change(table, action_.assignments, rows, context_);
      });
    }
    if (needs_update_lock) co_await access.upgrade_row_lock(shard_id, table.id, key);
  }
  co_return co_await access.find_conflicting_row(shard_id, table.id, key,
                                                 !action_.assignments.empty());
}

void ConflictFinder::release_keys(ShardId shard_id) {
  for (; !locked_keys_.empty(); locked_keys_.pop_back()) {
    const auto& [relation_id, key] = locked_keys_.back();
    context_.access->release_unused_lock(shard_id, relation_id, key);
  }
}

}  // namespace tessera
