#include "controller/term_reports.h"

#include <algorithm>

namespace tessera {

void TermReports::record_heartbeat(const proto::NodeHeartbeatRequest& heartbeat) {
  if (heartbeat.leader_term_token() != term_token_ || heartbeat.map_version() == 0 ||
      heartbeat.cluster_id() == 0 || heartbeat.is_starting() || heartbeat.has_unmapped_epoch()) {
    return;
  }
  if (heartbeat.has_registration_lease()) lease_holder_ids_.insert(heartbeat.node().id());
  const auto& shard_ids = heartbeat.unverified_shards();
  const auto entry =
      unverified_shards_.try_emplace(heartbeat.node().id(), shard_ids.begin(), shard_ids.end())
          .first;
  std::erase_if(entry->second,
                [&](ShardId id) { return !std::ranges::binary_search(shard_ids, id); });
}

bool TermReports::is_confirmed(const ClusterState& state,
                               const proto::ClusterShardRecord& shard) const {
  if (inherited_shard_ids_.contains(shard.id())) return true;
  const auto is_verified = [&](NodeId id) {
    const auto entry = unverified_shards_.find(id);
    return entry != unverified_shards_.end() &&
           !std::ranges::binary_search(entry->second, shard.id());
  };
  const auto has_majority = [&](std::span<const NodeId> ids) {
    const auto is_counted = [&](NodeId id) {
      return is_verified(id) && lease_holder_ids_.contains(id);
    };
    return std::ranges::count_if(ids, is_counted) * 2 > std::ssize(ids);
  };
  const std::span<const NodeId> replicas = get_old_replicas(shard);
  if (has_majority(replicas) || has_majority(get_replicas(shard))) return true;
  size_t report_count = 0;
  bool has_unverified_report = false;
  bool has_witnessed_abandonment = false;
  for (const NodeId id : replicas) {
    const proto::ClusterNodeRecord& node = state.nodes.at(id);
    if (unverified_shards_.contains(id)) {
      ++report_count;
      has_unverified_report |= !is_verified(id);
    } else if (!node.is_abandoned()) {
      return false;
    }
    has_witnessed_abandonment |= node.abandonment().map_version() > start_version_;
  }
  if (report_count > 0 && !has_unverified_report) return true;
  return report_count * 2 > replicas.size() || has_witnessed_abandonment;
}

bool TermReports::has_confirmed_shard(const ClusterState& state) const {
  return std::ranges::any_of(state.shards, [&](const proto::ClusterShardRecord& shard) {
    return is_confirmed(state, shard);
  });
}

bool TermReports::can_grant_lease(const ClusterState& state,
                                  const proto::ClusterNodeRecord& node) const {
  if (lease_holder_ids_.contains(node.id())) return true;
  return get_node_role(node) == NodeRole::kWorker &&
         std::ranges::all_of(state.shards, [&](const proto::ClusterShardRecord& shard) {
           return !has_replica(shard, node.id()) || is_confirmed(state, shard);
         });
}

}  // namespace tessera
