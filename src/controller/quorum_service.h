#pragma once

#include <functional>
#include <optional>

#include "controller/state_change.h"
#include "metadata/quorum/generation_planner.h"
#include "metadata/quorum/quorum_client.h"
#include "runtime/wait_queue.h"

namespace tessera {

// Returns whether the process of `member` is still that of a live node.
bool is_live_quorum_member(const ClusterState& state, const proto::QuorumProcess& member);
// Also adds the restarted members, which await the next generation, to the lagging nodes.
void write_quorum_status(const ClusterState& state, proto::ClusterStatusResponse& status);
// Returns whether the exit of `worker_id` should wait for the next generation, because it would
// leave this one without a majority.
bool is_quorum_handover_pending(const ClusterState& state, const NodeMonitor& monitor,
                                NodeId worker_id);

// Runs the GenerationPlanner on the leader, beside the planning of other changes.
class QuorumService {
 public:
  // `state` is always a durable one. `request_change` makes the controller call apply_plan soon.
  QuorumService(RpcNode& rpc_node, const ClusterState& state, std::function<bool()> is_leader,
                std::function<void()> request_change);

  // The client of the leader. Its rounds wait until the first generation is stored.
  QuorumClient& get_client() { return *client_; }
  // Call it after each change of the state.
  void handle_state_change() { state_changed_.notify_all(); }
  // Adds the planned record to `change`, if it follows the record that `change` has.
  void apply_plan(StateChange& change);

 private:
  struct Plan {
    proto::QuorumState previous;
    proto::QuorumState next;
  };

  Task<> run_planner();
  // Returns the highest clock of the shards' primaries, or nullopt unless all of them serve.
  Task<std::optional<Timestamp>> fetch_shard_ceiling();

  RpcNode& rpc_node_;
  const ClusterState& state_;
  std::function<bool()> is_leader_;
  std::function<void()> request_change_;
  std::unique_ptr<QuorumClient> client_ = create_quorum_client(rpc_node_);
  GenerationPlanner planner_;
  // The planner's input.
  ClusterMap map_;
  std::optional<Plan> plan_;
  WaitQueue state_changed_;
};

}  // namespace tessera
