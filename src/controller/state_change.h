#pragma once

#include "controller/cluster_state.h"
#include "controller/node_monitor.h"
#include "transaction/shard_loads.h"

namespace tessera {

// The successor of a durable state while it is being planned, and the inputs of the plan.
struct StateChange {
  StateChange(const ClusterState& previous_state, const NodeMonitor& node_monitor,
              const ShardLoadSamples& shard_loads, uint64_t current_wall_time,
              bool is_lease_exclusive)
      : previous(previous_state),
        next(previous_state),
        monitor(node_monitor),
        loads(shard_loads),
        wall_time(current_wall_time),
        has_exclusive_lease(is_lease_exclusive) {
    next.term_token = monitor.get_term_reports().get_term_token();
    set_version(previous.version + 1);
  }

  void set_version(uint64_t version) {
    next.version = version;
    record_map(next.history, next.term_token, version);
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
  // See LeaderElection::has_exclusive_lease.
  const bool has_exclusive_lease;
  // Those of this controller.
  VersionRange supported_versions;
  bool is_changed = false;
  // `previous` has lost writes.
  bool is_recovery = false;
};

}  // namespace tessera
