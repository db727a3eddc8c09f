#include "controller/zone_spread.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "controller/move_creation.h"

namespace tessera {
namespace {

// The workers of a zone return one by one, and the first must not get the replicas of all. So a
// worker counts after this delay, and each batch of moves is planned after the previous one.
constexpr Duration kTargetUptime = 5s;
constexpr size_t kBatchMoveCountPerTarget = 16;

// The workers that accept replicas, by zone.
using ZoneTargets = std::map<std::string_view, std::vector<NodeId>>;

ZoneTargets list_zone_targets(const ClusterState& state, const NodeMonitor& monitor,
                              Duration min_uptime) {
  ZoneTargets targets;
  for (const auto& [id, node] : state.nodes) {
    if (accepts_replicas(node, monitor) && monitor.has_reported_for(node, min_uptime))
      targets[node.zone()].push_back(id);
  }
  return targets;
}

bool is_concentrated(const ClusterState& state, const ZoneTargets& targets,
                     const proto::ClusterShardRecord& shard) {
  if (targets.size() < 2) return false;
  const std::span<const NodeId> replicas = get_old_replicas(shard);
  ptrdiff_t max_count = 0;
  ptrdiff_t min_target_count = std::ssize(replicas);
  for (const auto& [zone, worker_ids] : targets) {
    const ptrdiff_t count = std::ranges::count_if(
        replicas, [&](NodeId id) { return state.nodes.at(id).zone() == zone; });
    max_count = std::max(max_count, count);
    if (std::ranges::any_of(worker_ids,
                            [&](NodeId id) { return std::ranges::count(replicas, id) == 0; })) {
      min_target_count = std::min(min_target_count, count);
    }
  }
  return max_count - min_target_count >= 2;
}

}  // namespace

size_t count_concentrated_shards(const ClusterState& state, const NodeMonitor& monitor) {
  const ZoneTargets targets = list_zone_targets(state, monitor, 0s);
  return std::ranges::count_if(state.shards, [&](const proto::ClusterShardRecord& shard) {
    return is_concentrated(state, targets, shard);
  });
}

void plan_zone_spread(StateChange& change) {
  const ClusterState& state = change.next;
  if (std::ranges::any_of(state.active_moves, [](const auto& entry) {
        return entry.second.reason() == proto::ShardMove::ZONE_SPREAD &&
               entry.second.phase() == proto::ShardMove::QUEUED;
      })) {
    return;
  }
  const ZoneTargets targets = list_zone_targets(state, change.monitor, kTargetUptime);
  const auto needs_move = [&](const proto::ClusterShardRecord& shard) {
    return is_concentrated(state, targets, shard) && is_shard_movable(change, shard);
  };
  if (std::ranges::none_of(state.shards, needs_move)) return;
  Balancer balancer = create_balancer(state, change.monitor, change.loads);
  std::set<NodeId> target_ids;
  size_t move_count = 0;
  for (const ShardId shard_id : balancer.get_shard_order()) {
    const proto::ClusterShardRecord& shard = state.shards[shard_id];
    if (!needs_move(shard)) continue;
    const std::optional<NodeId> target_id = balancer.improve_zone_spread(shard_id);
    if (!target_id) continue;
    enqueue_move(change, create_move(shard_id, proto::ShardMove::ZONE_SPREAD, get_replicas(shard),
                                     balancer.get_replicas(shard_id),
                                     get_shard_size(change.loads, shard_id)));
    target_ids.insert(*target_id);
    if (++move_count >= kBatchMoveCountPerTarget * target_ids.size()) break;
  }
  if (move_count > 0) spdlog::info("spreading {} shards over more zones", move_count);
}

}  // namespace tessera
