#pragma once

#include <algorithm>
#include <map>

#include "controller/cluster_state.h"
#include "metadata/time/leading_clock.h"

namespace tessera {

// Finds the leading clock (metadata/time/leading_clock.h) from the heartbeats of the workers.
class LeadingClockTracker {
 public:
  void record_heartbeat(const proto::NodeHeartbeatRequest& heartbeat, TimePoint now) {
    filters_[heartbeat.node().id()].record_sample(heartbeat.wall_time(), now);
  }

  // A primary that has not reported to this controller can be cut off with a higher clock, so the
  // workers then keep what they have learned from an earlier leader.
  void update_offset(const ClusterState& state) {
    offset_ = Duration::min();
    Duration maximum = Duration::min();
    for (const proto::ClusterShardRecord& shard : state.shards) {
      const auto filter = filters_.find(shard.primary());
      if (filter == filters_.end()) return;
      maximum = std::max(maximum, filter->second.get_offset());
    }
    for (const auto& [id, node] : state.nodes) {
      if (node.is_alive() && get_node_role(node) == NodeRole::kWorker && filters_.contains(id))
        maximum = std::max(maximum, filters_.at(id).get_offset());
    }
    offset_ = maximum;
  }

  // Returns 0 if it is unknown.
  [[nodiscard]] Timestamp get_leading_time(TimePoint now) const {
    return apply_clock_offset(offset_, now);
  }

 private:
  std::map<NodeId, ClockOffsetFilter> filters_;
  Duration offset_ = Duration::min();
};

}  // namespace tessera
