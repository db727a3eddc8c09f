#include "metadata/heartbeat.h"

#include <xxhash.h>

#include <algorithm>

namespace tessera {

NodeId derive_node_id(std::string_view name) {
  return std::max<NodeId>(XXH32(name.data(), name.size(), 0), 1);
}

void apply_map_delta(const proto::ClusterMapDelta& delta, ClusterMap& map) {
  map.version = delta.version();
  for (const proto::ClusterNodeRecord& node : delta.nodes()) {
    map.nodes[node.id()] = {.id = node.id(),
                            .name = node.name(),
                            .role = get_node_role(node),
                            .rpc_address = node.rpc_address(),
                            .zone = node.zone(),
                            .loop_count = node.loop_count(),
                            .incarnation = node.incarnation(),
                            .is_alive = node.is_alive()};
  }
  if (map.shards.empty()) map.shards.resize(delta.shard_count());
  for (const proto::ClusterShardRecord& shard : delta.shards()) {
    map.shards.at(shard.id()) = {.epoch = shard.epoch(),
                                 .primary = shard.primary(),
                                 .primary_incarnation = shard.primary_incarnation(),
                                 .replicas = {shard.replicas().begin(), shard.replicas().end()},
                                 .transfer_target = shard.transfer_target()};
  }
}

}  // namespace tessera
