#include "controller/metadata_recovery.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>

#include "controller/coordinator_exit.h"
#include "controller/move_planner.h"
#include "controller/replica_count.h"
#include "controller/schema_lags.h"
#include "controller/worker_succession.h"

#include "metadata/quorum/seal_counter.h"

namespace tessera {
namespace {

// The counters skip this far past the reported maxima, to cover values that were issued to nodes
// that have not reported.
constexpr uint64_t kCounterMargin = 1024;
// They also skip a further amount that depends on the time. Otherwise two recoveries from the same
// reports would issue the same values.
constexpr uint64_t kMaxCounterOffset = uint64_t{1} << 30;

// Takes each shard's placement from `map` if it is newer, and returns the number of such shards.
size_t adopt_placements(StateChange& change, const proto::ClusterMapDelta& map) {
  ClusterState& next = change.next;
  if (map.shards().empty() || (!next.shards.empty() && next.cluster_id != map.cluster_id())) {
    return 0;
  }
  const bool had_shards = !next.shards.empty();
  next.cluster_id = map.cluster_id();
  adopt_cluster_versions(map, next);
  next.shards.resize(map.shards_size());
  size_t adopted_count = 0;
  for (const proto::ClusterShardRecord& shard : map.shards()) {
    proto::ClusterShardRecord& recorded = next.shards.at(shard.id());
    const bool is_newer = !had_shards || shard.replicas_version() > recorded.replicas_version();
    // The maps of releases 0.1 and 0.2 have neither the flag nor a history.
    const bool is_initialized =
        recorded.is_initialized() || shard.is_initialized() || map.history().empty();
    if (is_newer) recorded = shard;
    if (shard.version() > recorded.version()) {
      *recorded.mutable_missing_logs() = shard.missing_logs();
      recorded.set_version(shard.version());
    }
    recorded.set_is_initialized(is_initialized);
    if (!is_newer) continue;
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

void adopt_node(const proto::ClusterNodeRecord& node, const MapHistory& history,
                proto::ClusterNodeRecord& recorded) {
  const proto::ClusterNodeRecord previous = recorded;
  // Incarnations are comparable only if the map of `node` succeeds the recorded registration.
  if (node.incarnation() > previous.incarnation() &&
      node.process_token() != previous.process_token() &&
      contains_map(history, previous.incarnation_term_token(), previous.incarnation())) {
    recorded = node;
    if (previous.id() != 0) recorded.set_replaced_process_token(previous.process_token());
  }
  // A readmission follows the abandonment that it ends.
  const auto get_order = [](const proto::ClusterNodeRecord& record) {
    return std::pair(record.abandonment().map_version(), !record.is_abandoned());
  };
  const proto::ClusterNodeRecord& latest = get_order(node) > get_order(previous) ? node : previous;
  recorded.set_is_abandoned(latest.is_abandoned());
  if (latest.has_abandonment()) *recorded.mutable_abandonment() = latest.abandonment();
  adopt_schema_lag(previous, recorded);
  adopt_schema_lag(node, recorded);
}

void adopt_nodes(StateChange& change, const proto::ClusterMapDelta& map) {
  ClusterState& state = change.next;
  if (state.cluster_id != map.cluster_id()) return;
  if (map.skipped_id_block() > state.skipped_id_block) state.is_standby = map.is_standby();
  state.skipped_id_block = std::max(state.skipped_id_block, map.skipped_id_block());
  if (is_later_quorum_state(map.quorum(), state.quorum)) state.quorum = map.quorum();
  for (const proto::ClusterNodeRecord& node : map.nodes()) {
    adopt_node(node, map.history(), state.nodes[node.id()]);
    // A process can have registered before any node has reported its predecessor.
    const proto::NodeHeartbeatRequest* heartbeat = change.monitor.find_heartbeat(node.id());
    if (heartbeat != nullptr &&
        heartbeat->node().process_token() == state.nodes.at(node.id()).process_token()) {
      record_missing_logs(change, node, *heartbeat);
    }
  }
  adopt_departures(change, map);
}

}  // namespace

bool knows_newer_map(const ClusterState& state, const proto::NodeHeartbeatRequest& heartbeat) {
  return !contains_map(state.history, heartbeat.map_term_token(), heartbeat.max_map_version()) ||
         (state.shards.empty() && heartbeat.max_epoch() > 0);
}

// Nodes only learn values that were durable, so an unknown one proves that the store lost writes.
bool recover_outdated_metadata(StateChange& change) {
  const ClusterState& previous = change.previous;
  size_t adopted_count = 0;
  bool has_lost_writes = false;
  for (const proto::NodeHeartbeatRequest* heartbeat : change.monitor.get_heartbeats()) {
    adopted_count += adopt_placements(change, heartbeat->newest_map());
    if (heartbeat->has_newest_map() && !contains_map(previous.history, heartbeat->map_term_token(),
                                                     heartbeat->max_map_version())) {
      // A node that returns with a predecessor of this map must not revive its records.
      for (const proto::LeaderTerm& term : heartbeat->newest_map().history())
        record_map(change.next.history, term.token(), term.max_map_version());
      record_map(change.next.history, heartbeat->map_term_token(), heartbeat->max_map_version());
      adopt_nodes(change, heartbeat->newest_map());
      has_lost_writes = true;
    }
    // A replica can have learned a lost epoch from its primary alone.
    has_lost_writes |=
        heartbeat->has_unmapped_epoch() && heartbeat->map_version() == previous.version;
  }
  const ReportedMaxima& maxima = change.monitor.get_reported_maxima();
  if (adopted_count == 0 && !has_lost_writes && maxima.epoch <= previous.max_epoch) {
    return false;
  }
  spdlog::warn(
      "the metadata is outdated: it has version {} and epoch {}; "
      "nodes report {} and {}, and {} newer placements",
      previous.version, previous.max_epoch, maxima.map_version, maxima.epoch, adopted_count);
  ClusterState& next = change.next;
  const uint64_t offset = XXH3_64bits(&change.wall_time, sizeof(change.wall_time));
  change.set_version(std::max(previous.version, maxima.map_version) + kCounterMargin +
                     offset % kMaxCounterOffset);
  // The versions of different histories are not comparable.
  if (next.departure_version != 0) next.departure_version = next.version;
  next.max_epoch =
      std::max(previous.max_epoch, maxima.epoch) + kCounterMargin + offset % kMaxCounterOffset;
  change.is_changed = true;
  // The lost writes can include a request for another count.
  cancel_replica_count_change(change, "the metadata store has lost writes; repeat the request");
  for (auto& [id, node] : next.nodes) {
    // The lost writes can include a start, after which the worker has acknowledged further entries.
    node.clear_final_log_id();
    node.clear_has_verified_log();
    change.mark_changed(node);
  }
  add_unknown_schema_lags(change);
  return true;
}

}  // namespace tessera
