#pragma once

#include <functional>
#include <vector>

#include "controller/admin_operations.h"
#include "rpc/rpc_node.h"

namespace tessera {

// Answers AdminRequests. It only reads the controller's state: a request that changes it is
// queued for the next StateChange.
class AdminService {
 public:
  struct Batch {
    std::vector<PendingOperation> operations;
    // Indexed like `operations`.
    std::vector<RpcCaller> callers;
  };

  // `state` and `monitor` are the controller's current ones. `can_respond` returns true if it leads
  // and has heard from the nodes. `request_change` is called when a request has been queued.
  AdminService(RpcNode& rpc_node, const ClusterState& state, const NodeMonitor& monitor,
               std::function<bool()> can_respond, std::function<void()> request_change);

  // Returns the queued requests. The caller passes them to respond_to_batch afterwards.
  Batch take_batch() { return std::exchange(batch_, {}); }
  // Call it once the change that handled `batch` is in the state, or has failed.
  void respond_to_batch(const Batch& batch);

  // They are measured for each new request, and regularly while a worker is down or draining.
  [[nodiscard]] const ShardLoadSamples& get_loads() const { return loads_; }

 private:
  void handle_request(proto::AdminRequest request, RpcCaller caller);
  Task<> prepare_request(proto::AdminRequest request, RpcCaller caller);
  // Measures the shards whose primary is `worker_id`, or all shards if it is 0.
  Task<> refresh_loads(NodeId worker_id = 0);
  Task<> refresh_loads_for_evacuations();
  [[nodiscard]] bool must_wait(const proto::AdminRequest& request) const;
  [[nodiscard]] proto::AdminResponse describe_operation(uint64_t token) const;
  [[nodiscard]] proto::AdminResponse describe_moves(std::vector<proto::ShardMove> moves) const;
  [[nodiscard]] proto::ShardMove add_progress(proto::ShardMove move) const;

  RpcNode& rpc_node_;
  const ClusterState& state_;
  const NodeMonitor& monitor_;
  std::function<bool()> can_respond_;
  std::function<void()> request_change_;
  ShardLoadSamples loads_;
  Batch batch_;
};

}  // namespace tessera
