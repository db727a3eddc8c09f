#pragma once

#include <vector>

#include "metadata/cluster_view.h"
#include "rpc/rpc_node.h"

namespace tessera {

// One event loop of one incarnation of a coordinator.
struct CoordinatorLoop {
  RpcPeer* peer = nullptr;
  NodeId node_id = 0;
  uint64_t incarnation = 0;
  // A coordinator that is marked as dead can still serve its clients.
  bool is_alive = false;

  bool operator==(const CoordinatorLoop&) const = default;
};

// Whether the failure of a call proves that the process of `recipient` has exited. A timeout proves
// nothing. A refused connection alone could come from a firewall.
inline bool has_exited(const CoordinatorLoop& recipient, RpcStatus status, const SqlError& error) {
  return !recipient.is_alive && status == RpcStatus::kNotDelivered &&
         error.cause == ErrorCause::kConnectionRefused;
}

// The result includes the loop of `rpc_node`.
inline std::vector<CoordinatorLoop> list_coordinator_loops(RpcNode& rpc_node,
                                                           const ClusterView& cluster_view) {
  std::vector<CoordinatorLoop> loops;
  for (const auto& [node_id, node] : cluster_view.get_map().nodes) {
    if (node.role != NodeRole::kCoordinator) continue;
    for (uint32_t loop_index = 0; loop_index < node.loop_count; ++loop_index) {
      loops.push_back({&rpc_node.get_peer(node.rpc_address, loop_index), node_id, node.incarnation,
                       node.is_alive});
    }
  }
  return loops;
}

}  // namespace tessera
