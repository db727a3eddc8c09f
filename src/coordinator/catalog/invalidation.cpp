#include "coordinator/catalog/invalidation.h"

#include "coordinator/catalog/invalidation.pb.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

Task<> send_invalidation(RpcPeer& peer, const proto::InvalidateTablesRequest& request) {
  co_await peer.call_method<proto::InvalidateTablesResponse>(request, kUncheckedEntryLifetime);
}

}  // namespace

void register_invalidation_handler(RpcNode& rpc_node, DescriptorCache& cache) {
  rpc_node.register_handler<proto::InvalidateTablesRequest>(
      [&](const proto::InvalidateTablesRequest& request, RpcCaller caller) {
        for (const auto& key : request.keys()) {
          cache.invalidate_key({key.database_oid(), key.schema(), key.name()});
        }
        rpc_node.send_response(caller, proto::InvalidateTablesResponse());
      });
}

Task<> broadcast_invalidation(RpcNode& rpc_node, const ClusterView& cluster_view,
                              std::vector<CatalogKey> keys) {
  proto::InvalidateTablesRequest request;
  for (CatalogKey& key : keys) {
    auto& encoded_key = *request.add_keys();
    encoded_key.set_database_oid(key.database_oid);
    encoded_key.set_schema(std::move(key.schema));
    encoded_key.set_name(std::move(key.name));
  }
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
