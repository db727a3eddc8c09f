#include "transaction/participant/commit/barrier_expiry.h"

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
    auto& [ids, update_time, age] = entry->second;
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
  std::vector<TransactionId> past_ids;
  for (const TransactionId id : last_ids) {
    const std::optional<bool> is_past = co_await is_past_id(id);
    if (!is_past) break;
    if (*is_past) past_ids.push_back(id);
  }
  if (!past_ids.empty()) aging_barriers_[shard_id] = {std::move(past_ids), loop.get_time()};
}

Task<std::optional<bool>> BarrierExpiry::is_past_id(TransactionId id) {
  proto::IdAssignmentRequest request;
  request.set_unique_id(id >> kShardIdBitCount);
  request.set_shard_id(get_granting_shard(get_id_block(id), cluster_view_.get_shard_count()));
  std::vector<RpcPeer*> peers{&cluster_view_.get_primary_peer(request.shard_id())};
  // A coordinator that counts as dead can be paused, and still own the block.
  bool has_dead_coordinator = false;
  for (const auto& [node_id, node] : cluster_view_.get_map().nodes) {
    if (node.role != NodeRole::kCoordinator) continue;
    has_dead_coordinator |= !node.is_alive;
    if (node.is_alive) peers.push_back(&rpc_node_.get_peer(node.rpc_address, 0));
  }
  for (RpcPeer* peer : peers) {
    const auto result =
        co_await peer->call_method<proto::IdAssignmentResponse>(request, kRequestTimeout);
    if (result.status != RpcStatus::kOk) co_return std::nullopt;
    if (result.response.is_future()) co_return false;
    if (result.response.is_owner()) co_return true;
  }
  co_return !has_dead_coordinator;
}

}  // namespace tessera
