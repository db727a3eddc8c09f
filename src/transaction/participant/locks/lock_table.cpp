#include "transaction/participant/locks/lock_table.h"

#include <algorithm>

namespace tessera {

ShardTransactionPointer LockTable::find_transaction(TransactionId id) const {
  const auto found = transactions_.find(id);
  return found == transactions_.end() ? nullptr : found->second;
}

ShardTransactionPointer LockTable::add_transaction(TransactionId id, ConnectionId connection_id) {
  auto transaction = std::make_shared<ShardTransaction>();
  transaction->id = id;
  transaction->connection_id = connection_id;
  transactions_.emplace(id, transaction);
  return transaction;
}

void LockTable::remove_transaction(ShardTransaction& transaction) {
  transaction.progress.notify_all();
  for (WaitQueue* queue : transaction.requests.awaited_queues) queue->notify_all();
  for (LockWaiter* waiter : transaction.requests.waiters) {
    if (waiter->is_linked()) waiter->lock.remove_waiter(*waiter);
  }
  Lock* const transaction_lock = transaction.locks.transaction_lock.get();
  if (transaction_lock != nullptr && transaction_lock->is_held_by(transaction))
    transaction_lock->release_lock(transaction);
  transactions_.erase(transaction.id);
}

bool LockTable::release_locks(ShardTransaction& transaction, size_t max_row_count) {
  for (; max_row_count > 0 && !transaction.locks.rows.empty(); --max_row_count) {
    const auto row = transaction.locks.rows.back();
    transaction.locks.rows.pop_back();
    unlock_row(transaction, row, /*has_ended=*/true);
  }
  if (!transaction.locks.rows.empty()) return false;
  release_relation_locks(transaction, 0);
  return true;
}

void LockTable::release_relation_locks(ShardTransaction& transaction, size_t kept_count) {
  for (auto& held = transaction.locks.relations; held.size() > kept_count; held.pop_back()) {
    const auto lock = relation_locks_.find(held.back().relation_id);
    lock->second.release_lock(transaction);
    if (lock->second.is_free()) relation_locks_.erase(lock);
  }
}

void LockTable::release_row_lock(ShardTransaction& transaction, RowTable::iterator row) {
  auto& rows = transaction.locks.rows;
  rows.erase(std::prev(std::find(rows.rbegin(), rows.rend(), row).base()));
  unlock_row(transaction, row, /*has_ended=*/false);
}

void LockTable::restore_row_lock(ShardTransaction& transaction, RowTable::iterator row,
                                 LockModes modes) {
  if (modes == 0) return release_row_lock(transaction, row);
  row->second.lock.downgrade_lock(transaction, modes);
}

void LockTable::unlock_row(const ShardTransaction& transaction, RowTable::iterator row,
                           bool has_ended) {
  RowEntry& entry = row->second;
  if (entry.escrow) entry.escrow->release_increments(transaction.id);
  if (entry.claims) entry.claims->remove_claims(transaction.id);
  if (entry.escrow) entry.lock.wake_draining_waiters();
  const bool is_writer = entry.is_writer(transaction);
  if (is_writer) {
    if (!entry.writes.empty()) {
      entry.escrow.reset();
      // The MultiXact of a locker and an updater stays in the version that an abort restores.
      if (!transaction.commit.find_commit_timestamp()) entry.lock.record_other_locker(transaction);
    }
    entry.writes.clear();
    entry.successors.clear();
    entry.tentative_grant = {};
    entry.prior_deletion = RowEntry::Deletion::kNone;
  }
  std::erase_if(entry.provisional_versions,
                [&](const auto& version) { return version.writer == &transaction; });
  if (is_writer && has_ended) {
    entry.lock.release_to_increments(transaction);
  } else {
    entry.lock.release_lock(transaction);
  }
  if (entry.lock.is_free()) rows_.erase(row);
}

RowTable::iterator LockTable::open_row(RelationId relation_id, std::string_view key) {
  const RowIdView row_id(relation_id, key);
  const auto next = rows_.lower_bound(row_id);
  if (next != rows_.end() && RowIdView(next->first) == row_id) return next;
  const auto row = rows_.try_emplace(next, RowId(relation_id, key));
  if (relation_id == kAdvisoryLockRelationId) row->second.lock.mark_advisory();
  return row;
}

std::vector<ShardTransactionPointer> LockTable::find_undecided_in_ranges(
    RelationId relation_id, std::span<const KeyRange> ranges, Timestamp timestamp,
    bool includes_increments) const {
  std::vector<ShardTransactionPointer> undecided;
  for (const KeyRange& range : ranges) {
    for (auto row = rows_.lower_bound(RowIdView(relation_id, range.start));
         row != rows_.end() && row->first.first == relation_id &&
         range.contains_key(row->first.second);
         ++row) {
      for (const auto& [writer, value] : row->second.provisional_versions) {
        if (writer->commit.get_timestamp() <= timestamp)
          undecided.push_back(writer->shared_from_this());
      }
      if (row->second.writes.empty() && !(includes_increments && row->second.escrow)) continue;
      for (const auto& [writer, modes, is_suspended, locker_state] :
           row->second.lock.get_holders()) {
        if (writer->commit.is_undecided() && writer->commit.get_timestamp() <= timestamp &&
            row->second.is_changed_under(modes, includes_increments) &&
            (undecided.empty() || undecided.back().get() != writer)) {
          undecided.push_back(writer->shared_from_this());
        }
      }
    }
  }
  return undecided;
}

std::vector<ShardTransactionPointer> LockTable::find_undecided_in_relations(
    std::span<const RelationId> relation_ids) const {
  std::vector<ShardTransactionPointer> undecided;
  for (const auto& [id, transaction] : transactions_) {
    if (!transaction->commit.is_undecided() || !transaction->writes.has_changes()) continue;
    // Only the last PREPARE entry has the relation locks, and a failover can precede it.
    const bool has_unknown_relations =
        transaction->commit.is_restored() && transaction->locks.relations.empty();
    if (relation_ids.empty() || has_unknown_relations ||
        std::ranges::any_of(relation_ids, [&](RelationId relation_id) {
          return transaction->locks.find_relation_lock(relation_id) != nullptr;
        })) {
      undecided.push_back(transaction);
    }
  }
  return undecided;
}

std::vector<ShardTransactionPointer> LockTable::find_active_transactions(
    absl::Span<const TransactionId> ids) const {
  std::vector<ShardTransactionPointer> active;
  for (const TransactionId id : ids) {
    ShardTransactionPointer transaction = find_transaction(id);
    if (transaction && transaction->commit.is_active()) active.push_back(std::move(transaction));
  }
  return active;
}

std::optional<uint64_t> LockTable::find_new_version(RelationId relation_id) const {
  const auto lock = relation_locks_.find(relation_id);
  if (lock == relation_locks_.end()) return std::nullopt;
  ShardTransaction* holder = lock->second.find_holder(get_mode_bit(LockMode::kAccessExclusive));
  if (holder == nullptr) return std::nullopt;
  const auto* held = holder->locks.find_relation_lock(relation_id);
  return held == nullptr ? std::nullopt : held->new_version;
}

ShardTransactionPointer LockTable::find_undecided_change(RelationId relation_id,
                                                         LockMode mode) const {
  const auto lock = relation_locks_.find(relation_id);
  if (lock == relation_locks_.end()) return nullptr;
  // An overtaken tentative holder can have `mode` too.
  for (const Lock::Holder& holder : lock->second.get_holders()) {
    if ((holder.modes & get_mode_bit(mode)) != 0 && holder.transaction->commit.is_undecided())
      return holder.transaction->shared_from_this();
  }
  return nullptr;
}

}  // namespace tessera
