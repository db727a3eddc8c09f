#pragma once

#include <functional>
#include <map>
#include <vector>

#include "controller/state_change.h"

namespace tessera {

// Plans moves off a worker that stays much hotter or fuller than the others. The rules are in
// docs/operations/shards.md.
class AutomaticBalancer {
 public:
  // `state` and `monitor` are the controller's current ones.
  AutomaticBalancer(RpcNode& rpc_node, const ClusterState& state, const NodeMonitor& monitor,
                    std::function<bool()> is_leader);

  // Adds the moves that have been planned since the last call to `change`.
  void enqueue_moves(StateChange& change);

 private:
  // A worker, and the reason for moving shards off it.
  using Overload = std::pair<NodeId, proto::ShardMove::Reason>;

  Task<> run_samples();
  [[nodiscard]] bool can_plan_moves() const;
  // Uses only heartbeats, so that a balanced cluster causes no requests.
  [[nodiscard]] std::vector<Overload> list_possible_overloads() const;
  // Returns the sample counts of the overloads that `loads` confirms.
  std::map<Overload, int> evaluate_overloads(const ShardLoadSamples& loads);

  RpcNode& rpc_node_;
  const ClusterState& state_;
  const NodeMonitor& monitor_;
  std::function<bool()> is_leader_;
  // The number of consecutive samples with each overload.
  std::map<Overload, int> sample_counts_;
  std::vector<proto::ShardMove> planned_moves_;
};

}  // namespace tessera
