#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>
#include <boost/intrusive/list.hpp>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "common/ids.h"
#include "common/lock_mode.h"
#include "runtime/wait_queue.h"
#include "transaction/participant/locks/holder_set.h"

namespace tessera {

struct ShardTransaction;
class Lock;

using TransactionList = absl::InlinedVector<ShardTransaction*, 1>;

// A queued lock request. It is linked exactly while it waits.
struct LockWaiter : boost::intrusive::list_base_hook<WaitQueue::AutoUnlink> {
  LockWaiter(ShardTransaction& requester, Lock& requested_lock, AnyLockMode requested_mode,
             absl::FunctionRef<void()> grant_callback)
      : transaction(requester),
        lock(requested_lock),
        mode(requested_mode),
        on_grant(grant_callback) {}

  ShardTransaction& transaction;
  // Valid while this object is linked.
  Lock& lock;
  AnyLockMode mode;
  // The RowId of a row lock, valid like `lock`. Otherwise null.
  const std::pair<RelationId, std::string>* row_id = nullptr;
  // Records a newly held lock in `transaction`, which can end before the waiter resumes.
  absl::FunctionRef<void()> on_grant;
  bool is_granted = false;
  bool is_deadlock_victim = false;
  // The request withdraws speculative increments.
  bool is_revalidation = false;
  // The transaction has speculative increments, and can run the waiting statement again.
  bool can_revalidate = false;
  // The victim was chosen because a revalidation waits for its increments.
  bool blocks_revalidation = false;
  // The transaction can block others while it waits.
  bool holds_other_locks = false;
  // The transaction was a holder when it queued this request.
  bool is_upgrade = false;
  // An increment whose result depends on the pending ones. It follows only upgrades and its kind.
  bool is_undecided = false;
  // For one that drains its row: whether the increments that are still pending decide it.
  std::optional<absl::FunctionRef<bool()>> is_decided;
  // It has been granted ahead of earlier requests, to resolve a cycle.
  bool has_overtaken = false;
  // How often a later request has been queued directly before this one.
  uint8_t overtaken_count = 0;
  // Identifies this wait in deadlock probes.
  uint64_t wait_id = 0;
  uint64_t victim_rank = 0;
  uint64_t last_probe_id = 0;
  TimePoint start_time;
  WaitQueue wakeup;
};

// A lock whose requests wait for the conflicting holders, and for the conflicting requests before
// them. A holder's upgrade waits behind earlier upgrades only. Two kinds of requests overtake a
// waiter a bounded number of times: those of a row's KEY SHARE holders that block no waiter, and,
// once the lock has been contended for a while, those of transactions that hold other locks.
// An undecided increment has already been granted the lock once, and returns to the queue's head.
class Lock {
 public:
  using Holder = LockHolder;

  // Grants the lock if it need not wait. With `ignores_queue`, only holders count.
  bool try_acquire(ShardTransaction& transaction, AnyLockMode mode, bool ignores_queue = false);
  // For a prepared transaction of the log, or one that inherits an advisory lock. Returns false if
  // `modes` conflict with a holder.
  bool restore_holder(ShardTransaction& transaction, LockModes modes);
  // For a migrated transaction, which can conflict with a holder that has overtaken it.
  void add_holder(ShardTransaction& transaction, LockModes modes) {
    holders_.add_holder(transaction, modes);
  }
  // Holders of one lock group do not conflict in an advisory lock.
  void mark_advisory() { is_advisory_ = true; }
  void mark_relation() { is_relation_ = true; }
  // A waiter with `holds_other_locks` can be granted at once.
  void enqueue_waiter(LockWaiter& waiter);
  void remove_waiter(LockWaiter& waiter);
  void release_lock(const ShardTransaction& transaction);
  // The same for a transaction that has finished with a row's exclusive lock, and keeps only
  // `kept_modes`. On a hot row, all queued increments go next, so that a burst of exclusive
  // requests does not split them into small groups.
  void release_to_increments(const ShardTransaction& transaction, LockModes kept_modes = 0);
  // Returns a holder to the modes that it had before an upgrade.
  void downgrade_lock(const ShardTransaction& transaction, LockModes modes);
  // Makes a holder's escrow lock conflict with nothing until its queued upgrade is granted, so that
  // several holders can upgrade in turn. Its request keeps transactions that are no holders out.
  void suspend_holder(const ShardTransaction& transaction);

  // Whether `waiter` can resolve a cycle without a victim. It is blocked only by the queue, or only
  // by tentative holders. DDL locks a table's shards one by one, so a writer that it waits for on
  // one shard can wait for it on another.
  [[nodiscard]] bool can_overtake(const LockWaiter& waiter) const;
  // Grants such a request. The tentative holder waits for it in its next request.
  void overtake_blockers(LockWaiter& waiter);

  // Returns 0 unless `transaction` is a holder.
  [[nodiscard]] LockModes get_modes(const ShardTransaction& transaction) const;
  [[nodiscard]] bool is_held_by(const ShardTransaction& transaction) const {
    return get_modes(transaction) != 0;
  }
  // `transaction` must be a holder.
  RowLockerState& get_locker_state(const ShardTransaction& transaction);
  // Sets RowLockerState::has_other_locker for the explicit locks of all holders but `locker`.
  void record_other_locker(const ShardTransaction& locker);
  // A lock without holders has no waiters either.
  [[nodiscard]] bool is_free() const { return holders_.empty(); }
  // Whether many requests have queued since the lock was last free.
  [[nodiscard]] bool is_hot() const;
  [[nodiscard]] bool has_waiters() const { return !waiters_.empty(); }
  // Whether an undecided increment is waiting for all pending increments to end.
  [[nodiscard]] bool has_draining_waiter() const;
  // Follows the end of a pending increment. Such waiters then call grant_if_decided.
  void wake_draining_waiters();
  // Grants kEscrowLock instead of the waiter's mode, if `is_decided` and the holders allow that.
  void grant_if_decided(LockWaiter& waiter);
  [[nodiscard]] const HolderSet& get_holders() const { return holders_; }
  // Returns the first holder that has one of `modes`, or null.
  [[nodiscard]] ShardTransaction* find_holder(LockModes modes) const;
  // Returns transactions that `waiter` cannot proceed without. If there is a deadlock, following
  // these edges finds it; the rest of the queue is left out, so that long queues cost nothing.
  [[nodiscard]] TransactionList find_blockers(const LockWaiter& waiter,
                                              size_t max_count = SIZE_MAX) const;

 private:
  [[nodiscard]] bool is_same_owner(const ShardTransaction& left,
                                   const ShardTransaction& right) const;
  [[nodiscard]] bool is_upgrade(const ShardTransaction& transaction, AnyLockMode mode) const;
  // Counts a holder's request as overtaking the first waiter that is no upgrade, if it still may.
  bool try_overtake_as_holder(const ShardTransaction& transaction);
  using Waiters = boost::intrusive::list<LockWaiter, boost::intrusive::constant_time_size<false>>;

  [[nodiscard]] bool has_conflicting_holder(const ShardTransaction& transaction,
                                            AnyLockMode mode) const;
  [[nodiscard]] const LockWaiter* find_conflicting_waiter(AnyLockMode mode) const;
  Waiters::iterator find_queue_position(const LockWaiter& waiter);
  // Removes the holder if `modes` is 0.
  void reduce_modes(const ShardTransaction& transaction, LockModes modes);
  [[nodiscard]] bool has_suspended_holder() const { return suspended_count_ != 0; }
  void set_suspended(Holder& holder, bool is_suspended);
  void grant_lock(ShardTransaction& transaction, AnyLockMode mode);
  void grant_waiter(LockWaiter& waiter);
  void grant_waiters();

  HolderSet holders_;
  Waiters waiters_;
  uint32_t suspended_count_ = 0;
  // A superset of the modes in `waiters_`, which ends searches of a long queue early.
  LockModes queued_modes_ = 0;
  // The requests that have been queued since the lock was last free, up to a threshold.
  uint8_t wait_count_ = 0;
  bool is_advisory_ = false;
  bool is_relation_ = false;
};

}  // namespace tessera
