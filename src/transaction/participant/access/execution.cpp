#include "transaction/participant/access/execution.h"

#include <absl/cleanup/cleanup.h>
#include <boost/endian/conversion.hpp>

#include <algorithm>

#include "common/check.h"
#include "transaction/participant/access/snapshot_cursor.h"

namespace tessera {
namespace {

// The last wait of a cycle finds it with its first probe, which it sends at once. Later probes, at
// doubling intervals, cover lost messages and transactions that wait on several shards at once.
constexpr Duration kFirstProbeInterval = 4ms;
constexpr Duration kMaxProbeInterval = 256ms;

// The outcome of an acknowledged commit can still be on its way, so lock_timeout and NOWAIT end a
// wait for an outcome only after this long.
constexpr Duration kMinCommitWaitTimeout = 200ms;

// A prepared transaction is part of the shard's saved state, which is one protobuf message.
constexpr size_t kMaxShardWriteSize = size_t{1536} << 20;

}  // namespace

Execution::Execution(ShardEnvironment& environment, DeadlockDetector& deadlock_detector,
                     const proto::ExecuteRequest& request, Targets targets)
    : environment_(environment),
      deadlock_detector_(deadlock_detector),
      request_(request),
      targets_(std::move(targets)),
      snapshot_(request.snapshot()),
      time_slice_(environment.loop) {
  for (const auto& shard : request.shards()) shard_ids_.push_back(shard.shard_id());
  environment.clock.observe_timestamp(std::max(request.min_timestamp(), snapshot_));
}

Execution::Target& Execution::get_target(ShardId shard_id) {
  const auto found = std::ranges::lower_bound(shard_ids_, shard_id);
  TESSERA_CHECK(found != shard_ids_.end() && *found == shard_id, "shard {} is not in the request",
                shard_id);
  return targets_[found - shard_ids_.begin()];
}

void Execution::cancel_execution() {
  is_canceled_ = true;
  if (current_queue_ != nullptr) current_queue_->notify_all();
}

Task<> Execution::wait_on_queue(WaitQueue& queue, TimePoint deadline) {
  current_queue_ = &queue;
  co_await queue.wait_for_notification(environment_.loop, deadline);
  current_queue_ = nullptr;
  time_slice_.restart_slice();
}

void Execution::check_target(const Target& target) const {
  if (is_canceled_) throw SqlError(SqlState::kQueryCanceled, "canceling statement");
  if (target.transaction) {
    if (target.transaction->failure) throw SqlError(*target.transaction->failure);
    if (target.primary->is_stopped() ||
        target.transaction->state != ShardTransaction::State::kActive) {
      throw make_unavailable_error(target.primary->get_shard_id());
    }
    if (target.transaction->has_aborted_predecessor()) {
      throw make_predecessor_error(target.primary->get_shard_id());
    }
  } else if (target.primary->is_stopped() && !target.is_settled) {
    throw SqlError(SqlState::kNotPrimary, "shard {} lost its primary",
                   target.primary->get_shard_id());
  }
}

void Execution::check_draining(const Target& target) const {
  if (target.primary->is_draining() && can_restart_ && targets_.size() == 1 &&
      target.transaction->can_restart()) {
    throw make_draining_error(target.primary->get_shard_id());
  }
}

Task<> Execution::delay_writer(const Target& target) {
  const Duration delay = target.primary->reserve_write_slot();
  if (delay == Duration::zero() || target.primary->is_draining()) co_return;
  co_await wait_on_queue(target.primary->get_drain_queue(), environment_.loop.get_time() + delay);
  check_target(target);
  check_draining(target);
  target.transaction->start_time = environment_.loop.get_time();
}

Task<> Execution::settle_targets() {
  absl::InlinedVector<RelationId, 2> relation_ids{request_.relation_id()};
  for (const auto& relation : request_.joined_relations()) relation_ids.push_back(relation.id());
  for (Target& target : targets_) {
    if (target.transaction) continue;
    check_target(target);
    auto undecided = target.primary->get_locks().find_undecided_in_relations(relation_ids);
    std::erase_if(undecided, [&](const auto& other) { return other->timestamp > snapshot_; });
    if (!undecided.empty()) co_await wait_until_ended(target, std::move(undecided));
    if (!target.primary->has_lease(snapshot_)) co_await confirm_lease(target);
    target.is_settled = true;
  }
}

Task<> Execution::forbid_restart() {
  if (can_restart_ && targets_.size() == 1 && snapshot_ != 0) {
    targets_.front().is_settled = false;
    co_await settle_targets();
  }
  can_restart_ = false;
}

Task<> Execution::yield_if_needed() {
  co_await time_slice_.yield_if_expired();
  check_target(targets_.front());
}

Task<> Execution::confirm_lease(const Target& target) {
  try {
    co_await target.primary->wait_for_lease(snapshot_);
  } catch (SqlError& error) {
    if (!target.transaction) error.sqlstate = SqlState::kNotPrimary;
    throw;
  }
}

Task<> Execution::confirm_leases() {
  for (const Target& target : targets_) {
    if (!target.is_settled && !target.primary->has_lease(snapshot_)) co_await confirm_lease(target);
  }
}

ShardState::Relation Execution::get_visible_relation(const Target& target, RelationId relation_id) {
  ShardState::Relation relation = target.primary->get_relation(relation_id);
  if (target.transaction) {
    const auto* lock = target.transaction->find_relation_lock(relation_id);
    if (lock != nullptr && lock->new_version) relation.version = *lock->new_version;
  }
  return relation;
}

bool Execution::is_relation_missing(ShardId shard_id, RelationId relation_id) {
  return get_visible_relation(get_target(shard_id), relation_id).version == 0;
}

std::optional<SqlError> Execution::find_version_error(const Target& target,
                                                      bool has_started) const {
  std::optional<SqlError> error;
  const auto check_version = [&](RelationId relation_id, uint64_t version) {
    const ShardState::Relation relation = get_visible_relation(target, relation_id);
    if (!is_version_accepted(relation.version, version) &&
        !(has_started && relation.version != 0)) {
      error = SqlError(SqlState::kStalePlan, "relation {} has version {}, expected {}", relation_id,
                       relation.version & ~kAcceptsPreviousVersion, version);
    } else if (!error && snapshot_ != 0 && snapshot_ < relation.creation_timestamp) {
      error = SqlError(SqlState::kSerializationFailure,
                       "could not serialize access: a table or index was created or rewritten "
                       "after the snapshot");
    }
  };
  check_version(request_.relation_id(), request_.relation_version());
  for (const auto& relation : request_.joined_relations())
    check_version(relation.id(), relation.version());
  return error;
}

void Execution::check_relation_version(const Target& target, bool has_started) const {
  if (std::optional<SqlError> error = find_version_error(target, has_started))
    throw SqlError(*error);
}

Task<> Execution::open_relation() {
  const RelationId relation_id = request_.relation_id();
  while (request_.takes_locks() && environment_.store.is_overloaded() && !is_canceled_) {
    co_await environment_.loop.sleep_for(kOverloadPollInterval);
    check_draining(targets_.front());
  }
  // A given snapshot can be too old to wait for them, and would still see the transaction's writes.
  if (snapshot_ != 0) co_await confirm_provisional_versions();
  for (const Target& target : targets_) {
    check_target(target);
    if (!request_.predecessor_ids().empty()) co_await wait_for_preparations(target);
    LockTable& locks = target.primary->get_locks();
    if (request_.takes_locks()) {
      if (target.transaction->request_count == 1 &&
          target.primary->get_write_delay() > Duration::zero()) {
        co_await delay_writer(target);
      }
      co_await lock_relation(target);
    } else if (auto change = locks.find_undecided_change(relation_id)) {
      co_await wait_until_ended(target, {std::move(change)});
    }
    for (const auto& relation : request_.joined_relations()) {
      if (auto change = locks.find_undecided_change(relation.id())) {
        co_await wait_until_ended(target, {std::move(change)});
      }
    }
    if (find_version_error(target, /*has_started=*/false)) {
      co_await wait_for_online_changes(target);
      check_relation_version(target, /*has_started=*/false);
    }
    if (request_.waits_for_writers_of() != 0) co_await wait_for_writers(target);
    if (request_.has_new_relation_version()) {
      target.transaction->find_relation_lock(relation_id)->new_version =
          request_.new_relation_version();
      target.transaction->has_writes = true;
    }
  }
  if (!request_.takes_locks() && targets_.size() > 1 && snapshot_ != 0) co_await settle_targets();
}

Task<> Execution::wait_for_transaction(const Target& target, ShardTransaction& other,
                                       TimePoint deadline) {
  // An abort can arrive without a CancelRequest, which is lost with the request's connection.
  if (target.transaction) target.transaction->awaited_queues.push_back(&other.ended);
  co_await wait_on_queue(other.ended, deadline);
  if (target.transaction) {
    auto& queues = target.transaction->awaited_queues;
    queues.erase(std::ranges::find(queues, &other.ended));
  }
  check_target(target);
}

Task<> Execution::wait_until_ended(const Target& target,
                                   std::vector<ShardTransactionPointer> transactions) {
  const Duration timeout(limits_commit_waits_ ? 1 : request_.lock_timeout_nanoseconds());
  const TimePoint deadline =
      timeout == Duration::zero()
          ? TimePoint::max()
          : environment_.loop.get_time() + std::max(timeout, kMinCommitWaitTimeout);
  for (const ShardTransactionPointer& transaction : transactions) {
    while (transaction->state != ShardTransaction::State::kEnded) {
      if (environment_.loop.get_time() >= deadline) {
        throw SqlError(SqlState::kLockNotAvailable,
                       "could not obtain lock: transaction {} has not ended on shard {}",
                       transaction->id, target.primary->get_shard_id());
      }
      co_await wait_for_transaction(target, *transaction, deadline);
    }
  }
  check_target(target);
}

Task<> Execution::stabilize_ranges(Target& target, RelationId relation_id,
                                   std::span<const KeyRange> ranges) {
  // Only settle_targets covers ranges that were unknown when the target became settled.
  if (targets_.size() == 1 && can_restart_) target.is_settled = false;
  check_target(target);
  if (target.is_settled) co_return;
  const LockTable& locks = target.primary->get_locks();
  bool must_wait = true;
  if (snapshot_ == 0) {
    // A transaction that is prepared here can already be acknowledged, with a commit timestamp
    // above this clock. Applying its commit advances the clock.
    auto undecided = locks.find_undecided_in_ranges(relation_id, ranges, kMaxTimestamp,
                                                    !ignores_pending_increments_);
    must_wait = !undecided.empty();
    if (must_wait && co_await take_snapshot_before_updates(target, relation_id, ranges)) co_return;
    if (must_wait) co_await wait_until_ended(target, std::move(undecided));
    snapshot_ = environment_.generate_snapshot();
  }
  if (must_wait) {
    co_await wait_until_ended(target, locks.find_undecided_in_ranges(relation_id, ranges, snapshot_,
                                                                     !ignores_pending_increments_));
  }
  if (target.transaction || targets_.size() > 1) co_return;
  if (!target.primary->has_lease(snapshot_)) co_await confirm_lease(target);
  target.is_settled = true;
}

std::unique_ptr<RowCursor> Execution::open_cursor(ShardId shard_id, RelationId relation_id,
                                                  std::vector<KeyRange> ranges) {
  return std::make_unique<SnapshotCursor>(*this, get_target(shard_id), relation_id,
                                          std::move(ranges));
}

Task<> Execution::lock_relation(const Target& target) {
  const RelationId relation_id = request_.relation_id();
  const LockPolicy policy{request_.has_relation_lock_mode()
                              ? static_cast<LockMode>(request_.relation_lock_mode())
                          : request_.has_new_relation_version() ? LockMode::kAccessExclusive
                                                                : LockMode::kRowExclusive,
                          request_.is_nowait() ? LockWaitPolicy::kNoWait : LockWaitPolicy::kWait};
  Lock& lock = target.primary->get_locks().open_relation_lock(relation_id);
  const auto record_lock = [&] {
    target.transaction->relation_locks.push_back({.relation_id = relation_id, .lock = &lock});
  };
  target.transaction->tentative_lock = {};
  if (request_.is_tentative()) {
    const auto new_modes =
        static_cast<LockModes>(get_mode_bit(policy.mode) & ~lock.get_modes(*target.transaction));
    target.transaction->tentative_lock = {&lock, new_modes};
  }
  co_await acquire_lock(target, lock, policy, record_lock);
  target.transaction->has_explicit_lock |= policy.mode > LockMode::kRowExclusive;
}

Task<bool> Execution::acquire_lock(const Target& target, Lock& lock, LockPolicy policy,
                                   absl::FunctionRef<void()> on_grant, bool ignores_queue) {
  ShardTransaction& transaction = *target.transaction;
  const LockModes held_modes = lock.get_modes(transaction);
  // Writers can have overtaken a tentative exclusive lock.
  const bool is_overtaken =
      policy.mode == LockMode::kAccessExclusive && lock.get_holders().size() > 1;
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
  // A relation's queue stays in order, so that DDL is not starved.
  waiter.holds_other_locks = (request_.holds_other_locks() || !transaction.rows.empty()) &&
                             transaction.find_relation_lock(request_.relation_id()) != nullptr;
  lock.enqueue_waiter(waiter);
  co_await wait_for_lock(target, waiter);
  co_return true;
}

Task<> Execution::wait_for_lock(const Target& target, LockWaiter& waiter) {
  ShardTransaction& transaction = *target.transaction;
  ++lock_wait_count_;
  waiter.victim_rank = request_.victim_rank();
  transaction.waiters.push_back(&waiter);
  deadlock_detector_.add_waiter(waiter);
  const absl::Cleanup unregister_waiter = [&] {
    if (waiter.is_linked()) waiter.lock.remove_waiter(waiter);
    transaction.waiters.erase(std::ranges::find(transaction.waiters, &waiter));
    deadlock_detector_.remove_waiter(waiter);
  };
  EventLoop& loop = environment_.loop;
  const TimePoint start_time = waiter.start_time = loop.get_time();
  const TimePoint timeout_time = request_.lock_timeout_nanoseconds() == 0
                                     ? TimePoint::max()
                                     : start_time + Duration(request_.lock_timeout_nanoseconds());
  // A transaction without row locks can only block DDL and LOCK TABLE, whose own probes find that
  // cycle.
  const bool sends_probes =
      request_.holds_other_locks() || request_.has_new_relation_version() ||
      request_.relation_lock_mode() > static_cast<uint32_t>(LockMode::kRowExclusive) ||
      !target.transaction->rows.empty();
  Duration probe_interval = kFirstProbeInterval;
  if (sends_probes) deadlock_detector_.start_probe(waiter);
  TimePoint probe_time = sends_probes ? start_time + probe_interval : TimePoint::max();
  while (true) {
    check_draining(target);
    co_await wait_on_queue(waiter.wakeup, std::min(probe_time, timeout_time));
    check_target(target);
    if (waiter.is_granted) {
      // The time in a hot row's queue says nothing about how long a drain would have to wait.
      if (target.transaction->request_count == 1) target.transaction->start_time = loop.get_time();
      co_return;
    }
    if (waiter.is_deadlock_victim) {
      throw SqlError(SqlState::kDeadlockDetected, "deadlock detected")
          .with_detail(fmt::format("Transaction {} waited for a lock on shard {} in a cycle.",
                                   target.transaction->id, target.primary->get_shard_id()));
    }
    const TimePoint now = loop.get_time();
    if (now >= timeout_time) {
      throw SqlError(SqlState::kLockNotAvailable, "canceling statement due to lock timeout");
    }
    if (now >= probe_time) {
      deadlock_detector_.start_probe(waiter);
      probe_interval = std::min(2 * probe_interval, kMaxProbeInterval);
      probe_time = now + probe_interval;
    }
  }
}

Task<RowEntry*> Execution::acquire_row_lock(const Target& target, RelationId relation_id,
                                            std::string_view key, LockPolicy policy,
                                            bool accepts_provisional_version) {
  TESSERA_CHECK(request_.takes_locks(), "a request without takes_locks locked a row");
  check_target(target);
  while (target.transaction->memory_charge.should_pause(environment_.loop)) {
    co_await environment_.loop.sleep_for(kOverloadPollInterval);
    check_target(target);
  }
  target.transaction->charge_memory(environment_.store.get_transaction_memory());
  const auto row = target.primary->get_locks().open_row(relation_id, key);
  const auto record_lock = [&] { target.transaction->rows.push_back(row); };
  // As in PostgreSQL, a shared row lock does not wait for requests that are themselves waiting.
  const bool ignores_queue = policy.mode == kKeyShareLock || policy.mode == kShareLock;
  if (accepts_provisional_version) LockTable::release_row_early(row->second);
  // The writer of a provisional version counts as a holder.
  if (policy.wait_policy != LockWaitPolicy::kWait && policy.mode != kKeyShareLock &&
      !row->second.provisional_versions.empty() && !row->second.is_writer(*target.transaction)) {
    if (policy.wait_policy == LockWaitPolicy::kSkipLocked) co_return nullptr;
    throw SqlError(SqlState::kLockNotAvailable, "could not obtain lock");
  }
  const bool is_locked =
      co_await acquire_lock(target, row->second.lock, policy, record_lock, ignores_queue);
  const auto& versions = row->second.provisional_versions;
  if (is_locked && !versions.empty() && policy.mode != kKeyShareLock &&
      (!accepts_provisional_version || versions.back().writer->is_restored)) {
    co_await wait_for_provisional_versions(target, row->second);
  }
  co_return is_locked ? &row->second : nullptr;
}

Task<RowVersion> Execution::read_newest_version(const Target& target, RelationId relation_id,
                                                std::string_view key) {
  RowVersion version = co_await environment_.store.read_row(
      {relation_id, target.primary->get_shard_id()}, key, kMaxTimestamp);
  check_target(target);
  co_return version;
}

Task<LockedRow> Execution::lock_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                                    LockPolicy policy) {
  const Target& target = get_target(shard_id);
  const bool accepts_provisional_version =
      provisional_update_ != nullptr && policy.mode == kNoKeyUpdateLock;
  const uint64_t prior_wait_count = lock_wait_count_;
  const RowEntry* row =
      co_await acquire_row_lock(target, relation_id, key, policy, accepts_provisional_version);
  if (row == nullptr) co_return LockedRow{.state = LockedRow::State::kSkipped};
  const bool is_provisional = accepts_provisional_version && !row->provisional_versions.empty();
  const TransactionId id = target.transaction->id;
  if (row->escrow && row->escrow->is_incremented_since(id, request_.command_id())) {
    co_return LockedRow{.state = LockedRow::State::kSkipped};
  }
  // The key also identifies a row that another transaction has deleted.
  if (row->prior_deletion == RowEntry::Deletion::kAfterSnapshot && request_.is_repeatable_read() &&
      policy.mode != kKeyShareLock) {
    throw SqlError(SqlState::kSerializationFailure,
                   "could not serialize access due to concurrent delete");
  }
  const bool is_written = !row->writes.empty() && row->is_writer(*target.transaction) &&
                          row->writes.back().command_id >= request_.command_id();
  const auto unchanged_state =
      is_written ? LockedRow::State::kSkipped : LockedRow::State::kUnchanged;
  // A cursor that ignores pending changes can have missed versions at or below the snapshot.
  const Timestamp seen_timestamp =
      ignores_pending_increments_ || scans_outdated_versions_ || is_provisional ? 0 : snapshot_;
  if (row->find_write_before(*target.transaction, request_.command_id()) != nullptr ||
      target.primary->get_state().get_max_timestamp() <= seen_timestamp) {
    co_return LockedRow{.state = unchanged_state};
  }

  RowVersion newest =
      co_await (is_provisional ? read_provisional_version(target, relation_id, key, *row)
                               : read_newest_version(target, relation_id, key));
  // Garbage collection can have removed a deletion, with its timestamp.
  if (newest.value && newest.commit_timestamp <= seen_timestamp)
    co_return LockedRow{.state = unchanged_state};
  const KeyChangeHistory& history = target.primary->get_key_changes();
  // As in PostgreSQL, an update that held kUpdateLock counts as a change of the key. The catalog
  // locks its rows in order to read their newest versions.
  if (policy.mode == kKeyShareLock && newest.value &&
      !history.find_change(relation_id, key, snapshot_) &&
      (request_.is_repeatable_read() || (lock_wait_count_ == prior_wait_count && !is_written &&
                                         relation_id >= kFirstUserRelationId &&
                                         history.is_complete_after(relation_id, snapshot_)))) {
    RowVersion seen = co_await environment_.store.read_row({relation_id, shard_id}, key, snapshot_);
    check_target(target);
    co_return LockedRow{.state = request_.is_repeatable_read()
                                     ? LockedRow::State::kConflictIfKeyChanged
                                     : LockedRow::State::kUpdatedIfKeyChanged,
                        .value = std::move(*newest.value),
                        .snapshot_value = std::move(seen.value).value_or("")};
  }
  if (request_.is_repeatable_read()) {
    throw SqlError(SqlState::kSerializationFailure,
                   "could not serialize access due to concurrent {}",
                   newest.value ? "update" : "delete");
  }
  LockedRow result = co_await follow_key_changes(target, relation_id, key, row, policy);
  if (result.state == LockedRow::State::kSkipped) co_return result;
  if (result.new_key) newest = co_await read_newest_version(target, relation_id, *result.new_key);
  if (!newest.value) co_return LockedRow{.state = LockedRow::State::kSkipped};
  if (result.new_key)
    row = &target.primary->get_locks().open_row(relation_id, *result.new_key)->second;
  const Increment* total =
      row->escrow ? row->escrow->find_total_before(id, request_.command_id()) : nullptr;
  result.value = total != nullptr ? row->escrow->add_to_version(*newest.value, *total)
                                  : std::move(*newest.value);
  co_return result;
}

Task<LockedRow> Execution::follow_key_changes(const Target& target, RelationId relation_id,
                                              std::string_view key, const RowEntry* row,
                                              LockPolicy policy) {
  const KeyChangeHistory& history = target.primary->get_key_changes();
  LockedRow result{.state = LockedRow::State::kUpdated};
  for (Timestamp timestamp = snapshot_; row != nullptr;) {
    if (!history.is_complete_after(relation_id, timestamp)) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not serialize access due to concurrent update")
          .with_detail(
              "The row to be locked may have been replaced, or received another primary key.")
          .with_hint("The transaction did not commit and can be retried.");
    }
    // A change is recorded before its locks are released, so none can be missing for a locked key.
    auto change = history.find_change(relation_id, key, timestamp);
    if (!change && (row->writes.empty() || !row->is_writer(*target.transaction))) co_return result;
    if (!change || !change->new_key) break;
    if (change->new_key == kRelocatedKey) {
      throw SqlError(SqlState::kSerializationFailure,
                     "row to be locked was already moved to another shard due to concurrent update")
          .with_hint("The transaction did not commit and can be retried.");
    }
    timestamp = change->commit_timestamp;
    key = result.new_key.emplace(std::move(*change->new_key));
    row = co_await acquire_row_lock(target, relation_id, key, policy);
  }
  co_return LockedRow{.state = LockedRow::State::kSkipped};
}

Task<> Execution::upgrade_row_lock(ShardId shard_id, RelationId relation_id, std::string_view key) {
  co_await acquire_row_lock(get_target(shard_id), relation_id, key, {kUpdateLock});
}

void Execution::write_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                          std::optional<std::string> value) {
  const Target& target = get_target(shard_id);
  check_target(target);
  RowEntry& row = target.primary->get_locks().open_row(relation_id, key)->second;
  TESSERA_CHECK(row.is_writer(*target.transaction), "write to a row that is not locked");
  if (!value) target.transaction->key_changes.record_deletion(relation_id, key);
  buffer_write(target, row, {relation_id, key}, std::move(value));
}

Task<bool> Execution::move_row(ShardId shard_id, RelationId relation_id, std::string_view old_key,
                               std::string_view new_key, std::string value) {
  if (!co_await insert_row(shard_id, relation_id, new_key, std::move(value))) co_return false;
  get_target(shard_id).transaction->key_changes.record_move(relation_id, old_key, new_key);
  write_row(shard_id, relation_id, old_key, std::nullopt);
  co_return true;
}

void Execution::delete_relocated_row(ShardId shard_id, RelationId relation_id,
                                     std::string_view key) {
  get_target(shard_id).transaction->key_changes.record_move(relation_id, key, kRelocatedKey);
  write_row(shard_id, relation_id, key, std::nullopt);
}

Task<bool> Execution::insert_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                                 std::string value) {
  const Target& target = get_target(shard_id);
  RowEntry& row = *co_await acquire_row_lock(target, relation_id, key, {kNoKeyUpdateLock});
  if (row.writes.empty()) {
    const RowVersion newest = co_await read_newest_version(target, relation_id, key);
    if (newest.value) co_return false;
    if (newest.commit_timestamp != 0)
      co_await classify_deletion(target, relation_id, key, newest.commit_timestamp, row);
  }
  // A pipelined request of the same transaction can have written the row during the read.
  if (!row.writes.empty() && row.writes.back().value) co_return false;
  buffer_write(target, row, {relation_id, key}, std::move(value));
  co_return true;
}

Task<> Execution::classify_deletion(const Target& target, RelationId relation_id,
                                    std::string_view key, Timestamp deletion_timestamp,
                                    RowEntry& row) {
  if (deletion_timestamp <= environment_.store.get_garbage_collection_horizon()) co_return;
  row.prior_deletion = RowEntry::Deletion::kRecent;
  if (!request_.is_repeatable_read() || deletion_timestamp <= snapshot_) co_return;
  const RowVersion seen = co_await environment_.store.read_row(
      {relation_id, target.primary->get_shard_id()}, key, snapshot_);
  check_target(target);
  if (!seen.value) co_return;
  row.prior_deletion = RowEntry::Deletion::kAfterSnapshot;
  target.transaction->has_reused_keys = true;
}

bool Execution::has_reused_keys(ShardId shard_id) {
  const Target& target = get_target(shard_id);
  return target.transaction && target.transaction->has_reused_keys;
}

void Execution::buffer_write(const Target& target, RowEntry& row, RowIdView row_id,
                             std::optional<std::string> value) {
  const auto& [relation_id, key] = row_id;
  const size_t row_size = key.size() + (value ? value->size() : 0);
  if (row_size > kMaxRowSize) {
    throw SqlError(SqlState::kProgramLimitExceeded, "row is too big: size {}, maximum size {}",
                   row_size, kMaxRowSize);
  }
  count_written_bytes(target, row_size);
  // Nobody follows index entries.
  if (value && relation_id == request_.relation_id() &&
      (row.writes.empty() ? row.prior_deletion != RowEntry::Deletion::kNone
                          : !row.writes.back().value)) {
    target.transaction->key_changes.record_reinsertion(relation_id, key);
  }
  if (row.writes.empty() || row.writes.back().command_id != request_.command_id()) {
    row.writes.push_back({.command_id = request_.command_id()});
    if (const auto& log = target.transaction->undo_log) log->changed_rows.push_back(&row);
  }
  row.writes.back().value = std::move(value);
}

void Execution::count_written_bytes(const Target& target, size_t byte_count) {
  ShardTransaction& transaction = *target.transaction;
  transaction.written_byte_count += byte_count;
  if (transaction.written_byte_count > kMaxShardWriteSize) {
    throw SqlError(SqlState::kProgramLimitExceeded,
                   "transaction writes more than {} bytes to shard {}", kMaxShardWriteSize,
                   target.primary->get_shard_id())
        .with_hint("Distribute the table before loading it, or use several transactions.");
  }
  transaction.charge_memory(environment_.store.get_transaction_memory());
  transaction.has_writes = true;
}

std::string Execution::generate_row_key(ShardId shard_id) {
  ShardTransaction& transaction = *get_target(shard_id).transaction;
  std::string key(2 * sizeof(uint64_t), '\0');
  auto* bytes = reinterpret_cast<unsigned char*>(key.data());
  boost::endian::store_big_u64(bytes, transaction.id);
  boost::endian::store_big_u64(bytes + sizeof(uint64_t), transaction.generated_key_count++);
  return key;
}

}  // namespace tessera
