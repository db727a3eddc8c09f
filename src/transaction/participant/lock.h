#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>
#include <boost/intrusive/list.hpp>

#include <cstdint>

#include "runtime/wait_queue.h"

namespace tessera {

struct ShardTransaction;
class Lock;

// kShared and kEscrow are each compatible only with themselves. Holding both is kExclusive.
enum class LockMode : uint8_t { kShared, kEscrow, kExclusive };

using TransactionList = absl::InlinedVector<ShardTransaction*, 1>;

// A queued lock request. It is linked exactly while it waits.
struct LockWaiter : boost::intrusive::list_base_hook<WaitQueue::AutoUnlink> {
  LockWaiter(ShardTransaction& requester, Lock& requested_lock, LockMode requested_mode,
             absl::FunctionRef<void()> grant_callback)
      : transaction(requester),
        lock(requested_lock),
        mode(requested_mode),
        on_grant(grant_callback) {}

  ShardTransaction& transaction;
  // Valid while this object is linked.
  Lock& lock;
  LockMode mode;
  // Records a newly held lock in `transaction`, which can end before the waiter resumes.
  absl::FunctionRef<void()> on_grant;
  bool is_granted = false;
  bool is_deadlock_victim = false;
  // Identifies this wait in deadlock probes.
  uint64_t wait_id = 0;
  uint64_t victim_rank = 0;
  uint64_t last_probe_id = 0;
  TimePoint start_time;
  WaitQueue wakeup;
};

// A lock with a first-in, first-out queue. A holder's upgrade goes to the front of the queue.
class Lock {
 public:
  // Grants the lock if that overtakes no waiter.
  bool try_acquire(ShardTransaction& transaction, LockMode mode);
  void enqueue_waiter(LockWaiter& waiter);
  void remove_waiter(LockWaiter& waiter);
  void release_lock(const ShardTransaction& transaction);
  // Returns the holders to the mode that they had before an upgrade.
  void downgrade_lock(LockMode mode);

  [[nodiscard]] bool is_held_by(const ShardTransaction& transaction) const;
  // A lock without holders has no waiters either.
  [[nodiscard]] bool is_free() const { return holders_.empty(); }
  [[nodiscard]] LockMode get_mode() const { return mode_; }
  [[nodiscard]] const TransactionList& get_holders() const { return holders_; }
  [[nodiscard]] ShardTransaction* get_exclusive_holder() const {
    return mode_ == LockMode::kExclusive && !holders_.empty() ? holders_.front() : nullptr;
  }
  // Returns transactions that `waiter` cannot proceed without. If there is a deadlock, following
  // these edges finds it; the rest of the queue is left out, so that long queues cost nothing.
  [[nodiscard]] TransactionList find_blockers(const LockWaiter& waiter) const;

 private:
  [[nodiscard]] bool is_compatible(const ShardTransaction& transaction, LockMode mode) const;
  void grant_lock(ShardTransaction& transaction, LockMode mode);
  void grant_waiters();

  TransactionList holders_;
  LockMode mode_ = LockMode::kShared;
  boost::intrusive::list<LockWaiter, boost::intrusive::constant_time_size<false>> waiters_;
};

}  // namespace tessera
