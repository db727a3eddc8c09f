#include "metadata/health/failed_worker_filter.h"

#include <algorithm>

namespace tessera {
namespace {

bool is_failed_worker(const NodeInfo& node) {
  return node.role == NodeRole::kWorker && (!node.is_alive || node.is_suspected);
}

}  // namespace

void FailedWorkerFilter::set_map(std::shared_ptr<const ClusterMap> map) {
  std::set<NodeId> replaced_ids;
  for (size_t index = 0; index < map_->shards.size(); ++index) {
    const NodeId old_primary = map_->shards[index].primary;
    if (old_primary != map->shards[index].primary) replaced_ids.insert(old_primary);
  }
  map_ = std::move(map);
  for (const NodeId node_id : replaced_ids) {
    const auto entry = map_->nodes.find(node_id);
    if (entry == map_->nodes.end() || !is_failed_worker(entry->second)) continue;
    rpc_node_.close_connections(entry->second.rpc_address);
  }
  update_blocked_addresses();
}

void FailedWorkerFilter::set_suspicions(const PeerProber::Suspicions& suspicions) {
  unreachable_ids_.clear();
  for (const proto::PeerSuspicion& suspicion : suspicions) {
    if (suspicion.is_unreachable()) unreachable_ids_.insert(suspicion.node_id());
  }
  update_blocked_addresses();
}

void FailedWorkerFilter::update_blocked_addresses() {
  for (const std::string& address : std::exchange(blocked_addresses_, {})) {
    rpc_node_.set_address_blocked(address, false);
  }
  for (const auto& [id, node] : map_->nodes) {
    if (is_failed_worker(node) &&
        (unreachable_ids_.contains(id) ||
         std::ranges::count(map_->shards, id, &ShardPlacement::primary) == 0)) {
      blocked_addresses_.insert(node.rpc_address);
    }
  }
  // A node with another name can have replaced a dead one at its address.
  for (const auto& [id, node] : map_->nodes) {
    if (node.is_alive && !node.is_suspected) blocked_addresses_.erase(node.rpc_address);
  }
  for (const std::string& address : blocked_addresses_)
    rpc_node_.set_address_blocked(address, true);
}

}  // namespace tessera
