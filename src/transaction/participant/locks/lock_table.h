#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/types/span.h>

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "common/key_range.h"
#include "transaction/participant/shard_transaction.h"

namespace tessera {

// An advisory lock is the lock of a row of this relation, which has no rows.
inline constexpr RelationId kAdvisoryLockRelationId = kFirstUserRelationId - 1;

// The open transactions of one shard's primary, with their row and relation locks.
class LockTable {
 public:
  using Transactions = absl::btree_map<TransactionId, ShardTransactionPointer>;

  [[nodiscard]] const Transactions& get_transactions() const { return transactions_; }
  [[nodiscard]] ShardTransactionPointer find_transaction(TransactionId id) const;
  ShardTransactionPointer add_transaction(TransactionId id, ConnectionId connection_id);
  // Cancels the waits of and for a transaction that has ended. Its locks stay held until
  // release_locks.
  void remove_transaction(ShardTransaction& transaction);
  // Releases up to `max_row_count` row locks, and the relation locks after the last one. Returns
  // true if none is left.
  bool release_locks(ShardTransaction& transaction, size_t max_row_count);

  // Releases one row lock, under which the transaction has changed nothing, before its end.
  void release_row_lock(ShardTransaction& transaction, RowTable::iterator row);
  // Returns such a lock to the `modes` that the transaction had before, which can be none.
  void restore_row_lock(ShardTransaction& transaction, RowTable::iterator row, LockModes modes);
  // Releases the relation locks after the first `kept_count`.
  void release_relation_locks(ShardTransaction& transaction, size_t kept_count);

  RowTable& get_rows() { return rows_; }
  [[nodiscard]] const auto& get_relation_locks() const { return relation_locks_; }
  [[nodiscard]] bool is_row_held_by(const ShardTransaction& transaction, RowIdView row_id) const {
    const auto row = rows_.find(row_id);
    return row != rows_.end() && row->second.lock.is_held_by(transaction);
  }
  // The entry is created if necessary. The caller must then acquire or wait for its lock.
  RowTable::iterator open_row(RelationId relation_id, std::string_view key);
  Lock& open_relation_lock(RelationId relation_id) {
    Lock& lock = relation_locks_[relation_id];
    lock.mark_relation();
    return lock;
  }

  // Return the undecided transactions with a timestamp at or below `timestamp` that wrote the given
  // rows, or changed the given relation. Empty `relation_ids` means all relations.
  [[nodiscard]] std::vector<ShardTransactionPointer> find_undecided_in_ranges(
      RelationId relation_id, std::span<const KeyRange> ranges, Timestamp timestamp,
      bool includes_increments) const;
  [[nodiscard]] std::vector<ShardTransactionPointer> find_undecided_in_relations(
      std::span<const RelationId> relation_ids) const;
  [[nodiscard]] ShardTransactionPointer find_undecided_change(
      RelationId relation_id, LockMode mode = LockMode::kAccessExclusive) const;
  // Returns the version that the holder of ACCESS EXCLUSIVE will give the relation, if any.
  [[nodiscard]] std::optional<uint64_t> find_new_version(RelationId relation_id) const;
  // Returns those of `ids` that are here and have not started to prepare.
  [[nodiscard]] std::vector<ShardTransactionPointer> find_active_transactions(
      absl::Span<const TransactionId> ids) const;

  struct LostSessionLock {
    std::string key;
    TransactionId holder_id = 0;
    TimePoint loss_time;
  };
  // The session-level advisory locks of recently closed connections, oldest first.
  std::deque<LostSessionLock> lost_session_locks;

 private:
  void unlock_row(const ShardTransaction& transaction, RowTable::iterator row, bool has_ended);

  Transactions transactions_;
  RowTable rows_;
  absl::node_hash_map<RelationId, Lock> relation_locks_;
};

}  // namespace tessera
