#include "controller/upgrades.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>
#include <vector>

#include "common/sql_error.h"

namespace tessera {
namespace {

// False for a node whose process and data can no longer take part in the cluster.
bool is_upgrade_participant(const ClusterState& state, const proto::ClusterNodeRecord& node) {
  if (node.is_removed() || node.is_abandoned()) return false;
  return get_node_role(node) == NodeRole::kCoordinator || node.is_alive() ||
         std::ranges::any_of(state.shards, [&](const proto::ClusterShardRecord& shard) {
           return has_replica(shard, node.id());
         });
}

}  // namespace

void assign_cluster_version(StateChange& change) {
  ClusterState& state = change.next;
  if (state.required_version != ClusterVersion::kUnassigned) return;
  state.required_version = state.cluster_version = change.supported_versions.max;
  change.is_changed = true;
}

void start_finalization(StateChange& change) {
  ClusterState& state = change.next;
  std::vector<const proto::ClusterNodeRecord*> participants;
  ClusterVersion target = change.supported_versions.max;
  for (const auto& [id, node] : state.nodes) {
    if (!is_upgrade_participant(state, node)) continue;
    participants.push_back(&node);
    if (node.is_alive()) target = std::max(target, read_version_range(node).max);
  }
  if (target == state.cluster_version) return;
  std::vector<std::string> obstacles;
  if (change.supported_versions.max < target)
    obstacles.emplace_back("the leading controller has an older binary");
  for (const proto::ClusterNodeRecord* node : participants) {
    // A coordinator that counts as dead can still be running.
    if (read_version_range(*node).max < target) {
      obstacles.push_back(node->name() + " has an older binary");
    } else if (get_node_role(*node) == NodeRole::kWorker && !node->is_alive()) {
      obstacles.push_back(node->name() + " is down");
    }
  }
  if (!obstacles.empty()) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "cannot raise the cluster version to {}: {}", encode_cluster_version(target),
                   fmt::join(obstacles, ", "))
        .with_hint("Start these nodes with the new binary, or remove them.");
  }
  state.required_version = target;
}

void advance_finalization(StateChange& change) {
  ClusterState& state = change.next;
  if (state.cluster_version == state.required_version) return;
  // A worker reads its data before it registers, so only its saved map can refuse an older binary.
  for (const auto& [id, node] : state.nodes) {
    if (get_node_role(node) != NodeRole::kWorker || !is_upgrade_participant(state, node)) continue;
    const proto::NodeHeartbeatRequest* heartbeat = change.monitor.find_heartbeat(id);
    if (heartbeat == nullptr || heartbeat->node().process_token() != node.process_token() ||
        decode_cluster_version(heartbeat->required_cluster_version()) < state.required_version) {
      return;
    }
  }
  state.cluster_version = state.required_version;
  change.is_changed = true;
  spdlog::info("raising the cluster version to {}", encode_cluster_version(state.cluster_version));
}

}  // namespace tessera
