#include "transaction/participant/locks/lock.h"

#include <algorithm>
#include <bit>

#include "transaction/participant/shard_transaction.h"

#include "common/check.h"

namespace tessera {

bool Lock::is_same_owner(const ShardTransaction& left, const ShardTransaction& right) const {
  return &left == &right ||
         (is_advisory_ && left.locks.group_id != 0 && left.locks.group_id == right.locks.group_id);
}

// Foreign key checks ignore the queue, so their transactions could otherwise overtake without end.
bool Lock::is_upgrade(const ShardTransaction& transaction, AnyLockMode mode) const {
  const bool ignores_key_share = !is_relation_ && ((queued_modes_ | get_mode_bit(mode)) &
                                                   get_conflicting_modes(kKeyShareLock)) == 0;
  if (is_advisory_) {
    return std::ranges::any_of(holders_, [&](const Holder& holder) {
      return is_same_owner(transaction, *holder.transaction);
    });
  }
  const LockModes modes = get_modes(transaction);
  return modes != 0 && !(ignores_key_share && modes == get_mode_bit(kKeyShareLock));
}

namespace {

// Until then the queue is first in, first out, as a few sessions expect.
constexpr uint8_t kHotLockWaitCount = 16;
constexpr uint8_t kMaxOvertakenCount = 8;

// Revalidation does not repeat foreign key checks, so a suspended holder keeps its key share lock.
bool conflicts_with_holder(AnyLockMode mode, const Lock::Holder& holder) {
  const LockModes suspended_modes = holder.is_suspended ? get_mode_bit(kEscrowLock) : 0;
  return (holder.modes & ~suspended_modes & get_conflicting_modes(mode)) != 0;
}

}  // namespace

bool Lock::is_hot() const { return wait_count_ == kHotLockWaitCount; }

LockModes Lock::get_modes(const ShardTransaction& transaction) const {
  const Holder* holder = holders_.find_holder(transaction);
  return holder == nullptr ? 0 : holder->modes;
}

RowLockerState& Lock::get_locker_state(const ShardTransaction& transaction) {
  Holder* holder = holders_.find_holder(transaction);
  TESSERA_CHECK(holder != nullptr, "get_locker_state got a transaction that is no holder");
  return holder->locker_state;
}

void Lock::record_other_locker(const ShardTransaction& locker) {
  for (Holder& holder : holders_) {
    if (holder.transaction != &locker && holder.locker_state.has_explicit_lock())
      holder.locker_state.has_other_locker = true;
  }
}

ShardTransaction* Lock::find_holder(LockModes modes) const {
  if (!holders_.has_any_mode(modes)) return nullptr;
  for (const Holder& holder : holders_) {
    if ((holder.modes & modes) != 0) return holder.transaction;
  }
  return nullptr;
}

bool Lock::has_conflicting_holder(const ShardTransaction& transaction, AnyLockMode mode) const {
  if (!holders_.has_any_mode(get_conflicting_modes(mode))) return false;
  return std::ranges::any_of(holders_, [&](const Holder& holder) {
    return conflicts_with_holder(mode, holder) && !is_same_owner(transaction, *holder.transaction);
  });
}

const LockWaiter* Lock::find_conflicting_waiter(AnyLockMode mode) const {
  const LockModes conflicts = get_conflicting_modes(mode);
  if ((queued_modes_ & conflicts) == 0) return nullptr;
  for (const LockWaiter& waiter : waiters_) {
    if ((get_mode_bit(waiter.mode) & conflicts) != 0) return &waiter;
  }
  return nullptr;
}

void Lock::grant_lock(ShardTransaction& transaction, AnyLockMode mode) {
  Holder* holder = holders_.find_holder(transaction);
  if (holder == nullptr) return holders_.add_holder(transaction, get_mode_bit(mode));
  holders_.set_modes(*holder, holder->modes | get_mode_bit(mode));
  set_suspended(*holder, false);
}

void Lock::set_suspended(Holder& holder, bool is_suspended) {
  if (std::exchange(holder.is_suspended, is_suspended)) --suspended_count_;
  if (is_suspended) ++suspended_count_;
}

// A queued UPDATE can turn out to change a key. It then waits for the KEY SHARE holders, and would
// deadlock with one that is queued behind it.
bool Lock::try_overtake_as_holder(const ShardTransaction& transaction) {
  if (!is_held_by(transaction)) return false;
  const auto overtaken = std::ranges::find(waiters_, false, &LockWaiter::is_upgrade);
  if (overtaken == waiters_.end() || overtaken->overtaken_count == kMaxOvertakenCount) return false;
  ++overtaken->overtaken_count;
  return true;
}

bool Lock::try_acquire(ShardTransaction& transaction, AnyLockMode mode, bool ignores_queue) {
  if (has_conflicting_holder(transaction, mode)) return false;
  if (!ignores_queue && find_conflicting_waiter(mode) != nullptr &&
      !is_upgrade(transaction, mode) && !try_overtake_as_holder(transaction)) {
    return false;
  }
  grant_lock(transaction, mode);
  return true;
}

bool Lock::restore_holder(ShardTransaction& transaction, LockModes modes) {
  for (; modes != 0; modes &= modes - 1) {
    const auto mode = static_cast<LockMode>(std::countr_zero(modes));
    // Transactions of one lock group can share an advisory lock, and the log does not have lock
    // groups.
    if (!is_advisory_ && has_conflicting_holder(transaction, mode)) return false;
    grant_lock(transaction, mode);
  }
  return true;
}

// A waiter that holds locks delays their queues too, and is what deadlocks consist of.
Lock::Waiters::iterator Lock::find_queue_position(const LockWaiter& waiter) {
  if (waiter.is_upgrade) return std::ranges::find(waiters_, false, &LockWaiter::is_upgrade);
  if (waiter.is_undecided) {
    return std::ranges::find_if(
        waiters_, [](const LockWaiter& other) { return !other.is_upgrade && !other.is_undecided; });
  }
  if (!waiter.holds_other_locks || !is_hot()) return waiters_.end();
  const auto overtaken = std::ranges::find_if(waiters_, [this](const LockWaiter& other) {
    return !other.holds_other_locks && !other.is_undecided &&
           other.overtaken_count < kMaxOvertakenCount && !is_held_by(other.transaction);
  });
  if (overtaken != waiters_.end()) ++overtaken->overtaken_count;
  return overtaken;
}

void Lock::enqueue_waiter(LockWaiter& waiter) {
  waiter.is_upgrade = is_upgrade(waiter.transaction, waiter.mode) ||
                      (!waiter.is_undecided && try_overtake_as_holder(waiter.transaction));
  waiters_.insert(find_queue_position(waiter), waiter);
  if (!is_hot()) ++wait_count_;
  queued_modes_ |= get_mode_bit(waiter.mode);
  // It can have overtaken the only requests that it conflicts with.
  if ((waiter.holds_other_locks || waiter.is_undecided) &&
      !has_conflicting_holder(waiter.transaction, waiter.mode))
    grant_waiters();
}

void Lock::remove_waiter(LockWaiter& waiter) {
  waiter.unlink();
  waiter.wakeup.notify_all();
  grant_waiters();
}

// `has_other_locker` only matters under kUpdateLock, so it suffices to set it at the release.
void Lock::reduce_modes(const ShardTransaction& transaction, LockModes modes) {
  Holder& holder = *holders_.find_holder(transaction);
  if (holder.locker_state.has_explicit_lock()) record_other_locker(transaction);
  if (modes != 0) return holders_.set_modes(holder, modes);
  set_suspended(holder, false);
  holders_.remove_holder(holder);
}

void Lock::release_lock(const ShardTransaction& transaction) { downgrade_lock(transaction, 0); }

void Lock::release_to_increments(const ShardTransaction& transaction, LockModes kept_modes) {
  reduce_modes(transaction, kept_modes);
  const bool has_queued_increments =
      !is_advisory_ && is_hot() && (queued_modes_ & get_mode_bit(kEscrowLock)) != 0;
  if (has_queued_increments && has_waiters() && !waiters_.front().is_upgrade &&
      !waiters_.front().is_undecided) {
    for (auto next = waiters_.begin(); next != waiters_.end();) {
      LockWaiter& waiter = *next++;
      if (waiter.mode == kEscrowLock && !has_conflicting_holder(waiter.transaction, waiter.mode))
        grant_waiter(waiter);
    }
  }
  grant_waiters();
}

void Lock::downgrade_lock(const ShardTransaction& transaction, LockModes modes) {
  reduce_modes(transaction, modes);
  grant_waiters();
}

void Lock::suspend_holder(const ShardTransaction& transaction) {
  set_suspended(*holders_.find_holder(transaction), true);
  grant_waiters();
}

bool Lock::has_draining_waiter() const {
  for (const LockWaiter& waiter : waiters_) {
    if (!waiter.is_undecided && !waiter.is_upgrade) break;
    if (waiter.is_undecided && waiter.mode != kEscrowLock) return true;
  }
  return false;
}

void Lock::wake_draining_waiters() {
  for (LockWaiter& waiter : waiters_) {
    if (!waiter.is_decided && !waiter.is_upgrade) break;
    if (waiter.is_decided) waiter.wakeup.notify_all();
  }
}

void Lock::grant_if_decided(LockWaiter& waiter) {
  if (has_conflicting_holder(waiter.transaction, kEscrowLock) || has_suspended_holder() ||
      !(*waiter.is_decided)()) {
    return;
  }
  waiter.mode = kEscrowLock;
  grant_waiter(waiter);
  grant_waiters();
}

bool Lock::can_overtake(const LockWaiter& waiter) const {
  // The request of a suspended escrow holder protects what its increment has reserved.
  if (!has_conflicting_holder(waiter.transaction, waiter.mode)) return !has_suspended_holder();
  if (waiter.mode == LockMode::kAccessShare) return false;
  // A tentative ACCESS EXCLUSIVE holder already has the catalog entry, so only writers overtake it.
  const LockModes overtakable_modes = waiter.mode <= LockMode::kRowExclusive
                                          ? get_conflicting_modes(waiter.mode)
                                          : get_mode_bit(LockMode::kShare) |
                                                get_mode_bit(LockMode::kShareRowExclusive) |
                                                get_mode_bit(LockMode::kExclusive);
  return std::ranges::all_of(holders_, [&](const Holder& holder) {
    const LockSet::TentativeLock& tentative = holder.transaction->locks.tentative_lock;
    const LockModes final_modes =
        holder.modes & ~(tentative.lock == this ? tentative.modes & overtakable_modes : 0);
    return holder.transaction == &waiter.transaction ||
           (final_modes & get_conflicting_modes(waiter.mode)) == 0;
  });
}

void Lock::overtake_blockers(LockWaiter& waiter) {
  waiter.has_overtaken = true;
  grant_waiter(waiter);
  grant_waiters();
}

void Lock::grant_waiter(LockWaiter& waiter) {
  waiter.unlink();
  if (!is_held_by(waiter.transaction)) waiter.on_grant();
  grant_lock(waiter.transaction, waiter.mode);
  waiter.is_granted = true;
  waiter.wakeup.notify_all();
}

void Lock::grant_waiters() {
  LockModes blocked_modes = 0;
  LockModes remaining_modes = 0;
  // Upgrades precede all other requests, unless a later request has turned them into upgrades.
  const bool can_have_late_upgrades = (queued_modes_ & get_conflicting_modes(kKeyShareLock)) != 0 &&
                                      !is_relation_ && !is_advisory_ &&
                                      holders_.has_any_mode(get_mode_bit(kKeyShareLock));
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    LockWaiter& waiter = *next++;
    if (((get_mode_bit(waiter.mode) & blocked_modes) != 0 &&
         !is_upgrade(waiter.transaction, waiter.mode)) ||
        has_conflicting_holder(waiter.transaction, waiter.mode)) {
      blocked_modes |= get_conflicting_modes(waiter.mode);
      remaining_modes |= get_mode_bit(waiter.mode);
      // Only upgrades overtake.
      if ((queued_modes_ & ~blocked_modes) == 0 && !can_have_late_upgrades && !waiter.is_upgrade &&
          !is_upgrade(waiter.transaction, waiter.mode))
        return;
      continue;
    }
    grant_waiter(waiter);
  }
  queued_modes_ = remaining_modes;
}

TransactionList Lock::find_blockers(const LockWaiter& waiter, size_t max_count) const {
  TransactionList blockers;
  const bool can_have_conflict = holders_.has_any_mode(get_conflicting_modes(waiter.mode));
  for (const Holder& holder : holders_) {
    if (!can_have_conflict) break;
    if (conflicts_with_holder(waiter.mode, holder) &&
        !is_same_owner(waiter.transaction, *holder.transaction)) {
      blockers.push_back(holder.transaction);
      if (blockers.size() == max_count) break;
    }
  }
  if (!blockers.empty()) return blockers;
  // A waiter that is compatible with the holders waits for an earlier request, which is not.
  if (const LockWaiter* earlier = find_conflicting_waiter(waiter.mode)) {
    blockers.push_back(&earlier->transaction);
  }
  return blockers;
}

}  // namespace tessera
