#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "coordinator/state/session_transaction.h"

namespace tessera {

namespace proto {
class AdvisoryLockGrant;
class LostSessionLocks;
}  // namespace proto

// The advisory locks of one session (docs/reference/locks.md). A transaction-level lock is a row
// lock of the session's transaction. A session-level lock belongs to a transaction of its own.
class AdvisoryLocks {
 public:
  // A key, and whether the lock is shared.
  using LockId = std::pair<std::string, bool>;

  AdvisoryLocks(LoopContext& loop, SessionTransaction& transaction, const SessionSettings& settings)
      : loop_(loop), transaction_(transaction), settings_(settings) {}

  // Both run within a statement, and return false if the lock is held by another session and
  // `waits` is false.
  Task<bool> acquire_transaction_lock(LockId id, bool waits);
  Task<bool> acquire_session_lock(LockId id, bool waits);
  // Returns false if the session does not have the lock.
  Task<bool> release_session_lock(LockId id);
  Task<> release_session_locks();

  // A portal that continues after a SAVEPOINT keeps its locks in a rollback to it, as in
  // PostgreSQL. While its Portal::savepoint_number is set here, each transaction-level lock gets a
  // transaction of its own.
  void set_portal_number(std::optional<uint64_t> savepoint_number) {
    portal_number_ = savepoint_number;
  }
  [[nodiscard]] bool has_portal_locks() const { return !portal_locks_.empty(); }
  // Releases those of the portals that a rollback to the savepoint closes. 0 releases all.
  void release_portal_locks(uint64_t savepoint_number) {
    if (has_portal_locks())
      portal_locks_.erase(portal_locks_.lower_bound({savepoint_number, {}}), portal_locks_.end());
  }

  // True once a shard has lost a session-level lock, so that another session can have it.
  [[nodiscard]] bool has_lost_lock() const {
    return !session_locks_.empty() &&
           transaction_.get_distributed_transaction().has_lost_watched_locks();
  }
  static SqlError make_lost_lock_error();
  // Whether the session has or is requesting one of `locks`.
  [[nodiscard]] bool has_session_lock(const proto::LostSessionLocks& locks) const;

  // Runs when has_lost_lock becomes true.
  std::function<void()> lost_lock_handler;

 private:
  struct SessionLock {
    ShardId shard_id = 0;
    std::unique_ptr<DistributedTransaction> holder;
    // Gets its answer when the shard loses the lock. Destroyed before `holder`.
    std::unique_ptr<ShardStream> watch;
    uint64_t hold_count = 0;
  };

  // Returns a group member for one lock. Throws 54000 if the session has too many.
  std::unique_ptr<DistributedTransaction> create_holder();
  // Calls wait_for_former_holders if `grant` requires it. Returns whether the lock is granted.
  Task<bool> accept_grant(proto::AdvisoryLockGrant grant, bool waits);

  LoopContext& loop_;
  SessionTransaction& transaction_;
  const SessionSettings& settings_;
  std::map<LockId, SessionLock> session_locks_;
  // The holders by their portal's savepoint number and lock.
  std::map<std::pair<uint64_t, LockId>, std::unique_ptr<DistributedTransaction>> portal_locks_;
  std::optional<uint64_t> portal_number_;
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
