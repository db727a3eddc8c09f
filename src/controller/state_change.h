#pragma once

#include "controller/cluster_state.h"
#include "controller/node_monitor.h"
#include "transaction/shard_loads.h"

namespace tessera {

// The successor of a durable state while it is being planned, and the inputs of the plan.
struct StateChange {
  StateChange(const ClusterState& previous_state, const NodeMonitor& node_monitor,
              const ShardLoadSamples& shard_loads, uint64_t current_wall_time)
      : previous(previous_state),
        next(previous_state),
        monitor(node_monitor),
        loads(shard_loads),
        wall_time(current_wall_time) {
    ++next.version;
  }

  // Includes the node or shard `record` in the next map delta.
  template <typename Record>
  void mark_changed(Record& record) {
    record.set_version(next.version);
    is_changed = true;
  }

  [[nodiscard]] const proto::ClusterNodeRecord& get_node(NodeId node_id) const {
    return next.nodes.at(node_id);
  }

  const ClusterState& previous;
  ClusterState next;
  const NodeMonitor& monitor;
  // The latest measurement, which can be old or empty.
  const ShardLoadSamples& loads;
  const uint64_t wall_time;
  bool is_changed = false;
};

}  // namespace tessera
