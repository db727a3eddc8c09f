// The part of Execution that only indexes and their concurrent builds need.

#include <algorithm>

#include "transaction/participant/access/execution.h"

namespace tessera {

// A cursor waits only for the prepared writers of its own ranges before it takes the snapshot. A
// transaction that is prepared on other rows can be acknowledged too, with a commit timestamp above
// this clock. One that has not voted, or that commits here, gets its timestamp from this clock.
// A predecessor must be seen although it is not acknowledged.
Task<> Execution::fix_snapshot(ShardId shard_id, RelationId relation_id) {
  if (snapshot_ != 0) co_return;
  const Target& target = get_target(shard_id);
  check_target(target);
  auto undecided = target.primary->get_locks().find_undecided_in_relations({&relation_id, 1});
  std::erase_if(undecided, [this](const ShardTransactionPointer& other) {
    return (other->state == ShardTransaction::State::kPreparing &&
            std::ranges::count(request_.predecessor_ids(), other->id) == 0) ||
           other->state == ShardTransaction::State::kCommitting;
  });
  co_await wait_until_ended(target, std::move(undecided));
  snapshot_ = environment_.generate_snapshot();
}

Task<std::string> Execution::find_tail_start(ShardId shard_id, RelationId relation_id,
                                             const KeyRange& range, size_t key_count) {
  // The cursor that reads the rows checks the target.
  return environment_.store.find_tail_start({relation_id, shard_id}, range, key_count);
}

Task<> Execution::overwrite_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                                std::optional<std::string> value) {
  const Target& target = get_target(shard_id);
  RowEntry& row = *co_await acquire_row_lock(target, relation_id, key, {kNoKeyUpdateLock});
  buffer_write(target, row, {relation_id, key}, std::move(value));
}

Task<std::optional<std::string>> Execution::lock_newest_row(ShardId shard_id,
                                                            RelationId relation_id,
                                                            std::string_view key) {
  const Target& target = get_target(shard_id);
  const RowEntry& row = *co_await acquire_row_lock(target, relation_id, key, {kNoKeyUpdateLock});
  if (!row.writes.empty()) co_return row.writes.back().value;
  RowVersion newest = co_await read_newest_version(target, relation_id, key);
  co_return std::move(newest.value);
}

void Execution::release_unused_lock(ShardId shard_id, RelationId relation_id,
                                    std::string_view key) {
  const Target& target = get_target(shard_id);
  check_target(target);
  ShardTransaction& transaction = *target.transaction;
  LockTable& locks = target.primary->get_locks();
  const auto row = locks.get_rows().find(RowIdView(relation_id, key));
  if (row == locks.get_rows().end() || !row->second.writes.empty()) return;
  record_read(target, relation_id, {.start = std::string(key), .is_single_key = true});
  // A savepoint refers to the locks that precede it by their number.
  const auto& log = transaction.undo_log;
  const size_t kept_count = log && !log->marks.empty() ? log->marks.back().row_count : 0;
  const auto end = transaction.rows.rend() - static_cast<ptrdiff_t>(kept_count);
  if (std::find(transaction.rows.rbegin(), end, row) != end) {
    if (log && !log->marks.empty()) {
      const auto first =
          log->upgrades.begin() + static_cast<ptrdiff_t>(log->marks.back().upgrade_count);
      const auto is_released = [&](const auto& upgrade) {
        return upgrade.first == &row->second.lock;
      };
      log->upgrades.erase(std::remove_if(first, log->upgrades.end(), is_released),
                          log->upgrades.end());
    }
    locks.release_row_lock(transaction, row);
  }
}

// Only a request that disagrees with the shard waits, so that the change stalls no other.
Task<> Execution::wait_for_online_changes(const Target& target) {
  LockTable& locks = target.primary->get_locks();
  std::vector<ShardTransactionPointer> changes;
  const auto add_change = [&](RelationId relation_id) {
    if (auto change = locks.find_undecided_change(relation_id, kOnlineChangeLock)) {
      changes.push_back(std::move(change));
    }
  };
  add_change(request_.relation_id());
  add_change(request_.waits_for_writers_of());
  for (const auto& relation : request_.joined_relations()) add_change(relation.id());
  co_await wait_until_ended(target, std::move(changes));
}

Task<> Execution::wait_for_writers(const Target& target) {
  co_await wait_for_online_changes(target);
  std::vector<ShardTransactionPointer> writers;
  for (const auto& [id, transaction] : target.primary->get_locks().get_transactions()) {
    const auto* held = transaction->find_relation_lock(request_.waits_for_writers_of());
    if (held != nullptr &&
        (held->lock->get_modes(*transaction) & get_mode_bit(LockMode::kRowExclusive)) != 0) {
      writers.push_back(transaction);
    }
  }
  co_await wait_until_ended(target, std::move(writers));
}

}  // namespace tessera
