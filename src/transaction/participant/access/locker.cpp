#include "transaction/participant/access/locker.h"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include <algorithm>

#include "common/check.h"
#include "common/speculative_lock_error.h"
#include "transaction/participant/early_release/provisional_versions.h"
#include "transaction/participant/early_release/receipts.h"
#include "transaction/participant/spill/spill_loader.h"

namespace tessera {
namespace {

// The last wait of a cycle finds it with its first probe, which it sends at once. Later probes, at
// doubling intervals, cover lost messages and transactions that wait on several shards at once.
constexpr Duration kFirstProbeInterval = 4ms;
constexpr Duration kMaxProbeInterval = 256ms;
// A wait that has reached this interval is probably in no cycle, but behind a slow holder.
constexpr Duration kMinStalledProbeInterval = 64ms;
// The mean time between the probes of all such waits on one shard is at least this.
constexpr Duration kStalledProbeSpacing = 100us;
constexpr Duration kMaxInternalLockWait = 1s;
// A transaction that has been prepared for longer than this is probably in doubt.
constexpr Duration kMaxOutcomeDelay = 200ms;
// Long enough to decide a transaction whose coordinator has gone silent.
constexpr Duration kMaxInDoubtWait = 5s;
// A probe that waits for speculative holders notices an ordinary one within this time.
constexpr Duration kHolderPollInterval = 2ms;
// At this interval, it asks them to run again. Most windows end sooner.
constexpr Duration kBlockedProbeNoticeInterval = 100ms;
// Repeated notices make a holder lock exclusively. All holders of a stalled hot row must not.
constexpr size_t kMaxNotifiedBlockerCount = 32;

void send_blocked_probe_notice(RpcNode& rpc_node, const ShardTransaction& holder) {
  if (!holder.commit.is_active()) return;
  proto::BlockedProbeNotice notice;
  notice.set_transaction_id(holder.id);
  rpc_node.send_to_connection(holder.connection_id, notice);
}

void notify_blockers(RpcNode& rpc_node, const LockWaiter& waiter) {
  const TransactionList blockers = waiter.lock.find_blockers(waiter, kMaxNotifiedBlockerCount + 1);
  if (blockers.size() > kMaxNotifiedBlockerCount) return;
  for (const ShardTransaction* blocker : blockers) send_blocked_probe_notice(rpc_node, *blocker);
}

bool is_speculative_lock(const ShardTransaction& holder, const Lock& lock) {
  return std::ranges::count(holder.requests.speculative_locks, &lock) > 0;
}

bool has_speculative_holder(const RowEntry& row) {
  const auto has_speculative_lock = [&](const ShardTransaction* transaction) {
    return is_speculative_lock(*transaction, row.lock);
  };
  return std::ranges::any_of(row.lock.get_holders(), has_speculative_lock,
                             &Lock::Holder::transaction) ||
         std::ranges::any_of(row.provisional_versions, [&](const auto& version) {
           return has_speculative_lock(version.writer);
         });
}

// Whether the client of `holder`, or of a successor, can know that its transaction is over.
bool is_finishing(const ShardTransaction& holder, TimePoint now) {
  const CommitState& commit = holder.commit;
  return commit.get_phase() >= CommitPhase::kApplying || holder.resolution.is_outcome_queued ||
         (commit.awaits_outcome() && now < commit.get_prepare_time() + kMaxOutcomeDelay);
}

// A client learns of an outcome before its shards do, and a large transaction then releases its
// locks in steps. A request that would not wait must not find them. Requires is_finishing, and can
// return before the release.
Task<> wait_for_release(RequestContext& context, const RequestTarget& target,
                        ShardTransactionPointer holder) {
  const bool awaits_outcome =
      holder->commit.awaits_outcome() && !holder->resolution.is_outcome_queued;
  const TimePoint start_time =
      awaits_outcome ? holder->commit.get_prepare_time() : context.environment.loop.get_time();
  co_await context.wait_for_transaction(target, *holder, start_time + kMaxOutcomeDelay);
}

// The client of the prepared `holder` can know of its commit, so its locks must not be skipped.
// Returns when it is no longer prepared. Throws 55P03 after lock_timeout, or else 40001 after
// kMaxInDoubtWait.
Task<> wait_for_outcome(RequestContext& context, const RequestTarget& target,
                        ShardTransactionPointer holder) {
  const Duration lock_timeout(context.request.locking().lock_timeout_nanoseconds());
  const bool uses_lock_timeout = lock_timeout != Duration::zero() && lock_timeout < kMaxInDoubtWait;
  EventLoop& loop = context.environment.loop;
  const TimePoint deadline = loop.get_time() + (uses_lock_timeout ? lock_timeout : kMaxInDoubtWait);
  while (holder->commit.awaits_outcome() && !holder->resolution.is_outcome_queued) {
    if (loop.get_time() >= deadline) {
      throw SqlError(
          uses_lock_timeout ? SqlState::kLockNotAvailable : SqlState::kSerializationFailure,
          "could not obtain lock: the outcome of transaction {} is unknown on shard {}", holder->id,
          target.primary->get_shard_id());
    }
    co_await context.wait_for_transaction(target, *holder, deadline);
  }
}

// A holder that takes longer than kMaxInternalLockWait is probably waiting for a client. It is
// aborted, and its coordinator repeats it.
Task<> end_internal_holder(RequestContext& context, const RequestTarget& target,
                           ShardTransactionPointer holder) {
  EventLoop& loop = context.environment.loop;
  const TimePoint deadline = loop.get_time() + kMaxInternalLockWait;
  while (!holder->commit.has_ended() && loop.get_time() < deadline) {
    co_await context.wait_for_transaction(target, *holder, deadline);
  }
  if (holder->commit.is_active()) target.primary->abort_transaction(*holder);
  std::vector<ShardTransactionPointer> transactions{std::move(holder)};
  co_await context.wait_until_ended(target, std::move(transactions));
}

// `lock` and the result can be null.
ShardTransactionPointer find_conflicting_holder(
    const Lock* lock, AnyLockMode mode, absl::FunctionRef<bool(const ShardTransaction&)> is_match) {
  if (lock == nullptr || !lock->get_holders().has_any_mode(get_conflicting_modes(mode)))
    return nullptr;
  for (const Lock::Holder& holder : lock->get_holders()) {
    if ((holder.modes & get_conflicting_modes(mode)) != 0 && is_match(*holder.transaction))
      return holder.transaction->shared_from_this();
  }
  return nullptr;
}

// Whether `waiter` waits for an open transaction that would also have the lock without speculation.
bool has_ordinary_blocker(const LockWaiter& waiter) {
  const auto is_ordinary = [&](const ShardTransaction& holder) {
    return &holder != &waiter.transaction && holder.commit.is_active() &&
           !holder.locks.is_internal && !is_speculative_lock(holder, waiter.lock);
  };
  return find_conflicting_holder(&waiter.lock, waiter.mode, is_ordinary) != nullptr;
}

// `find_lock` returns the requested lock, or null.
Task<> wait_for_finishing_holders(RequestContext& context, const RequestTarget& target,
                                  AnyLockPolicy policy,
                                  absl::FunctionRef<const Lock*()> find_lock) {
  const auto is_match = [&](const ShardTransaction& holder) {
    return is_finishing(holder, context.environment.loop.get_time());
  };
  const auto is_open = [&](const ShardTransaction& holder) {
    return holder.commit.is_active() && holder.id != target.transaction->id;
  };
  const auto is_prepared = [](const ShardTransaction& holder) {
    return holder.commit.awaits_outcome();
  };
  while (true) {
    while (ShardTransactionPointer holder =
               find_conflicting_holder(find_lock(), policy.mode, is_match)) {
      co_await wait_for_release(context, target, std::move(holder));
    }
    if (policy.wait_policy != LockWaitPolicy::kSkipLocked ||
        find_conflicting_holder(find_lock(), policy.mode, is_open))
      co_return;
    ShardTransactionPointer holder = find_conflicting_holder(find_lock(), policy.mode, is_prepared);
    if (!holder) co_return;
    co_await wait_for_outcome(context, target, std::move(holder));
  }
}

// In these two functions, a default `row_id` stands for the lock of the request's relation, and
// one of relation 0 with a key for the lock of that transaction.
std::string encode_interrupted_wait(ShardId shard_id, const RowId& row_id, Duration duration) {
  proto::InterruptedLockWait wait;
  wait.set_shard_id(shard_id);
  wait.set_row_relation_id(row_id.first);
  wait.set_row_key(row_id.second);
  wait.set_duration_nanoseconds(duration.count());
  return wait.SerializeAsString();
}

Duration get_prior_wait_duration(const proto::ExecuteRequest& request, ShardId shard_id,
                                 const RowId& row_id) {
  Duration duration{};
  for (const proto::InterruptedLockWait& wait : request.locking().interrupted_waits()) {
    if (wait.shard_id() == shard_id && wait.row_relation_id() == row_id.first &&
        wait.row_key() == row_id.second)
      duration = Duration(wait.duration_nanoseconds());
  }
  return duration;
}

}  // namespace

Task<> Locker::lock_relation(const RequestTarget& target) {
  const RelationId relation_id = context_.request.relation_id();
  const AnyLockPolicy policy{
      context_.request.locking().has_relation_lock_mode()
          ? static_cast<LockMode>(context_.request.locking().relation_lock_mode())
          : LockMode::kRowExclusive,
      context_.request.locking().is_nowait() ? LockWaitPolicy::kNoWait : LockWaitPolicy::kWait};
  if (policy.wait_policy != LockWaitPolicy::kWait) {
    co_await wait_for_finishing_holders(context_, target, policy, [&] {
      const auto& locks = target.primary->get_locks().get_relation_locks();
      const auto found = locks.find(relation_id);
      return found == locks.end() ? nullptr : &found->second;
    });
  }
  Lock& lock = target.primary->get_locks().open_relation_lock(relation_id);
  const auto record_lock = [&] {
    target.transaction->locks.relations.push_back({.relation_id = relation_id, .lock = &lock});
  };
  const auto previous = std::exchange(target.transaction->locks.tentative_lock, {});
  if (context_.request.open_relation().is_tentative()) {
    auto new_modes =
        static_cast<LockModes>(get_mode_bit(policy.mode) & ~lock.get_modes(*target.transaction));
    // Another tentative request makes no lock final.
    if (previous.lock == &lock) new_modes |= previous.modes;
    target.transaction->locks.tentative_lock = {&lock, new_modes};
  }
  co_await acquire_lock(target, lock, /*row_id=*/nullptr, policy, record_lock);
  target.transaction->locks.has_explicit_lock |= policy.mode > LockMode::kRowExclusive;
}

Task<bool> Locker::acquire_lock(const RequestTarget& target, Lock& lock, const RowId* row_id,
                                AnyLockPolicy policy, absl::FunctionRef<void()> on_grant,
                                bool ignores_queue) {
  ShardTransaction& transaction = *target.transaction;
  const LockModes held_modes = lock.get_modes(transaction);
  if (row_id != nullptr && held_modes == 0) {
    context_.environment.hot_keys.count_access(HotKeySampler::Access::kLock,
                                               target.primary->get_shard_id(), row_id->first,
                                               row_id->second);
  }
  // Writers can have overtaken a tentative lock.
  const bool is_overtaken = (policy.mode == LockMode::kAccessExclusive ||
                             (row_id == nullptr && policy.mode >= LockMode::kShare)) &&
                            lock.get_holders().size() > 1;
  if ((held_modes & get_mode_bit(policy.mode)) != 0 && !is_overtaken) co_return true;
  if (held_modes != 0 && transaction.undo_log) {
    transaction.undo_log->upgrades.emplace_back(&lock, held_modes);
  }
  if (lock.try_acquire(transaction, policy.mode, ignores_queue)) {
    if (held_modes == 0) on_grant();
    co_return true;
  }
  if (policy.wait_policy == LockWaitPolicy::kSkipLocked) co_return false;
  if (policy.wait_policy == LockWaitPolicy::kNoWait) {
    throw SqlError(SqlState::kLockNotAvailable, "could not obtain lock");
  }

  LockWaiter waiter(transaction, lock, policy.mode, on_grant);
  waiter.row_id = row_id;
  // A relation's queue stays in order, so that DDL is not starved.
  waiter.holds_other_locks =
      (context_.request.locking().holds_other_locks() || transaction.has_row_locks()) &&
      transaction.locks.find_relation_lock(context_.request.relation_id()) != nullptr;
  lock.enqueue_waiter(waiter);
  if (waiter.is_granted) co_return true;
  if (row_id != nullptr) {
    context_.environment.contended_keys.count_access(HotKeySampler::Access::kWait,
                                                     target.primary->get_shard_id(), row_id->first,
                                                     row_id->second);
  }
  // The row's entry can be gone after a failed wait.
  co_await continue_lock_wait(target, waiter, row_id != nullptr ? *row_id : RowId());
  co_return waiter.is_granted;
}

Task<> Locker::continue_lock_wait(const RequestTarget& target, LockWaiter& waiter, RowId lock_id) {
  const ShardId shard_id = target.primary->get_shard_id();
  const Duration prior_duration = get_prior_wait_duration(context_.request, shard_id, lock_id);
  try {
    co_await wait_for_lock(target, waiter, prior_duration);
  } catch (SqlError& error) {
    if (error.sqlstate == SqlState::kShardDraining) {
      const Duration duration = context_.environment.loop.get_time() - waiter.start_time;
      error.cause = ErrorCause::kInterruptedLockWait;
      error.cause_data = encode_interrupted_wait(shard_id, lock_id, prior_duration + duration);
    }
    throw;
  }
}

Task<> Locker::wait_for_lock(const RequestTarget& target, LockWaiter& waiter,
                             Duration prior_wait_duration) {
  ShardTransaction& transaction = *target.transaction;
  waiter.victim_rank = context_.request.locking().victim_rank();
  waiter.is_revalidation = context_.request.has_withdraw_increments();
  waiter.can_revalidate =
      context_.request.locking().has_speculative_increments() &&
      (context_.request.locking().savepoint_id() != 0 || !context_.has_written());
  transaction.requests.waiters.push_back(&waiter);
  deadlock_detector_.add_waiter(waiter);
  const absl::Cleanup unregister_waiter = [&] {
    if (waiter.is_linked()) waiter.lock.remove_waiter(waiter);
    transaction.requests.waiters.erase(std::ranges::find(transaction.requests.waiters, &waiter));
    deadlock_detector_.remove_waiter(waiter);
  };
  EventLoop& loop = context_.environment.loop;
  const TimePoint start_time = waiter.start_time = loop.get_time();
  const TimePoint timeout_time =
      context_.request.locking().lock_timeout_nanoseconds() == 0
          ? TimePoint::max()
          : start_time - prior_wait_duration +
                Duration(context_.request.locking().lock_timeout_nanoseconds());
  // A transaction without row locks can only block DDL and LOCK TABLE, whose own probes find that
  // cycle.
  const bool sends_probes = context_.request.locking().holds_other_locks() ||
                            context_.request.open_relation().has_new_version() ||
                            context_.request.locking().relation_lock_mode() >
                                static_cast<uint32_t>(LockMode::kRowExclusive) ||
                            target.transaction->has_row_locks();
  Duration probe_interval = kFirstProbeInterval;
  if (sends_probes) deadlock_detector_.start_probe(waiter);
  TimePoint probe_time = sends_probes ? start_time + probe_interval : TimePoint::max();
  TimePoint notice_time = start_time + kBlockedProbeNoticeInterval;
  while (true) {
    context_.check_draining(target);
    TimePoint wakeup_time = std::min(probe_time, timeout_time);
    if (speculative_lock_deadline_ != TimePoint::max()) {
      if (has_ordinary_blocker(waiter)) co_return;
      if (loop.get_time() >= notice_time) {
        notice_time = loop.get_time() + kBlockedProbeNoticeInterval;
        notify_blockers(deadlock_detector_.get_rpc_node(), waiter);
      }
      wakeup_time = std::min(wakeup_time, loop.get_time() + kHolderPollInterval);
    }
    co_await context_.wait_on_queue(waiter.wakeup, wakeup_time);
    context_.check_target(target);
    if (waiter.is_decided && waiter.is_linked()) waiter.lock.grant_if_decided(waiter);
    if (waiter.is_granted) {
      // The time in a hot row's queue says nothing about how long a drain would have to wait.
      if (target.transaction->requests.accepted_count == 1)
        target.transaction->start_time = loop.get_time();
      co_return;
    }
    if (waiter.is_deadlock_victim) {
      SqlError error(SqlState::kDeadlockDetected, "deadlock detected");
      error.detail = fmt::format("Transaction {} waited for a lock on shard {} in a cycle.",
                                 target.transaction->id, target.primary->get_shard_id());
      if (waiter.blocks_revalidation) error.cause = ErrorCause::kBlockedRevalidation;
      throw SqlError(error);
    }
    const TimePoint now = loop.get_time();
    if (now >= timeout_time) {
      throw SqlError(SqlState::kLockNotAvailable, "canceling statement due to lock timeout");
    }
    if (now >= speculative_lock_deadline_) {
      throw make_speculative_lock_error();
    }
    if (now >= probe_time) {
      deadlock_detector_.start_probe(waiter);
      probe_interval = std::min(2 * probe_interval, kMaxProbeInterval);
      probe_time = now + probe_interval;
      if (probe_interval >= kMinStalledProbeInterval) {
        const auto transaction_count = std::ssize(target.primary->get_locks().get_transactions());
        probe_time = std::max(probe_time, now + transaction_count * kStalledProbeSpacing);
      }
    }
  }
}

Task<bool> Locker::requeue_increment(const RequestTarget& target, RowTable::iterator row,
                                     RowLockMode mode, absl::FunctionRef<bool()> is_decided) {
  ShardTransaction& transaction = *target.transaction;
  Lock& lock = row->second.lock;
  if (const LockModes held_modes = lock.get_modes(transaction);
      held_modes != 0 && transaction.undo_log) {
    transaction.undo_log->upgrades.emplace_back(&lock, held_modes);
  }
  const auto record_lock = [&] { transaction.locks.rows.push_back(row); };
  LockWaiter waiter(transaction, lock, mode, record_lock);
  waiter.row_id = &row->first;
  waiter.is_undecided = true;
  if (mode != kEscrowLock) waiter.is_decided.emplace(is_decided);
  lock.enqueue_waiter(waiter);
  if (!waiter.is_granted) co_await continue_lock_wait(target, waiter, row->first);
  co_return waiter.has_overtaken;
}

Task<> Locker::wait_for_transaction_end(const RequestTarget& target,
                                        ShardTransactionPointer other) {
  TESSERA_CHECK(context_.request.has_locking(), "a request without takes_locks waited for a lock");
  uint64_t wait_id = 0;
  while (!other->commit.has_ended()) co_await wait_for_transaction_lock(target, other, wait_id);
  context_.check_target(target);
}

Task<> Locker::wait_for_transaction_lock(const RequestTarget& target, ShardTransactionPointer other,
                                         uint64_t& wait_id) {
  if (other->commit.is_active()) {
    std::unique_ptr<Lock>& lock = other->locks.transaction_lock;
    if (!lock) {
      lock = std::make_unique<Lock>();
      lock->try_acquire(*other, LockMode::kAccessExclusive);
    }
    const auto ignore_grant = [] {};
    LockWaiter waiter(*target.transaction, *lock, LockMode::kAccessShare, ignore_grant);
    waiter.wait_id = wait_id;
    lock->enqueue_waiter(waiter);
    co_await continue_lock_wait(target, waiter, RowId(0, std::to_string(other->id)));
    wait_id = waiter.wait_id;
    co_return;
  }
  std::vector<ShardTransactionPointer> transactions{other};
  co_await context_.wait_until_ended(target, std::move(transactions));
}

Task<bool> Locker::wait_for_spilled_locks(const RequestTarget& target, RowIdView row_id,
                                          AnyLockPolicy policy) {
  const TimePoint speculative_lock_deadline =
      context_.environment.loop.get_time() + kMaxSpeculativeLockWait;
  TimePoint notice_time = context_.environment.loop.get_time() + kBlockedProbeNoticeInterval;
  TransactionId blocker_id = 0;
  uint64_t wait_id = 0;
  while (true) {
    const std::vector<SpilledLock> locks = co_await load_spilled_row(context_, target, row_id);
    const auto conflict = std::ranges::find_if(locks, [&](const SpilledLock& lock) {
      return (lock.modes & get_conflicting_modes(policy.mode)) != 0;
    });
    if (conflict == locks.end()) {
      for (const SpilledLock& lock : locks) {
        if (!lock.is_explicit_lock) continue;
        Timestamp& timestamp = lock.owner->spill->shared_row_hashes[absl::HashOf(row_id)];
        timestamp = (get_mode_bit(policy.mode) & RowEntry::kWriteModes) == 0
                        ? kMaxTimestamp
                        : std::max(timestamp, context_.environment.clock.generate_timestamp());
      }
      co_return true;
    }
    if (!conflict->is_held()) continue;
    if (policy.wait_policy != LockWaitPolicy::kWait &&
        is_finishing(*conflict->owner, context_.environment.loop.get_time())) {
      co_await wait_for_release(context_, target, conflict->owner);
      continue;
    }
    if (policy.wait_policy == LockWaitPolicy::kSkipLocked &&
        conflict->owner->commit.awaits_outcome()) {
      co_await wait_for_outcome(context_, target, conflict->owner);
      continue;
    }
    if (policy.wait_policy != LockWaitPolicy::kWait && conflict->is_speculative_lock) {
      const TimePoint now = context_.environment.loop.get_time();
      if (now >= speculative_lock_deadline) throw make_speculative_lock_error();
      if (now >= notice_time) {
        notice_time = now + kBlockedProbeNoticeInterval;
        send_blocked_probe_notice(deadlock_detector_.get_rpc_node(), *conflict->owner);
      }
      co_await context_.wait_for_transaction(target, *conflict->owner,
                                             std::min(notice_time, speculative_lock_deadline));
      continue;
    }
    if (policy.wait_policy == LockWaitPolicy::kSkipLocked) co_return false;
    if (policy.wait_policy == LockWaitPolicy::kNoWait) {
      throw SqlError(SqlState::kLockNotAvailable, "could not obtain lock");
    }
    if (std::exchange(blocker_id, conflict->owner->id) != conflict->owner->id) wait_id = 0;
    co_await wait_for_transaction_lock(target, conflict->owner, wait_id);
  }
}

Task<RowEntry*> Locker::acquire_row_lock(const RequestTarget& target, RelationId relation_id,
                                         std::string_view key, AnyLockPolicy policy,
                                         bool accepts_provisional_version) {
  TESSERA_CHECK(context_.request.has_locking(), "a request without takes_locks locked a row");
  context_.check_target(target);
  while (target.transaction->memory_charge.should_pause(context_.environment.loop)) {
    co_await context_.environment.loop.sleep_for(kOverloadPollInterval);
    context_.check_target(target);
  }
  const auto find_lock = [&] {
    const RowTable& rows = target.primary->get_locks().get_rows();
    const auto found = rows.find(RowIdView(relation_id, key));
    return found == rows.end() ? nullptr : &found->second.lock;
  };
  while (policy.wait_policy != LockWaitPolicy::kWait) {
    co_await wait_for_finishing_holders(context_, target, policy, find_lock);
    const ShardTransactionPointer holder = find_conflicting_holder(
        find_lock(), policy.mode,
        [](const ShardTransaction& other) { return other.locks.is_internal; });
    if (!holder || target.transaction->locks.is_internal) break;
    co_await end_internal_holder(context_, target, holder);
  }
  target.transaction->charge_memory(context_.environment.store.get_transaction_memory());
  if (!target.primary->get_spills().is_empty() &&
      !co_await wait_for_spilled_locks(target, {relation_id, key}, policy)) {
    co_return nullptr;
  }
  const auto row = target.primary->get_locks().open_row(relation_id, key);
  const auto record_lock = [&] { target.transaction->locks.rows.push_back(row); };
  // As in PostgreSQL, a shared row lock does not wait for requests that are themselves waiting.
  const bool ignores_queue = policy.mode == kKeyShareLock || policy.mode == kShareLock;
  if (accepts_provisional_version && row->second.lock.has_waiters()) {
    const bool is_late = row->second.lock.is_held_by(*target.transaction);
    if (is_late || (provisional_.requires_receipts() &&
                    !context_.request.run_program().allows_speculation())) {
      context_.environment.contended_keys.count_access(
          is_late ? HotKeySampler::Access::kLateUpdate : HotKeySampler::Access::kQueuedUpdate,
          target.primary->get_shard_id(), relation_id, key);
    }
  }
  if (accepts_provisional_version) release_row_early(row->second);
  if (accepts_provisional_version && provisional_.requires_receipts() &&
      !row->second.lock.has_waiters() && !row->second.lock.is_held_by(*target.transaction)) {
    request_receipts_of_holder(deadlock_detector_.get_rpc_node(), target.primary->get_shard_id(),
                               row->second);
  }
  // In PostgreSQL's order of events, a window has not taken its locks yet. Reporting the row as
  // locked would reveal the speculation, and waiting only delays the result.
  const absl::Cleanup clear_deadline = [this] { speculative_lock_deadline_ = TimePoint::max(); };
  const bool is_nowait = policy.wait_policy == LockWaitPolicy::kNoWait;
  if (policy.wait_policy != LockWaitPolicy::kWait && has_speculative_holder(row->second)) {
    policy.wait_policy = LockWaitPolicy::kWait;
    speculative_lock_deadline_ = context_.environment.loop.get_time() + kMaxSpeculativeLockWait;
  }
  // Stronger modes have higher bits.
  if (context_.request.locking().has_speculative_increments() &&
      row->second.lock.get_modes(*target.transaction) < get_mode_bit(policy.mode)) {
    target.transaction->requests.add_speculative_lock(row->second.lock);
  }
  // The writer of a provisional version counts as a holder.
  if (policy.wait_policy != LockWaitPolicy::kWait && policy.mode != kKeyShareLock &&
      !row->second.provisional_versions.empty() && !row->second.is_writer(*target.transaction)) {
    if (policy.wait_policy == LockWaitPolicy::kSkipLocked) co_return nullptr;
    throw SqlError(SqlState::kLockNotAvailable, "could not obtain lock");
  }
  const bool is_locked = co_await acquire_lock(target, row->second.lock, &row->first, policy,
                                               record_lock, ignores_queue);
  if (!is_locked && is_nowait) throw SqlError(SqlState::kLockNotAvailable, "could not obtain lock");
  has_hot_lock_ |= is_locked && policy.mode != kKeyShareLock && row->second.lock.is_hot();
  const auto& versions = row->second.provisional_versions;
  if (is_locked && !versions.empty() && policy.mode != kKeyShareLock &&
      (!accepts_provisional_version || versions.back().writer->commit.is_restored())) {
    co_await provisional_.wait_for_provisional_versions(target, row->second);
  } else if (is_locked && accepts_provisional_version &&
             (!versions.empty() || row->second.lock.has_waiters())) {
    co_await provisional_.wait_for_visible_versions(target, row->second);
  }
  // Deleting or moving a row that the transaction has moved before changes the successor of its
  // original key, whose entry must therefore be in memory.
  const auto& writes = row->second.writes;
  if (is_locked && policy.mode == kUpdateLock && target.transaction->spill && !writes.empty() &&
      writes.back().predecessor_key) {
    const std::string original_key = *writes.back().predecessor_key;
    co_await load_spilled_row(context_, target, {relation_id, original_key});
  }
  co_return is_locked ? &row->second : nullptr;
}

}  // namespace tessera
