#pragma once

#include <absl/container/btree_set.h>

#include "metadata/cluster_client.h"
#include "sql/executor/lock_attempts.h"
#include "transaction/driver/loop_shards.h"
#include "transaction/driver/snapshot_validity.h"

namespace tessera {

// How long an operation waits for a shard that has no reachable primary.
inline constexpr Duration kUnavailableTimeout = 3s;

// The delay before a refused message of a migrating transaction is sent again.
inline constexpr Duration kMigrationPollInterval = 5ms;

template <typename Response>
bool is_refused_by_drain(const RpcResult<Response>& result) {
  return result.error && result.error->sqlstate == SqlState::kShardDraining;
}

// Returns how much of `wait_duration`, which has ended with `result`, the peer was unreachable.
template <typename Response>
Duration get_unreachable_duration(const RpcResult<Response>& result, Duration wait_duration) {
  // A longer attempt to connect includes a pause of this process.
  constexpr Duration kMaxConnectDuration = 1100ms;
  if (result.status == RpcStatus::kNotDelivered)
    return std::min(wait_duration, kMaxConnectDuration);
  if (!result.error || result.error->cause != ErrorCause::kReceiveTimeout) return Duration::zero();
  return std::min(wait_duration, kRpcReceiveTimeout);
}

// What the sessions of one coordinator event loop share.
struct DriverContext {
  EventLoop& loop;
  RpcNode& rpc_node;
  ClusterView& cluster_view;
  UniqueIdAllocator& id_allocator;
  uint64_t last_execution_id = 0;
  // The snapshots in use, which hold back garbage collection.
  absl::btree_multiset<Timestamp> snapshots;
  SnapshotValidity snapshot_validity{};
  LoopShardsCache loop_shards{};
  LockAttempts lock_attempts{loop};
};

// Paces the attempts to reach a shard's primary.
class RetryPacer {
 public:
  explicit RetryPacer(DriverContext& context) : context_(context) {}

  // Waits briefly, or until the cluster map changes. Returns false once kUnavailableTimeout has
  // passed since the first call.
  Task<bool> wait_before_retry() {
    const TimePoint now = context_.loop.get_time();
    const Duration unreachable_duration = std::exchange(unreachable_duration_, {});
    if (deadline_ == TimePoint::max()) deadline_ = now + kUnavailableTimeout - unreachable_duration;
    if (now >= deadline_) co_return false;
    // Another attempt on the same primary would end after the deadline.
    if (now + unreachable_duration > deadline_)
      co_return co_await context_.cluster_view.wait_for_change(deadline_);
    const TimePoint retry_time = now + delay_;
    // A new primary serves within a few round trips of its appointment.
    const bool has_map_changed = co_await context_.cluster_view.wait_for_change(retry_time);
    delay_ = has_map_changed ? kMinDelay : std::min(delay_ + delay_ / 8, kMaxDelay);
    // The time for which this process was paused does not count.
    deadline_ += std::max(context_.loop.get_time(), retry_time) - retry_time;
    co_return true;
  }
  // The same after a failed attempt on `shard_id`. Returns false at once if no failover can help.
  Task<bool> wait_for_shard(ShardId shard_id) {
    if (!has_live_majority(context_.cluster_view.get_map(), shard_id)) co_return false;
    co_return co_await wait_before_retry();
  }
  // The last attempt has waited this long for a worker that is still the primary. That counts
  // toward the timeout.
  void record_unreachable_primary(Duration duration) { unreachable_duration_ = duration; }
  // Call it when the shard has shown that it is available.
  void restart_timeout() { deadline_ = TimePoint::max(); }

 private:
  static constexpr Duration kMinDelay = 1ms;
  static constexpr Duration kMaxDelay = 32ms;

  DriverContext& context_;
  TimePoint deadline_ = TimePoint::max();
  Duration delay_ = kMinDelay;
  Duration unreachable_duration_{};
};

// Returns the 40001 error for a shard that could not be reached because of `cause`.
inline SqlError make_unreachable_error(ShardId shard_id, const SqlError& cause) {
  return SqlError(SqlState::kSerializationFailure, "shard {} is unavailable", shard_id)
      .with_detail(fmt::format("The last attempt failed: {}.", cause.message))
      .with_hint("The transaction did not commit and can be retried.");
}

}  // namespace tessera
