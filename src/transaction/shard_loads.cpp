#include "transaction/shard_loads.h"

#include <set>

#include "runtime/task_group.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

Task<> add_loads(RpcPeer& peer, const proto::ShardLoadRequest& request, Duration timeout,
                 ShardLoadSamples& loads) {
  const auto result = co_await peer.call_method<proto::ShardLoadResponse>(request, timeout);
  for (const auto& shard : result.response.shards()) {
    if (shard.shard_id() >= loads.size()) continue;
    loads[shard.shard_id()] = {.size_bytes = shard.size_bytes(),
                               .reads_per_second = shard.reads_per_second(),
                               .writes_per_second = shard.writes_per_second()};
  }
}

}  // namespace

Task<ShardLoadSamples> fetch_shard_loads(RpcNode& rpc_node, const ClusterMap& map, Duration timeout,
                                         std::vector<RelationId> relation_ids) {
  proto::ShardLoadRequest request;
  request.mutable_relation_ids()->Assign(relation_ids.begin(), relation_ids.end());
  ShardLoadSamples loads(map.shards.size());
  TaskGroup calls(rpc_node.get_loop());
  std::set<std::pair<NodeId, uint32_t>> asked_loops;
  for (ShardId shard_id = 0; shard_id < map.shards.size(); ++shard_id) {
    const NodeInfo& node = map.nodes.at(map.shards[shard_id].primary);
    const uint32_t loop_index = get_owning_loop(shard_id, map.shards.size(), node.loop_count);
    if (!node.is_alive || !asked_loops.emplace(node.id, loop_index).second) continue;
    calls.start_task(
        add_loads(rpc_node.get_peer(node.rpc_address, loop_index), request, timeout, loads));
  }
  co_await calls.wait_for_tasks();
  co_return loads;
}

}  // namespace tessera
