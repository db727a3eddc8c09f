#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "controller/cluster_state.h"
#include "metadata/time/leading_clock.h"

namespace tessera {

// Finds the leading clock (metadata/time/leading_clock.h) from the heartbeats of the workers.
class LeadingClockTracker {
 public:
  void record_heartbeat(const proto::NodeHeartbeatRequest& heartbeat, TimePoint now) {
    NodeClock& clock = clocks_[heartbeat.node().id()];
    clock.filter.record_sample(heartbeat.wall_time(), now);
    clock.report_time = now;
    if (!heartbeat.is_starting()) clock.has_change_consumers = heartbeat.has_horizon_limit();
  }

  // A primary that is cut off cannot follow a step of the leading clock, so an estimate is
  // published only after all primaries have reported again. Until its first one, this controller
  // publishes nothing, and the workers keep what they have learned from an earlier leader.
  void update_offset(const ClusterState& state, TimePoint now) {
    has_change_consumers_ = std::ranges::any_of(state.shards, [this](const auto& shard) {
      const auto clock = clocks_.find(shard.primary());
      return clock != clocks_.end() && clock->second.has_change_consumers;
    });
    Duration maximum = Duration::min();
    for (const proto::ClusterShardRecord& shard : state.shards) {
      const auto clock = clocks_.find(shard.primary());
      if (clock == clocks_.end() || clock->second.report_time <= estimate_time_) return;
      maximum = std::max(maximum, clock->second.filter.get_offset());
    }
    for (const auto& [id, node] : state.nodes) {
      if (node.is_alive() && get_node_role(node) == NodeRole::kWorker && clocks_.contains(id))
        maximum = std::max(maximum, clocks_.at(id).filter.get_offset());
    }
    offset_ = std::exchange(estimated_offset_, maximum);
    estimate_time_ = now;
  }

  // A worker that is starting or has no replica knows of no slot, but its clock reaches the others.
  [[nodiscard]] bool has_change_consumers() const { return has_change_consumers_; }
  // Returns 0 if it is unknown.
  [[nodiscard]] Timestamp get_leading_time(TimePoint now) const {
    return apply_clock_offset(offset_, now);
  }

 private:
  struct NodeClock {
    ClockOffsetFilter filter;
    TimePoint report_time;
    bool has_change_consumers = false;
  };

  std::map<NodeId, NodeClock> clocks_;
  Duration estimated_offset_ = Duration::min();
  TimePoint estimate_time_ = TimePoint::min();
  bool has_change_consumers_ = false;
  Duration offset_ = Duration::min();
};

}  // namespace tessera
