#include "transaction/participant/lock.h"

#include <algorithm>

namespace tessera {

bool Lock::is_held_by(const ShardTransaction& transaction) const {
  return std::ranges::find(holders_, &transaction) != holders_.end();
}

bool Lock::is_compatible(const ShardTransaction& transaction, LockMode mode) const {
  return holders_.empty() || (holders_.size() == 1 && holders_.front() == &transaction) ||
         (mode == mode_ && mode != LockMode::kExclusive);
}

void Lock::grant_lock(ShardTransaction& transaction, LockMode mode) {
  mode_ = holders_.empty() || mode == mode_ ? mode : LockMode::kExclusive;
  if (!is_held_by(transaction)) holders_.push_back(&transaction);
}

bool Lock::try_acquire(ShardTransaction& transaction, LockMode mode) {
  if (!is_compatible(transaction, mode)) return false;
  if (!waiters_.empty() && !is_held_by(transaction)) return false;
  grant_lock(transaction, mode);
  return true;
}

void Lock::enqueue_waiter(LockWaiter& waiter) {
  waiters_.insert(is_held_by(waiter.transaction) ? waiters_.begin() : waiters_.end(), waiter);
}

void Lock::remove_waiter(LockWaiter& waiter) {
  waiter.unlink();
  waiter.wakeup.notify_all();
  grant_waiters();
}

void Lock::release_lock(const ShardTransaction& transaction) {
  holders_.erase(std::ranges::find(holders_, &transaction));
  grant_waiters();
}

void Lock::downgrade_lock(LockMode mode) {
  mode_ = mode;
  grant_waiters();
}

void Lock::grant_waiters() {
  while (!waiters_.empty() && is_compatible(waiters_.front().transaction, waiters_.front().mode)) {
    LockWaiter& waiter = waiters_.front();
    waiters_.pop_front();
    if (!is_held_by(waiter.transaction)) waiter.on_grant();
    grant_lock(waiter.transaction, waiter.mode);
    waiter.is_granted = true;
    waiter.wakeup.notify_all();
  }
}

TransactionList Lock::find_blockers(const LockWaiter& waiter) const {
  // A waiter that is compatible with the holders waits for the head of the queue, which is not.
  if (is_compatible(waiter.transaction, waiter.mode)) return {&waiters_.front().transaction};
  TransactionList blockers;
  std::ranges::remove_copy(holders_, std::back_inserter(blockers), &waiter.transaction);
  return blockers;
}

}  // namespace tessera
