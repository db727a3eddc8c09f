#include "metadata/heartbeat.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "metadata/map_history.h"
#include "metadata/schema_lag_codec.h"

namespace tessera {

NodeId derive_node_id(std::string_view name) {
  return std::max<NodeId>(XXH32(name.data(), name.size(), 0), 1);
}

std::string describe_replacement(const proto::ClusterNodeRecord& successor) {
  return fmt::format(R"(a newer process at {} has registered the name "{}")",
                     successor.rpc_address(), successor.name());
}

bool is_idle_heartbeat(const proto::NodeHeartbeatRequest& heartbeat) {
  return heartbeat.node().incarnation() != 0 && !heartbeat.is_starting() &&
         !heartbeat.is_stopping() && heartbeat.final_log_id() == 0 && !heartbeat.is_disk_full() &&
         heartbeat.foreground_delay_nanoseconds() == 0 && !heartbeat.has_progress() &&
         !heartbeat.has_newest_map() && !heartbeat.has_unmapped_epoch() &&
         heartbeat.lagging_followers().empty() && heartbeat.lagging_shards().empty() &&
         heartbeat.unserved_shards().empty() && heartbeat.shard_progress().empty() &&
         heartbeat.peer_health().suspicions().empty() && heartbeat.new_schema_lags().empty() &&
         heartbeat.ended_schema_lags().empty();
}

void apply_map_delta(const proto::ClusterMapDelta& delta, ClusterMap& map) {
  map.version = delta.version();
  map.departure_version = delta.departure_version();
  map.skipped_id_block = delta.skipped_id_block();
  map.is_standby = delta.is_standby();
  map.quorum = std::make_shared<const proto::QuorumState>(delta.quorum());
  map.cluster_version = decode_cluster_version(delta.cluster_version());
  map.required_version = decode_cluster_version(delta.required_cluster_version());
  for (const proto::ClusterNodeRecord& node : delta.nodes()) {
    map.abandonment_version = std::max(map.abandonment_version, node.abandonment().map_version());
    map.lost_id_block = std::max(map.lost_id_block, node.abandonment().max_id_block());
    map.schema_lags.erase(node.id());
    SchemaLag lag = decode_schema_lag(node.schema_lag());
    std::erase_if(lag.log_indexes,
                  [](const auto& entry) { return entry.second == kUnknownSchemaLagIndex; });
    if (lag != SchemaLag()) map.schema_lags[node.id()] = std::move(lag);
    if (node.is_removed()) {
      map.nodes.erase(node.id());
      continue;
    }
    map.nodes[node.id()] = {.id = node.id(),
                            .name = node.name(),
                            .role = get_node_role(node),
                            .rpc_address = node.rpc_address(),
                            .zone = node.zone(),
                            .loop_count = node.loop_count(),
                            .incarnation = node.incarnation(),
                            .is_alive = node.is_alive(),
                            .is_suspected = node.is_suspected(),
                            .is_draining = node.is_draining(),
                            .has_verified_log = node.has_verified_log(),
                            .has_restart_proof = node.has_restart_proof(),
                            .is_abandoned = node.is_abandoned(),
                            .lost_id_block = node.abandonment().max_id_block(),
                            .lost_timestamp_ceiling = node.abandonment().max_timestamp(),
                            .abandonment_version = node.abandonment().map_version(),
                            .supported_versions = read_version_range(node)};
  }
  if (map.shards.empty()) map.shards.resize(delta.shard_count());
  for (const proto::ClusterShardRecord& shard : delta.shards()) {
    ShardPlacement& placement = map.shards.at(shard.id());
    const bool was_verified = placement.epoch != 0 && !placement.is_epoch_unverified;
    placement = {
        .epoch = shard.epoch(),
        .primary = shard.primary(),
        .primary_incarnation = shard.primary_incarnation(),
        .replicas = {shard.replicas().begin(), shard.replicas().end()},
        .transfer_target = shard.transfer_target(),
        .is_failback = shard.is_failback(),
        .is_handover = shard.is_handover(),
        .added_replica_count = shard.added_replica_count(),
        .replicas_version = shard.replicas_version(),
        .is_unconfirmed = shard.is_unconfirmed(),
        .is_epoch_unverified = shard.is_unconfirmed() && !was_verified,
        .is_initialized = shard.is_initialized(),
        .lacks_eligible_majority = shard.lacks_eligible_majority(),
        .unannounced_replicas = {shard.unannounced_replicas().begin(),
                                 shard.unannounced_replicas().end()},
        .leaving_replicas = {shard.leaving_replicas().begin(), shard.leaving_replicas().end()}};
    for (const proto::MissingLog& log : shard.missing_logs()) {
      placement.outdated_replicas.push_back(log.node_id());
    }
  }
}

void merge_map_delta(const proto::ClusterMapDelta& delta, proto::SavedClusterMap& saved_map) {
  proto::ClusterMapDelta& map = *saved_map.mutable_map();
  map.set_version(delta.version());
  map.set_departure_version(delta.departure_version());
  map.set_skipped_id_block(delta.skipped_id_block());
  map.set_is_standby(delta.is_standby());
  *map.mutable_quorum() = delta.quorum();
  map.set_cluster_version(delta.cluster_version());
  map.set_required_cluster_version(delta.required_cluster_version());
  map.set_shard_count(delta.shard_count());
  map.set_cluster_id(delta.cluster_id());
  map.set_term_token(delta.term_token());
  for (const proto::LeaderTerm& term : delta.history()) {
    record_map(*map.mutable_history(), term.token(), term.max_map_version());
  }
  if (!delta.nodes().empty())
    *map.mutable_departed_process_tokens() = delta.departed_process_tokens();
  auto& nodes = *map.mutable_nodes();
  if (delta.base_version() == 0) nodes.Clear();
  for (const proto::ClusterNodeRecord& node : delta.nodes()) {
    const auto position = std::ranges::find(nodes, node.id(), &proto::ClusterNodeRecord::id);
    if (position != nodes.end()) nodes.erase(position);
    // The abandonment must outlast a loss of the metadata store.
    if (!node.is_removed() || node.has_abandonment()) *nodes.Add() = node;
  }
  while (std::cmp_less(map.shards_size(), delta.shard_count())) map.add_shards();
  for (const proto::ClusterShardRecord& shard : delta.shards()) {
    *map.mutable_shards(static_cast<int>(shard.id())) = shard;
    saved_map.set_max_epoch(std::max(saved_map.max_epoch(), shard.epoch()));
  }
}

}  // namespace tessera
