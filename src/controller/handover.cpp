#include "controller/handover.h"

#include <algorithm>
#include <utility>

#include "replication/protocol_constants.h"

namespace tessera {
namespace {

template <typename Predicate>
bool is_majority(const proto::ClusterShardRecord& shard, const Predicate& predicate) {
  const std::span<const NodeId> replicas = get_old_replicas(shard);
  return std::ranges::count_if(replicas, predicate) * 2 > std::ssize(replicas);
}

bool has_remaining_majority(const ClusterState& state, const NodeMonitor& monitor,
                            const proto::ClusterShardRecord& shard) {
  return is_majority(shard, [&](NodeId id) {
    return monitor.is_responsive(state.nodes.at(id)) && !monitor.is_stopping(state.nodes.at(id));
  });
}

}  // namespace

NodeId choose_successor(const ClusterState& state, const NodeMonitor& monitor,
                        const proto::ClusterShardRecord& shard,
                        const std::map<NodeId, int>& primary_counts) {
  if (!has_remaining_majority(state, monitor, shard)) return 0;
  NodeId successor = 0;
  std::pair<bool, int> lowest_cost;
  for (const NodeId id : shard.replicas()) {
    if (!monitor.is_caught_up(state.nodes.at(id), shard.id(), 0s)) continue;
    if (id == shard.transfer_target()) return id;
    const std::pair cost(monitor.is_disk_full(state.nodes.at(id), 0s),
                         primary_counts.contains(id) ? primary_counts.at(id) : 0);
    if (successor != 0 && cost >= lowest_cost) continue;
    successor = id;
    lowest_cost = cost;
  }
  return successor;
}

bool is_handover_pending(const ClusterState& state, const NodeMonitor& monitor, NodeId worker_id) {
  return std::ranges::any_of(state.shards, [&](const proto::ClusterShardRecord& shard) {
    if (std::ranges::count(shard.replicas(), worker_id) == 0 ||
        !has_remaining_majority(state, monitor, shard))
      return false;
    const auto is_caught_up = [&](NodeId id) {
      return monitor.is_caught_up(state.nodes.at(id), shard.id(), 0s);
    };
    return shard.primary() == worker_id || shard.transfer_target() == worker_id ||
           !is_majority(shard, is_caught_up);
  });
}

}  // namespace tessera
