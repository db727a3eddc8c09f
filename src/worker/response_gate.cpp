#include "worker/response_gate.h"

#include <algorithm>

namespace tessera {
namespace {

// The other errors say nothing about rows, and must not be delayed.
bool depends_on_rows(const SqlError& error) {
  return error.sqlstate != SqlState::kShardDraining && error.sqlstate != SqlState::kNotPrimary &&
         error.sqlstate != SqlState::kLockNotAvailable &&
         error.sqlstate != SqlState::kQueryCanceled;
}

}  // namespace

bool ResponseGate::is_snapshot_read() const {
  return context_.request.has_run_program() && !context_.request.has_locking() &&
         context_.get_snapshot() != 0;
}

Timestamp ResponseGate::compute_revealed_timestamp(Timestamp limit) const {
  const ShardEnvironment& environment = context_.environment;
  Timestamp timestamp = 0;
  if (context_.has_deferred_targets()) {
    timestamp =
        context_.have_shards_changed() ? limit : std::min(limit, environment.max_shard_timestamp);
    timestamp = std::max(timestamp, environment.max_start_timestamp);
  }
  for (const RequestTarget& target : context_.get_targets()) {
    timestamp = std::max(timestamp, target.primary->get_revealed_timestamp(limit));
    if (target.transaction && !is_snapshot_read())
      timestamp = std::max(timestamp, target.transaction->dependencies.get_revealed_timestamp());
  }
  return timestamp;
}

Timestamp ResponseGate::compute_ceiling() const {
  Timestamp ceiling = kMaxTimestamp;
  for (const RequestTarget& target : context_.get_targets())
    ceiling = std::min(ceiling, target.primary->get_ceiling());
  return ceiling;
}

Task<> ResponseGate::prepare_batch(proto::ExecuteResponse& response) {
  ProvisionalReader& provisional = execution_.get_provisional_reader();
  if (provisional.has_provisional_reads()) co_await provisional.prepare_response(response);
  const Timestamp snapshot = context_.get_snapshot();
  const Timestamp lease_timestamp =
      is_snapshot_read() ? snapshot : std::max(snapshot, context_.request.min_timestamp());
  if (!context_.has_leases(lease_timestamp)) co_await context_.wait_for_leases(lease_timestamp);
  // DDL continues only once every shard has its revocation, so one shard is enough.
  context_.get_targets().front().primary->check_lock_tokens(context_.request.lock_tokens());

  response.set_requests_receipts(provisional.requests_receipts());
  response.set_accepts_receipts(provisional.accepts_receipts());
  response.set_holds_hot_lock(execution_.get_locker().has_hot_lock());
  response.set_is_speculative(execution_.get_increment_writer().has_speculated());
  execution_.get_validator().report_reads(response);
  response.set_has_written(context_.has_written());
  response.set_snapshot(snapshot);
  response.set_timestamp(context_.environment.clock.generate_timestamp());
  response.set_revealed_timestamp(
      compute_revealed_timestamp(is_snapshot_read() ? snapshot : response.timestamp()));
  if (!is_snapshot_read()) response.set_ceiling(compute_ceiling());
}

Task<> ResponseGate::prepare_error(SqlError& error) {
  try {
    // An error can depend on any provisional value.
    if (execution_.get_provisional_reader().has_provisional_reads())
      co_await execution_.confirm_provisional_versions();
  } catch (SqlError& replacement) {
    error = std::move(replacement);
  }
  if (!depends_on_rows(error)) co_return;
  const Timestamp timestamp = is_snapshot_read() ? context_.get_snapshot()
                                                 : context_.environment.clock.generate_timestamp();
  try {
    co_await context_.wait_for_leases(timestamp);
    error.read_timestamp = timestamp;
  } catch (SqlError& replacement) {
    error = std::move(replacement);
  }
}

}  // namespace tessera
