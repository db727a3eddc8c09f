#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>

#include "coordinator/session_transaction.h"

namespace tessera {

// The advisory locks of one session (docs/reference/locks.md). A transaction-level lock is a row
// lock of the session's transaction. A session-level lock belongs to a transaction of its own.
class AdvisoryLocks {
 public:
  // A key, and whether the lock is shared.
  using LockId = std::pair<std::string, bool>;

  AdvisoryLocks(SessionTransaction& transaction, const SessionSettings& settings)
      : transaction_(transaction), settings_(settings) {}

  // Both run within a statement, and return false if the lock is held by another session and
  // `waits` is false.
  Task<bool> acquire_transaction_lock(LockId id, bool waits);
  Task<bool> acquire_session_lock(LockId id, bool waits);
  // Returns false if the session does not have the lock.
  Task<bool> release_session_lock(LockId id);
  Task<> release_session_locks();

  // True once a shard has lost a session-level lock, so that another session can have it.
  [[nodiscard]] bool has_lost_lock() const {
    return !session_locks_.empty() &&
           transaction_.get_distributed_transaction().has_lost_watched_locks();
  }
  static SqlError make_lost_lock_error();

 private:
  struct SessionLock {
    std::unique_ptr<DistributedTransaction> holder;
    // Gets its answer when the shard loses the lock. Destroyed before `holder`.
    std::unique_ptr<ShardStream> watch;
    uint64_t hold_count = 0;
  };

  SessionTransaction& transaction_;
  const SessionSettings& settings_;
  std::map<LockId, SessionLock> session_locks_;
};

// Acquires a lock for `transaction`. Returns false if it is not available and `waits` is false.
// A shared request that `overtakes` waits only for holders.
Task<bool> request_advisory_lock(DistributedTransaction& transaction,
                                 const AdvisoryLocks::LockId& id, bool waits,
                                 bool overtakes = false);

// `numbers` are one bigint or two integers, which are separate key spaces.
std::string encode_advisory_key(uint32_t database_oid, std::span<const Value> numbers);
// Returns those two arguments.
std::pair<uint32_t, Row> decode_advisory_key(std::string_view key);

}  // namespace tessera
