#include "coordinator/catalog/invalidation.h"

#include "coordinator/catalog/invalidation.pb.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

// An unresponsive coordinator delays the acknowledgement of DDL by this much.
constexpr Duration kInvalidationTimeout = 1s;

Task<> send_invalidation(RpcPeer& peer, const proto::InvalidateTablesRequest& request) {
  co_await peer.call_method<proto::InvalidateTablesResponse>(request, kInvalidationTimeout);
}

}  // namespace

void register_invalidation_handler(RpcNode& rpc_node, DescriptorCache& cache) {
  rpc_node.register_handler<proto::InvalidateTablesRequest>(
      [&](const proto::InvalidateTablesRequest& request, RpcCaller caller) {
        for (const std::string& name : request.table_names()) cache.invalidate_name(name);
        rpc_node.send_response(caller, proto::InvalidateTablesResponse());
      });
}

Task<> broadcast_invalidation(RpcNode& rpc_node, const ClusterView& cluster_view,
                              std::vector<std::string> table_names) {
  proto::InvalidateTablesRequest request;
  for (std::string& name : table_names) request.add_table_names(std::move(name));
  TaskGroup calls(rpc_node.get_loop());
  for (const auto& [node_id, node] : cluster_view.get_map().nodes) {
    if (node.role != NodeRole::kCoordinator || !node.is_alive) continue;
    for (uint32_t loop_index = 0; loop_index < node.loop_count; ++loop_index) {
      calls.start_task(send_invalidation(rpc_node.get_peer(node.rpc_address, loop_index), request));
    }
  }
  co_await calls.wait_for_tasks();
}

}  // namespace tessera
