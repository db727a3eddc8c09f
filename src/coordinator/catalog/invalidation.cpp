#include "coordinator/catalog/invalidation.h"

#include "coordinator/catalog/invalidation.pb.h"
#include "coordinator/session_context.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

// One event loop of one incarnation of a coordinator.
struct Recipient {
  NodeId node_id = 0;
  uint64_t incarnation = 0;
  uint32_t loop_index = 0;
};

// Returns true if `recipient` has acknowledged `request`, or no longer exists.
Task<bool> try_send_invalidation(RpcNode& rpc_node, const ClusterView& cluster_view,
                                 Recipient recipient,
                                 const proto::InvalidateTablesRequest& request) {
  const auto& nodes = cluster_view.get_map().nodes;
  const auto node = nodes.find(recipient.node_id);
  if (node == nodes.end() || node->second.incarnation != recipient.incarnation) co_return true;
  RpcPeer& peer = rpc_node.get_peer(node->second.rpc_address, recipient.loop_index);
  const auto result =
      co_await peer.call_method<proto::InvalidateTablesResponse>(request, kUncheckedEntryLifetime);
  co_return result.status == RpcStatus::kOk;
}

Task<> retry_invalidation(RpcNode& rpc_node, const ClusterView& cluster_view, Recipient recipient,
                          proto::InvalidateTablesRequest request) {
  while (!co_await try_send_invalidation(rpc_node, cluster_view, recipient, request))
    co_await rpc_node.get_loop().sleep_for(kUncheckedEntryLifetime);
}

// Returns once `recipient` has dropped the entries, or they have expired.
Task<> send_invalidation(RpcNode& rpc_node, const ClusterView& cluster_view, Recipient recipient,
                         const proto::InvalidateTablesRequest& request) {
  EventLoop& loop = rpc_node.get_loop();
  const TimePoint expiry_time = loop.get_time() + kUncheckedEntryLifetime;
  if (co_await try_send_invalidation(rpc_node, cluster_view, recipient, request)) co_return;
  // The cached absence of a schema does not expire.
  if (std::ranges::any_of(request.keys(), [](const auto& key) { return key.schema().empty(); }))
    loop.spawn_task(retry_invalidation(rpc_node, cluster_view, recipient, request));
  if (loop.get_time() < expiry_time) co_await loop.sleep_for(expiry_time - loop.get_time());
}

Task<> add_session_count(RpcPeer& peer, const proto::CountSessionsRequest& request,
                         uint64_t& total_count) {
  const auto result =
      co_await peer.call_method<proto::CountSessionsResponse>(request, kUncheckedEntryLifetime);
  total_count += result.response.session_count();
}

}  // namespace

Task<> call_coordinators(RpcNode& rpc_node, const ClusterView& cluster_view,
                         absl::FunctionRef<Task<>(RpcPeer&)> call) {
  TaskGroup calls(rpc_node.get_loop());
  for (const auto& [node_id, node] : cluster_view.get_map().nodes) {
    if (node.role != NodeRole::kCoordinator || !node.is_alive) continue;
    for (uint32_t loop_index = 0; loop_index < node.loop_count; ++loop_index) {
      calls.start_task(call(rpc_node.get_peer(node.rpc_address, loop_index)));
    }
  }
  co_await calls.wait_for_tasks();
}

void register_catalog_handlers(LoopContext& loop) {
  RpcNode& rpc_node = loop.rpc_node;
  DescriptorCache& cache = loop.descriptor_cache;
  rpc_node.register_handler<proto::CountSessionsRequest>(
      [&](const proto::CountSessionsRequest& request, RpcCaller caller) {
        proto::CountSessionsResponse response;
        for (SessionActivity* activity : loop.sessions) {
          if (activity->get_session().catalog.get_database_oid() != request.database_oid())
            continue;
          response.set_session_count(response.session_count() + 1);
          if (request.terminates() && activity->terminate_session) activity->terminate_session();
        }
        rpc_node.send_response(caller, response);
      });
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
    // A coordinator that is marked as dead can still serve its clients.
    if (node.role != NodeRole::kCoordinator) continue;
    for (uint32_t loop_index = 0; loop_index < node.loop_count; ++loop_index) {
      calls.start_task(send_invalidation(rpc_node, cluster_view,
                                         {node_id, node.incarnation, loop_index}, request));
    }
  }
  co_await calls.wait_for_tasks();
}

Task<uint64_t> count_database_sessions(RpcNode& rpc_node, const ClusterView& cluster_view,
                                       uint32_t database_oid, bool terminates) {
  proto::CountSessionsRequest request;
  request.set_terminates(terminates);
  request.set_database_oid(database_oid);
  uint64_t total_count = 0;
  co_await call_coordinators(rpc_node, cluster_view, [&](RpcPeer& peer) {
    return add_session_count(peer, request, total_count);
  });
  co_return total_count;
}

}  // namespace tessera
