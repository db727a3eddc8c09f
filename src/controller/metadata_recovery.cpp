#include "controller/metadata_recovery.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>

#include "controller/move_planner.h"

namespace tessera {
namespace {

// The counters skip this far past the reported maxima, to cover values that were issued to nodes
// that have not reported.
constexpr uint64_t kCounterMargin = 1024;
// They also skip a further amount that depends on the time. Otherwise two recoveries from the same
// reports would issue the same values.
constexpr uint64_t kMaxCounterOffset = uint64_t{1} << 30;

// Takes each shard's placement from `map` if it is newer, and returns the number of such shards.
//
// A replica deletes its data only after its worker has saved a map without it, and a worker refuses
// older placements than it has saved. So all replicas of a placement in use can be empty only if
// the shard is new, even if the newest map is on a worker that has not reported.
size_t adopt_placements(StateChange& change, const proto::ClusterMapDelta& map) {
  ClusterState& next = change.next;
  if (map.shards().empty() || (!next.shards.empty() && next.cluster_id != map.cluster_id())) {
    return 0;
  }
  const bool had_shards = !next.shards.empty();
  next.cluster_id = map.cluster_id();
  next.shards.resize(map.shards_size());
  size_t adopted_count = 0;
  for (const proto::ClusterShardRecord& shard : map.shards()) {
    proto::ClusterShardRecord& recorded = next.shards.at(shard.id());
    if (had_shards && shard.replicas_version() <= recorded.replicas_version()) continue;
    recorded = shard;
    ++adopted_count;
    if (const auto move = next.active_moves.find(shard.id()); move != next.active_moves.end()) {
      move->second.set_error("the metadata store has lost the move's progress");
      finish_move(change, shard.id());
    }
    for (const NodeId node_id : shard.replicas()) {
      proto::ClusterNodeRecord& node = next.nodes[node_id];
      if (node.id() == 0)
        node = *std::ranges::find(map.nodes(), node_id, &proto::ClusterNodeRecord::id);
      node.set_is_removed(false);
    }
  }
  return adopted_count;
}

void adopt_abandonments(ClusterState& state, const proto::ClusterMapDelta& map) {
  if (state.cluster_id != map.cluster_id()) return;
  for (const proto::ClusterNodeRecord& node : map.nodes()) {
    const auto recorded = state.nodes.find(node.id());
    if (recorded == state.nodes.end() ||
        node.abandonment().map_version() <= recorded->second.abandonment().map_version()) {
      continue;
    }
    recorded->second.set_is_abandoned(node.is_abandoned());
    *recorded->second.mutable_abandonment() = node.abandonment();
  }
}

}  // namespace

bool knows_newer_map(const ClusterState& state, const proto::NodeHeartbeatRequest& heartbeat) {
  return heartbeat.max_map_version() > state.version ||
         (state.shards.empty() && heartbeat.max_epoch() > 0);
}

// Nodes only learn values that were durable, so a higher report proves that the store lost writes.
bool recover_outdated_metadata(StateChange& change) {
  size_t adopted_count = 0;
  for (const proto::NodeHeartbeatRequest* heartbeat : change.monitor.get_heartbeats()) {
    adopted_count += adopt_placements(change, heartbeat->newest_map());
    adopt_abandonments(change.next, heartbeat->newest_map());
  }
  const ClusterState& previous = change.previous;
  const ReportedMaxima& maxima = change.monitor.get_reported_maxima();
  if (adopted_count == 0 && maxima.map_version <= previous.version &&
      maxima.epoch <= previous.max_epoch) {
    return false;
  }
  spdlog::warn(
      "the metadata is outdated: it has version {} and epoch {}; "
      "nodes report {} and {}, and {} newer placements",
      previous.version, previous.max_epoch, maxima.map_version, maxima.epoch, adopted_count);
  ClusterState& next = change.next;
  const uint64_t offset = XXH3_64bits(&change.wall_time, sizeof(change.wall_time));
  next.version =
      std::max(previous.version, maxima.map_version) + kCounterMargin + offset % kMaxCounterOffset;
  next.max_epoch =
      std::max(previous.max_epoch, maxima.epoch) + kCounterMargin + offset % kMaxCounterOffset;
  change.is_changed = true;
  for (auto& [id, node] : next.nodes) {
    // The lost writes can include a start, after which the worker has acknowledged further entries.
    node.clear_final_log_id();
    node.clear_has_verified_log();
    change.mark_changed(node);
  }
  return true;
}

}  // namespace tessera
