#include "replication/consensus/peer_link_set.h"

namespace tessera {

PeerLink* PeerLinkSet::find_link(NodeId node_id, ShardId shard_id) {
  const ClusterMap& map = context_.view.get_map();
  const auto position = map.nodes.find(node_id);
  if (position == map.nodes.end() || position->second.is_abandoned ||
      node_id == context_.view.get_local_node_id()) {
    return nullptr;
  }
  const NodeInfo& node = position->second;
  const PeerKey key{node_id, node.incarnation,
                    get_owning_loop(shard_id, map.shards.size(), node.loop_count)};
  auto link = links_.find(key);
  if (link == links_.end()) {
    link = links_.try_emplace(key, context_, node, context_.view.get_shard_peer(node_id, shard_id))
               .first;
  }
  return &link->second;
}

}  // namespace tessera
