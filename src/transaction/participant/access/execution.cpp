#include "transaction/participant/access/execution.h"
#include "transaction/participant/access/row_lockers.h"

namespace tessera {
namespace {

// A read of several shards waits only for the writers of its own key ranges, and starts again if
// one of those shards moves. After this long, it waits for all writers of its relations instead.
constexpr Duration kMaxUnstableDuration = 20ms;

}  // namespace

Task<> Execution::open_relation() {
  const RelationId relation_id = context_.request.relation_id();
  // A stale plan has a stale token too, and its statement can still run again.
  const auto check_lock_tokens = [this] {
    context_.get_targets().front().primary->check_lock_tokens(context_.request.lock_tokens(),
                                                              SqlState::kStalePlan);
  };
  check_lock_tokens();
  while (context_.request.has_locking() && context_.environment.store.is_overloaded() &&
         !context_.is_canceled()) {
    co_await context_.environment.loop.sleep_for(kOverloadPollInterval);
    context_.check_target(context_.get_targets().front());
    context_.check_draining(context_.get_targets().front());
  }
  // A given snapshot can be too old to wait for them, and would still see the transaction's writes.
  if (context_.get_snapshot() != 0) co_await provisional_.confirm_provisional_versions();
  for (const RequestTarget& target : context_.get_targets()) {
    if (target.is_stable) continue;
    context_.check_target(target);
    if (!context_.request.predecessor_ids().empty())
      co_await provisional_.wait_for_preparations(target);
    if (context_.request.has_locking()) {
      if (target.transaction->requests.accepted_count == 1 &&
          target.primary->get_write_delay() > Duration::zero()) {
        co_await delay_writer(target);
      }
      co_await locker_.lock_relation(target);
    }
    if (relations_.has_version_conflict(target)) co_await relations_.wait_for_versions(target);
    if (context_.request.has_wait_for_writers())
      co_await relations_.wait_for_writers(target, locker_);
  }
  // This follows all waits, because a repeated request would not find the version that it expects.
  if (context_.request.open_relation().has_new_version()) {
    context_.forbid_interruption();
    for (const RequestTarget& target : context_.get_targets()) {
      context_.check_target(target);
      LockSet& locks = target.transaction->locks;
      LockSet::RelationLock* held = locks.find_relation_lock(relation_id);
      if (const auto& log = target.transaction->undo_log) {
        log->version_changes.push_back(
            {static_cast<size_t>(held - locks.relations.data()), held->new_version});
      }
      held->new_version = context_.request.open_relation().new_version();
      target.transaction->writes.record_write(0);
    }
  }
  if (context_.request.has_locking() && !context_.request.lock_tokens().empty()) {
    // The holder of the relation's lock can have revoked a token.
    context_.check_target(context_.get_targets().front());
    check_lock_tokens();
  }
  if (!context_.request.has_locking() && get_shards().size() > 1 && context_.get_snapshot() != 0)
    stabilization_time_ = get_time() + kMaxUnstableDuration;
}

Task<> Execution::yield_if_needed() {
  if (stabilization_time_ == TimePoint::max() || get_time() < stabilization_time_)
    return context_.yield_if_needed();
  stabilization_time_ = TimePoint::max();
  return reader_.stabilize_targets();
}

Task<> Execution::delay_writer(const RequestTarget& target) {
  const Duration delay = target.primary->reserve_write_slot();
  if (delay == Duration::zero() || target.primary->is_draining()) co_return;
  co_await context_.wait_on_queue(target.primary->get_drain_queue(),
                                  context_.environment.loop.get_time() + delay);
  context_.check_target(target);
  context_.check_draining(target);
  target.transaction->start_time = context_.environment.loop.get_time();
}

Task<> Execution::upgrade_row_lock(ShardId shard_id, RelationId relation_id, std::string_view key) {
  const RequestTarget& target = context_.get_target(shard_id);
  RowEntry* row = co_await locker_.acquire_row_lock(target, relation_id, key, {kUpdateLock});
  record_lock_request(context_, target, *row, kUpdateLock);
}

Task<std::string> Execution::find_tail_start(ShardId shard_id, RelationId relation_id,
                                             const KeyRange& range, size_t key_count) {
  // The cursor that reads the rows checks the target.
  return context_.environment.store.find_tail_start({relation_id, shard_id}, range, key_count);
}

// Locker::acquire_row_lock does not skip internal and speculative locks.
Task<RowProbe> Execution::probe_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                                    RowLockMode mode) {
  const RequestTarget& target = context_.get_target(shard_id);
  ShardParticipant& primary = *target.primary;
  if (primary.is_stopped() || !primary.get_spills().is_empty()) co_return kUnknownRowProbe;
  const RowTable& rows = primary.get_locks().get_rows();
  if (const auto row = rows.find(RowIdView(relation_id, key)); row != rows.end()) {
    const auto& holders = row->second.lock.get_holders();
    if (holders.size() != 1) co_return kUnknownRowProbe;
    const ShardTransaction& holder = *holders.front().transaction;
    // The snapshot has each commit that a client knew of when the statement started.
    const bool was_running =
        holder.commit.is_active() || holder.commit.get_timestamp() > context_.get_snapshot();
    const bool is_locked = (holders.front().modes & get_conflicting_modes(mode)) != 0 &&
                           holder.id != context_.request.transaction_id() && was_running &&
                           !holder.locks.is_internal && !holder.requests.has_speculative_locks;
    co_return is_locked ? kLockedRowProbe : kUnknownRowProbe;
  }
  const RowVersion newest = co_await context_.read_newest_version(target, relation_id, key);
  if (newest.commit_timestamp > context_.get_snapshot()) co_return kChangedRowProbe;
  co_return newest.value ? static_cast<RowProbe>(newest.commit_timestamp) : kUnknownRowProbe;
}

bool Execution::has_reused_keys(ShardId shard_id) {
  const RequestTarget& target = context_.get_target(shard_id);
  return target.transaction && target.transaction->writes.has_reused_keys();
}

}  // namespace tessera
