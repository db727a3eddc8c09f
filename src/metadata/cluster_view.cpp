#include "metadata/cluster_view.h"

#include <algorithm>
#include <map>
#include <string_view>

#include "common/metrics.h"

namespace tessera {
namespace {

// No node has this address. Error messages show it.
constexpr const char* kUnconfirmedPrimaryAddress = "unconfirmed-primary:0";

void update_map_metrics(const ClusterMap& map, NodeId local_node_id) {
  get_gauge("map_version", "Version of this node's cluster map.")
      .Set(static_cast<double>(map.version));
  get_gauge("failed_nodes", "Nodes that the controller considers failed.")
      .Set(static_cast<double>(std::ranges::count_if(
          map.nodes, [](const auto& entry) { return !entry.second.is_alive; })));
  get_gauge("primary_shards", "Shards whose appointed primary is this node.")
      .Set(static_cast<double>(
          std::ranges::count(map.shards, local_node_id, &ShardPlacement::primary)));
}

// A successor at the same address proves that its predecessor has exited.
bool has_lost_coordinator(const ClusterMap& previous_map, const ClusterMap& map) {
  return std::ranges::any_of(previous_map.nodes, [&](const auto& entry) {
    if (entry.second.role != NodeRole::kCoordinator) return false;
    const auto node = map.nodes.find(entry.first);
    return node == map.nodes.end() || node->second.rpc_address != entry.second.rpc_address;
  });
}

// Returns the coordinators that have failed with all workers of their zone. Their transactions keep
// their locks until their connections close. One that fails alone can merely be slow.
std::vector<NodeId> list_failed_coordinators(const ClusterMap& map) {
  std::map<std::string_view, bool> has_live_worker;
  for (const auto& [id, node] : map.nodes) {
    if (node.role == NodeRole::kWorker && !node.zone.empty())
      has_live_worker[node.zone] |= node.is_alive;
  }
  std::vector<NodeId> node_ids;
  for (const auto& [id, node] : map.nodes) {
    if (node.role != NodeRole::kCoordinator || node.is_alive) continue;
    const auto zone = has_live_worker.find(node.zone);
    if (zone != has_live_worker.end() && !zone->second) node_ids.push_back(id);
  }
  return node_ids;
}

}  // namespace

RpcPeer& ClusterView::get_shard_peer(NodeId node_id, ShardId shard_id) {
  const NodeInfo& node = map_->nodes.at(node_id);
  return rpc_node_.get_peer(node.rpc_address,
                            get_owning_loop(shard_id, get_shard_count(), node.loop_count));
}

RpcPeer& ClusterView::get_primary_peer(ShardId shard_id) {
  is_used_ = true;
  RpcPeer*& peer = primary_peers_[shard_id];
  if (peer != nullptr) return *peer;
  if (const ShardPlacement& shard = map_->shards[shard_id]; shard.is_epoch_unverified) {
    rpc_node_.set_address_blocked(kUnconfirmedPrimaryAddress, true);
    peer = &rpc_node_.get_peer(kUnconfirmedPrimaryAddress, 0);
  } else {
    peer = &get_shard_peer(shard.primary, shard_id);
  }
  return *peer;
}

void ClusterView::install_map(std::shared_ptr<const ClusterMap> map, NodeId local_node_id,
                              uint64_t local_incarnation) {
  if (map->departure_version > (map_ ? map_->version : 0))
    departure_map_version_ = map->departure_version;
  // Restored metadata can lack a process without having recorded its departure.
  if (map_ && has_lost_coordinator(*map_, *map)) departure_map_version_ = map->version;
  map_ = std::move(map);
  local_node_id_ = local_node_id;
  local_incarnation_ = local_incarnation;
  primary_peers_.assign(map_->shards.size(), nullptr);
  rpc_node_.set_node_ids(local_node_id, list_failed_coordinators(*map_));
  update_map_metrics(*map_, local_node_id);
  if (map_->quorum) quorum_->set_state(*map_->quorum);
  for (Callback& listener : listeners_) listener();
  changed_.notify_all();
}

}  // namespace tessera
