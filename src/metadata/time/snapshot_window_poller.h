#pragma once

#include <deque>

#include "metadata/time/snapshot_clock.h"
#include "metadata/time/time_sampler.h"

namespace tessera {

// Supplies the SnapshotClocks of a coordinator with windows, for as long as they ask for them.
class SnapshotWindowPoller {
 public:
  // The last two arguments are those of TimeSampler.
  SnapshotWindowPoller(Runtime& runtime, RpcNode& monitor_node, ClusterView& cluster_view);

  SnapshotClock& get_clock(size_t loop_index) { return clocks_[loop_index]; }

 private:
  // These two run on the monitor loop.
  void extend_polling();
  Task<> poll_server();

  Runtime& runtime_;
  EventLoop& monitor_loop_;
  TimeSampler sampler_;
  std::deque<SnapshotClock> clocks_;
  TimePoint polling_deadline_;
  bool is_polling_ = false;
};

}  // namespace tessera
