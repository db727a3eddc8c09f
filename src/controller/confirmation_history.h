#pragma once

#include <optional>
#include <span>
#include <vector>

#include "controller/node_monitor.h"

namespace tessera {

// Carries the confirmations of shards (TermReports) into a later term, of any controller.
//
// Nodes learn maps only from controllers. So a shard that was confirmed at some time still is if
// every controller has run since then, and the leader's state succeeds all that they have
// published. This holds after an outage of the metadata store, but not after a restore.
class ConfirmationHistory {
 public:
  ConfirmationHistory(RpcNode& rpc_node, const ClusterState& state, NodeMonitor& monitor);

  // A write of the leader has succeeded, so no other leader had written at its `start_time`.
  void record_write(TimePoint start_time);
  // Invalidates the earlier confirmations of all controllers.
  void record_lost_writes();

 private:
  [[nodiscard]] proto::ConfirmationResponse build_response() const;
  Task<> run_queries();
  // Asks every controller that a worker lists.
  Task<> query_controllers();
  void inherit_confirmations(std::span<const proto::ConfirmationResponse> responses,
                             Duration query_duration);

  RpcNode& rpc_node_;
  EventLoop& loop_;
  const ClusterState& state_;
  NodeMonitor& monitor_;
  TimePoint start_time_;
  TimePoint last_write_time_ = TimePoint::min();
  // Indexed by ShardId.
  std::vector<std::optional<TimePoint>> confirmation_times_;
};

}  // namespace tessera
