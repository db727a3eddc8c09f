#pragma once

#include <cstddef>
#include <cstdint>

#include "controller/node_monitor.h"

namespace tessera {

// Keeps the heartbeat rate of an idle cluster independent of its size, by granting the nodes a
// longer interval. The NodeMonitor's time slows by the same factor, so all of its timeouts follow.
class HeartbeatPacer {
 public:
  void set_node_count(size_t node_count);
  // Ends the idleness. Returns true if the nodes must be told to resume the normal interval.
  bool record_activity();
  // For a node that an earlier leader had granted a longer interval. Others are then late too.
  void record_inherited_idleness() { has_inherited_idleness_ = true; }
  // Call it once per kMonitorTickInterval. Returns true if the NodeMonitor is due for a tick.
  bool advance_tick(bool has_initial_reports);

  [[nodiscard]] bool is_idle() const;
  // Returns the interval that the nodes may use while they are idle themselves.
  [[nodiscard]] Duration get_interval() const;

 private:
  int64_t idle_factor_ = 1;
  int64_t tick_count_ = 0;
  int64_t idle_tick_count_ = 0;
  bool has_inherited_idleness_ = false;
};

// True if no node has failed, and no shard is moving or waiting for its preferred primary.
bool is_cluster_settled(const ClusterState& state, const NodeMonitor& monitor);

}  // namespace tessera
