#pragma once

#include <memory>

#include "simulation/cluster/message_tap.h"
#include "simulation/cluster/simulated_cluster.h"

namespace tessera {

// Sends copies of requests again, seconds later, on connections of its own.
//
// The transport never does that: a frame is written to one connection, once. Receivers tolerate it
// nevertheless, except for an ExecuteRequest that takes locks, which would run a second time.
class MessageReplayer {
 public:
  MessageReplayer(SimulatedCluster& cluster, MessageTap& tap);

  // The probability that a request is copied.
  void set_probability(double probability) { probability_ = probability; }

 private:
  template <typename Request>
  void schedule_replay(const TappedFrame& frame);

  Simulator& simulator_;
  SimulatedProcess& process_;
  RpcServer& rpc_server_;
  double probability_ = 0;
};

}  // namespace tessera
