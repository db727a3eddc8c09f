#include "transaction/participant/access/request_context.h"

#include <algorithm>

#include "common/check.h"
#include "common/speculative_lock_error.h"
#include "transaction/participant/primary_table.h"

namespace tessera {
namespace {

// The outcome of an acknowledged commit can still be on its way, so lock_timeout and NOWAIT end a
// wait for an outcome only after this long.
constexpr Duration kMinCommitWaitTimeout = 200ms;

// A prepared transaction is part of the shard's saved state, which is one protobuf message.
constexpr size_t kMaxShardWriteSize = size_t{1536} << 20;

}  // namespace

RequestContext::RequestContext(ShardEnvironment& shard_environment,
                               const proto::ExecuteRequest& execute_request, AdmittedShards shards)
    : environment(shard_environment),
      request(execute_request),
      targets_(std::move(shards.targets)),
      primary_table_(std::move(shards.table)),
      shard_generation_(environment.shard_generation),
      snapshot_(request.snapshot()),
      commit_wait_timeout_(request.has_locking() ? request.locking().lock_timeout_nanoseconds()
                                                 : request.read_timeout_nanoseconds()),
      time_slice_(environment.loop,
                  request.is_long() ? TimeSlice::Mode::kLong : TimeSlice::Mode::kNormal) {
  environment.clock.observe_timestamp(std::max(request.min_timestamp(), snapshot_));
  if (request.transaction_id() == 0) return;
  for (const RequestTarget& target : targets_) {
    if (target.transaction) target.transaction->requests.contexts.push_back(this);
  }
}

RequestContext::~RequestContext() {
  if (request.transaction_id() == 0) return;
  for (const RequestTarget& target : targets_) {
    if (!target.transaction) continue;
    auto& contexts = target.transaction->requests.contexts;
    contexts.erase(std::ranges::find(contexts, this));
  }
}

RequestTarget& RequestContext::get_target(ShardId shard_id) {
  const std::span<const ShardId> shard_ids = get_shard_ids();
  const auto shard_index =
      static_cast<uint32_t>(find_shard_index(shard_ids, shard_id).value_or(shard_ids.size()));
  TESSERA_CHECK(shard_index < shard_ids.size(), "shard {} is not in the request", shard_id);
  if (!has_deferred_targets()) return targets_[shard_index];
  if (target_numbers_.empty()) {
    target_numbers_.resize(shard_ids.size());
    for (uint32_t index = 0; index < targets_.size(); ++index)
      target_numbers_[targets_[index].shard_index] = index + 1;
  }
  uint32_t& number = target_numbers_[shard_index];
  if (number == 0) {
    // The pointer owns nothing, because `primary_table_` outlives it. An atomic reference count
    // would keep the cache misses of consecutive calls from overlapping.
    targets_.push_back(
        {.primary = {std::shared_ptr<void>(), primary_table_->find_entry(shard_id)->primary.get()},
         .shard_index = shard_index,
         .is_stable = true,
         .has_only_stored_rows = true,
         .is_load_counted = false});
    number = targets_.size();
  }
  return targets_[number - 1];
}

void RequestContext::cancel_execution() {
  is_canceled_ = true;
  if (current_queue_ != nullptr) current_queue_->notify_all();
}

bool RequestContext::can_refuse() const {
  if (!allows_interruption_ || !request.has_locking() || request.has_roll_back()) return false;
  for (int index = 0; index < std::ssize(targets_); ++index) {
    const TransactionRequests& requests = targets_[index].transaction->requests;
    if (requests.running_count != 1 ||
        requests.accepted_count != get_prior_request_count(request, index) + 1) {
      return false;
    }
  }
  return true;
}

void RequestContext::interrupt_wait() {
  is_interrupted_ = true;
  current_queue_->notify_all();
}

Task<> RequestContext::wait_on_queue(WaitQueue& queue, TimePoint deadline) {
  current_queue_ = &queue;
  co_await queue.wait_for_notification(environment.loop, deadline);
  current_queue_ = nullptr;
  time_slice_.resume_slice();
}

void RequestContext::check_target(const RequestTarget& target) const {
  if (is_canceled_) throw SqlError(SqlState::kQueryCanceled, "canceling statement");
  if (target.transaction) {
    if (target.transaction->requests.failure) throw SqlError(*target.transaction->requests.failure);
    if (target.primary->is_stopped() || !target.transaction->commit.is_active()) {
      throw make_unavailable_error(target.primary->get_shard_id());
    }
    if (target.transaction->dependencies.has_aborted_predecessor()) {
      throw make_predecessor_error(target.primary->get_shard_id());
    }
    if (is_interrupted_ && can_refuse()) throw make_draining_error(target.primary->get_shard_id());
  } else if (target.primary->is_stopped() && !target.is_stable) {
    throw SqlError(SqlState::kNotPrimary, "shard {} lost its primary",
                   target.primary->get_shard_id());
  }
}

void RequestContext::check_draining(const RequestTarget& target) const {
  if (target.primary->is_draining() && !has_sent_batch_ && targets_.size() == 1 &&
      target.transaction->can_restart()) {
    target.primary->record_redirection(target.transaction->id);
    throw make_draining_error(target.primary->get_shard_id());
  }
}

Task<> RequestContext::yield_if_needed() {
  co_await time_slice_.yield_if_expired();
  check_target(targets_.front());
}

Task<> RequestContext::wait_for_lease(const RequestTarget& target, Timestamp timestamp) {
  try {
    co_await target.primary->wait_for_lease(timestamp);
  } catch (SqlError& error) {
    if (!target.transaction) error.sqlstate = SqlState::kNotPrimary;
    throw;
  }
}

bool RequestContext::has_leases(Timestamp timestamp) const {
  // Each primary without a lease requests one.
  bool has_all_leases = true;
  for (const RequestTarget& target : targets_)
    has_all_leases &= target.is_stable || target.primary->has_lease(timestamp);
  return has_all_leases;
}

Task<> RequestContext::wait_for_leases(Timestamp timestamp) {
  for (const RequestTarget& target : targets_) {
    if (!target.is_stable) co_await wait_for_lease(target, timestamp);
  }
}

Task<> RequestContext::wait_for_transaction(const RequestTarget& target, ShardTransaction& other,
                                            TimePoint deadline) {
  // An abort can arrive without a CancelRequest, which is lost with the request's connection.
  if (target.transaction) target.transaction->requests.awaited_queues.push_back(&other.progress);
  other.is_awaited = true;
  co_await wait_on_queue(other.progress, deadline);
  if (target.transaction) {
    auto& queues = target.transaction->requests.awaited_queues;
    queues.erase(std::ranges::find(queues, &other.progress));
  }
  check_target(target);
}

Task<> RequestContext::wait_until_ended(const RequestTarget& target,
                                        std::vector<ShardTransactionPointer> transactions) {
  const Duration timeout = commit_wait_timeout_;
  const TimePoint deadline =
      timeout == Duration::zero()
          ? TimePoint::max()
          : environment.loop.get_time() + std::max(timeout, kMinCommitWaitTimeout);
  const TimePoint speculative_lock_deadline = environment.loop.get_time() + kMaxSpeculativeLockWait;
  for (const ShardTransactionPointer& transaction : transactions) {
    while (!transaction->commit.has_ended()) {
      // The client of a large transaction can know its outcome long before that is applied.
      if (transaction->commit.get_phase() == CommitPhase::kApplying ||
          transaction->resolution.is_outcome_queued) {
        co_await wait_for_transaction(target, *transaction, TimePoint::max());
        continue;
      }
      // 55P03 would reveal the speculation, as in Locker::acquire_row_lock.
      if (is_nowait_ && transaction->requests.has_speculative_locks) {
        if (environment.loop.get_time() >= speculative_lock_deadline)
          throw make_speculative_lock_error();
        co_await wait_for_transaction(target, *transaction, speculative_lock_deadline);
        continue;
      }
      if (environment.loop.get_time() >= deadline) {
        throw SqlError(SqlState::kLockNotAvailable,
                       "could not obtain lock: transaction {} has not ended on shard {}",
                       transaction->id, target.primary->get_shard_id());
      }
      co_await wait_for_transaction(target, *transaction, deadline);
    }
  }
  check_target(target);
}

Task<RowVersion> RequestContext::read_version(const RequestTarget& target, RelationId relation_id,
                                              std::string_view key, Timestamp timestamp) {
  RowVersion version = co_await environment.store.read_row(
      {relation_id, target.primary->get_shard_id()}, key, timestamp);
  check_target(target);
  co_return version;
}

void RequestContext::check_disk_space(const RequestTarget& target, RelationId relation_id,
                                      DiskWriteKind kind) {
  // DROP and TRUNCATE write to the catalog.
  if (relation_id < kFirstUserRelationId || target.primary->has_disk_space(kind)) return;
  throw SqlError(SqlState::kDiskFull, "could not write to shard {}: no space left on device",
                 target.primary->get_shard_id())
      .with_detail("The free disk space of its workers is below their reserve.")
      .with_hint(
          kind == DiskWriteKind::kValue
              ? "Free space with DELETE, TRUNCATE or DROP TABLE, or add disk space or workers."
              : "Delete fewer rows per transaction, or use TRUNCATE or DROP TABLE.");
}

void RequestContext::check_write_is_visible(const RowEntry& row) const {
  if (row.writes.empty() || !row.writes.back().snapshot_value || !is_repeatable_read()) return;
  throw SqlError(SqlState::kSerializationFailure,
                 "could not serialize access due to concurrent update");
}

void RequestContext::count_written_bytes(const RequestTarget& target, size_t byte_count) {
  ShardTransaction& transaction = *target.transaction;
  has_written_ = true;
  transaction.writes.record_write(byte_count);
  if (transaction.writes.get_byte_count() > kMaxShardWriteSize) {
    throw SqlError(SqlState::kProgramLimitExceeded,
                   "transaction writes more than {} bytes to shard {}", kMaxShardWriteSize,
                   target.primary->get_shard_id())
        .with_hint("Distribute the table before loading it, or use several transactions.");
  }
  transaction.charge_memory(environment.store.get_transaction_memory());
}

}  // namespace tessera
