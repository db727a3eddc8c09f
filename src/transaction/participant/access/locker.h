#pragma once

#include "transaction/participant/access/request_context.h"
#include "transaction/participant/early_release/provisional_reader.h"
#include "transaction/participant/locks/deadlock_detector.h"

namespace tessera {

// The union of LockPolicy and RowLockPolicy. An advisory lock is a row's lock with a LockMode.
struct AnyLockPolicy {
  AnyLockMode mode;
  LockWaitPolicy wait_policy = LockWaitPolicy::kWait;
};

// Acquires the relation and row locks of a request, and waits for them.
class Locker {
 public:
  Locker(RequestContext& context, DeadlockDetector& deadlock_detector,
         ProvisionalReader& provisional)
      : context_(context), deadlock_detector_(deadlock_detector), provisional_(provisional) {}

  Task<> lock_relation(const RequestTarget& target);
  // `on_grant` is called if the transaction did not hold `lock` before. Returns false if the lock
  // was skipped. `row_id` is null for a relation's lock.
  Task<bool> acquire_lock(const RequestTarget& target, Lock& lock, const RowId* row_id,
                          AnyLockPolicy policy, absl::FunctionRef<void()> on_grant,
                          bool ignores_queue = false);
  // `waiter` is in a queue. Returns when it has been granted, or when a request that waits only for
  // speculative holders finds another one. `prior_wait_duration` counts toward lock_timeout.
  Task<> wait_for_lock(const RequestTarget& target, LockWaiter& waiter,
                       Duration prior_wait_duration = {});
  // Waits for `other` as for a lock, which deadlock detection and lock_timeout cover.
  Task<> wait_for_transaction_end(const RequestTarget& target, ShardTransactionPointer other);
  Task<RowEntry*> acquire_row_lock(const RequestTarget& target, RelationId relation_id,
                                   std::string_view key, AnyLockPolicy policy,
                                   bool accepts_provisional_version = false);
  // Call it directly before locking a row in the lock table, unless the shard has no spills. It
  // waits until no spill has a conflicting lock. Returns false if the lock is skipped.
  Task<bool> wait_for_spilled_locks(const RequestTarget& target, RowIdView row_id,
                                    AnyLockPolicy policy);
  // For an undecided increment of `row`, which other transactions hold. Waits at the head of the
  // queue until the transaction has `mode`, or kEscrowLock after `is_decided` has returned true.
  // Returns LockWaiter::has_overtaken.
  Task<bool> requeue_increment(const RequestTarget& target, RowTable::iterator row,
                               RowLockMode mode, absl::FunctionRef<bool()> is_decided);
  // See ExecuteResponse.holds_hot_lock.
  [[nodiscard]] bool has_hot_lock() const { return has_hot_lock_; }

 private:
  // Like wait_for_lock, but the waits for `lock_id` that a change of the primary has interrupted
  // count toward lock_timeout.
  Task<> continue_lock_wait(const RequestTarget& target, LockWaiter& waiter, RowId lock_id);
  // Returns when `other` has ended, or has released spilled locks. Calls that continue one wait
  // share `wait_id`, which is initially 0: RetryPolicy must recognize a wait that outlasts an undo.
  Task<> wait_for_transaction_lock(const RequestTarget& target, ShardTransactionPointer other,
                                   uint64_t& wait_id);

  RequestContext& context_;
  DeadlockDetector& deadlock_detector_;
  ProvisionalReader& provisional_;
  // Set while NOWAIT or SKIP LOCKED waits for a speculation window.
  TimePoint speculative_lock_deadline_ = TimePoint::max();
  bool has_hot_lock_ = false;
};

}  // namespace tessera
