#include "controller/horizon_tracker.h"

#include <algorithm>

namespace tessera {
namespace {

constexpr Duration kSnapshotReportLifetime = 10s;
// A coordinator can take a snapshot just after a report that is used for kSnapshotReportLifetime.
constexpr Duration kHorizonDelay = kSnapshotReportLifetime + 2s;
// A snapshot is in a node's report at most this long after it has been taken, unless the connection
// that carries it has timed out.
constexpr Duration kSnapshotTransitTime = 3s;
constexpr Duration kMinRoundInterval = 500ms;

// A read that is blocked on a hung disk keeps its snapshot after its shard has failed over.
bool has_only_failed_reads(const ClusterState& state, const NodeMonitor& monitor,
                           const proto::ClusterNodeRecord& node) {
  return monitor.is_suspected(node) &&
         std::ranges::count(state.shards, node.id(), &proto::ClusterShardRecord::primary) == 0;
}

// Only a current replica is sure to know of the replication slots, and to report a `horizon_limit`.
bool has_serving_primary(const ClusterState& state, const NodeMonitor& monitor) {
  return std::ranges::any_of(state.shards, [&](const proto::ClusterShardRecord& shard) {
    const auto primary = state.nodes.find(shard.primary());
    return primary != state.nodes.end() && monitor.is_serving(primary->second, shard);
  });
}

}  // namespace

void HorizonTracker::record_reports(const ClusterState& state, const NodeMonitor& monitor,
                                    QuorumClient& quorum, Duration heartbeat_interval,
                                    TimePoint now) {
  min_clock_timestamp_ = quorum.get_stable_values().timestamp;
  Sample sample{.time = now, .oldest_snapshot = min_clock_timestamp_};
  Duration max_report_age{};
  bool is_report_missing = false;
  Timestamp max_clock = 0;
  Timestamp horizon_limit = kMaxTimestamp;
  for (const auto& [id, node] : state.nodes) {
    if (node.is_removed() || monitor.get_heartbeat_age(node) >= kSnapshotReportLifetime ||
        has_only_failed_reads(state, monitor, node)) {
      continue;
    }
    const proto::NodeHeartbeatRequest* heartbeat = monitor.find_heartbeat(id);
    max_report_age = std::max(max_report_age, monitor.get_heartbeat_age(node));
    is_report_missing |= heartbeat == nullptr;
    if (heartbeat == nullptr) continue;
    sample.oldest_snapshot = std::min(sample.oldest_snapshot, heartbeat->oldest_snapshot());
    if (heartbeat->max_clock() == 0) continue;
    max_clock = std::max(max_clock, heartbeat->max_clock());
    if (heartbeat->has_horizon_limit())
      horizon_limit = std::min(horizon_limit, heartbeat->horizon_limit());
  }
  if (max_clock > min_clock_timestamp_ && now >= next_round_time_) {
    quorum.request_stability({.timestamp = max_clock + 1});
    next_round_time_ = now + kMinRoundInterval;
  }
  horizon_ = vacuum_horizon_ = 0;
  if (max_clock == 0 || min_clock_timestamp_ == 0) return;
  samples_.push_back(sample);
  while (samples_.size() > 1 && samples_[1].time <= now - kHorizonDelay) samples_.pop_front();
  if (is_report_missing || !has_serving_primary(state, monitor)) return;
  horizon_ = find_oldest_snapshot(now - kHorizonDelay);
  // The monitor's time slows in proportion to `heartbeat_interval`.
  const Duration report_delay = max_report_age * (heartbeat_interval / kHeartbeatInterval);
  vacuum_horizon_ =
      find_oldest_snapshot(now - std::min(kHorizonDelay, report_delay + kSnapshotTransitTime));
  horizon_ = std::min(horizon_, horizon_limit);
  vacuum_horizon_ = std::min(vacuum_horizon_, horizon_limit);
}

Timestamp HorizonTracker::find_oldest_snapshot(TimePoint start_time) const {
  Timestamp oldest_snapshot = kMaxTimestamp;
  for (auto sample = samples_.rbegin(); sample != samples_.rend(); ++sample) {
    oldest_snapshot = std::min(oldest_snapshot, sample->oldest_snapshot);
    if (sample->time <= start_time) return oldest_snapshot;
  }
  // A new leader extrapolates to the time before its first sample.
  const Duration unsampled_duration = samples_.front().time - start_time;
  return oldest_snapshot - std::min<Timestamp>(oldest_snapshot, unsampled_duration.count());
}

}  // namespace tessera
