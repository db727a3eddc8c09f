#include "transaction/participant/commit/barrier_expiry.h"

#include <algorithm>

#include "metadata/id_block_allocator.h"
#include "transaction/id_block.pb.h"

namespace tessera {
namespace {

constexpr Duration kRequestTimeout = 1s;

}  // namespace

Task<> BarrierExpiry::expire_barriers(ShardId shard_id, Duration round_interval) {
  auto primary = shards_.find_primary(shard_id);
  if (!primary) co_return;
  const EventLoop& loop = rpc_node_.get_loop();
  if (const auto entry = aging_barriers_.find(shard_id); entry != aging_barriers_.end()) {
    auto& [ids, dead_node_ids, update_time, age] = entry->second;
    const auto& nodes = cluster_view_.get_map().nodes;
    if (std::ranges::any_of(dead_node_ids, [&](NodeId id) {
          return nodes.contains(id) && nodes.at(id).is_alive;
        })) {
      aging_barriers_.erase(entry);
      co_return;
    }
    age += std::min(loop.get_time() - update_time, round_interval);
    update_time = loop.get_time();
    if (age < retention_) co_return;
    primary->expire_barriers(ids);
    aging_barriers_.erase(entry);
    co_return;
  }
  const std::vector<TransactionId> last_ids =
      primary->get_state().get_decisions().list_last_barrier_ids();
  primary = nullptr;
  const std::vector<NodeId> dead_node_ids = list_dead_coordinators();
  std::vector<TransactionId> past_ids;
  for (const TransactionId id : last_ids) {
    const std::optional<bool> is_future = co_await is_future_id(id, dead_node_ids);
    if (!is_future) break;
    if (!*is_future) past_ids.push_back(id);
  }
  if (!past_ids.empty())
    aging_barriers_[shard_id] = {std::move(past_ids), dead_node_ids, loop.get_time()};
}

std::vector<NodeId> BarrierExpiry::list_dead_coordinators() const {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, node] : cluster_view_.get_map().nodes) {
    if (node.role == NodeRole::kCoordinator && !node.is_alive) node_ids.push_back(node_id);
  }
  return node_ids;
}

Task<std::optional<bool>> BarrierExpiry::is_future_id(TransactionId id,
                                                      std::span<const NodeId> dead_node_ids) {
  proto::IdAssignmentRequest request;
  request.set_unique_id(id >> kShardIdBitCount);
  request.set_shard_id(get_granting_shard(get_id_block(id), cluster_view_.get_shard_count()));
  std::vector<RpcPeer*> peers{&cluster_view_.get_primary_peer(request.shard_id())};
  for (const auto& [node_id, node] : cluster_view_.get_map().nodes) {
    if (node.role == NodeRole::kCoordinator && std::ranges::count(dead_node_ids, node_id) == 0)
      peers.push_back(&rpc_node_.get_peer(node.rpc_address, 0));
  }
  for (RpcPeer* peer : peers) {
    const auto result =
        co_await peer->call_method<proto::IdAssignmentResponse>(request, kRequestTimeout);
    if (result.status != RpcStatus::kOk) co_return std::nullopt;
    if (result.response.is_future()) co_return true;
  }
  co_return false;
}

}  // namespace tessera
