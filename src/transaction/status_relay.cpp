#include "transaction/status_relay.h"

namespace tessera {
namespace {

template <typename Response, typename Request>
void forward_request(RpcNode& rpc_node, RpcPeer& primary, const Request& request,
                     RpcCaller caller) {
  primary.start_call<Response>(request, kNoTimeout,
                               [&rpc_node, caller](const RpcResult<Response>& result) {
                                 if (result.status == RpcStatus::kOk) {
                                   rpc_node.send_response(caller, result.response);
                                 } else {
                                   rpc_node.send_error(caller, *result.error);
                                 }
                               });
}

}  // namespace

void register_status_relay(RpcNode& rpc_node, ClusterView& cluster_view) {
  rpc_node.register_handler<proto::StatusRelayRequest>(
      [&rpc_node, &cluster_view](const proto::StatusRelayRequest& request, RpcCaller caller) {
        if (!cluster_view.has_map() || request.shard_id() >= cluster_view.get_shard_count()) {
          rpc_node.send_error(caller,
                              SqlError(SqlState::kNotPrimary, "the primary of shard {} is unknown",
                                       request.shard_id()));
          return;
        }
        RpcPeer& primary = cluster_view.get_primary_peer(request.shard_id());
        if (request.has_resolve()) {
          forward_request<proto::ResolveResponse>(rpc_node, primary, request.resolve(), caller);
        } else {
          forward_request<proto::TransactionStatus>(rpc_node, primary, request.commit_vote(),
                                                    caller);
        }
      });
}

proto::StatusRelayRequest make_relay_request(ShardId shard_id,
                                             const proto::ResolveRequest& request) {
  proto::StatusRelayRequest relay_request;
  relay_request.set_shard_id(shard_id);
  *relay_request.mutable_resolve() = request;
  return relay_request;
}

proto::StatusRelayRequest make_relay_request(ShardId shard_id,
                                             const proto::CommitVoteRequest& request) {
  proto::StatusRelayRequest relay_request;
  relay_request.set_shard_id(shard_id);
  *relay_request.mutable_commit_vote() = request;
  return relay_request;
}

RpcPeer* find_relay_peer(RpcNode& rpc_node, const ClusterView& cluster_view, ShardId shard_id,
                         size_t relay_index) {
  const ClusterMap& map = cluster_view.get_map();
  const auto primary = map.nodes.find(map.shards[shard_id].primary);
  if (primary == map.nodes.end() || !primary->second.is_alive) return nullptr;
  std::vector<const NodeInfo*> relays;
  for (const auto& [node_id, node] : map.nodes) {
    if (node.is_alive && node_id != primary->first && node_id != cluster_view.get_local_node_id() &&
        (node.role == NodeRole::kWorker || node.role == NodeRole::kCoordinator))
      relays.push_back(&node);
  }
  if (relays.empty()) return nullptr;
  return &rpc_node.get_peer(relays[relay_index % relays.size()]->rpc_address, /*loop_index=*/0);
}

}  // namespace tessera
