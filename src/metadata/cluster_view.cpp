#include "metadata/cluster_view.h"

namespace tessera {

RpcPeer& ClusterView::get_shard_peer(NodeId node_id, ShardId shard_id) {
  const NodeInfo& node = map_->nodes.at(node_id);
  return rpc_node_.get_peer(node.rpc_address,
                            get_owning_loop(shard_id, get_shard_count(), node.loop_count));
}

RpcPeer& ClusterView::get_primary_peer(ShardId shard_id) {
  is_used_ = true;
  RpcPeer*& peer = primary_peers_[shard_id];
  if (peer == nullptr) peer = &get_shard_peer(map_->shards[shard_id].primary, shard_id);
  return *peer;
}

void ClusterView::install_map(std::shared_ptr<const ClusterMap> map, NodeId local_node_id,
                              uint64_t local_incarnation) {
  map_ = std::move(map);
  local_node_id_ = local_node_id;
  local_incarnation_ = local_incarnation;
  primary_peers_.assign(map_->shards.size(), nullptr);
  for (Callback& listener : listeners_) listener();
  changed_.notify_all();
}

}  // namespace tessera
