#include "controller/abandonment.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/leader_election.h"
#include "metadata/id_block_allocator.h"
#include "replication/protocol_constants.h"

namespace tessera {
namespace {

// Outlasts every lease that the worker has granted or held. The longest is a registration lease
// from a deposed leader, which can grant one until its own lease expires.
constexpr Duration kLeaseExpiryDelay =
    add_drift_margin(kLeaderLeaseDuration + kRegistrationLeaseDuration);

// True if a target of the move of `shard` is running and has finished its copy.
bool has_complete_target(const StateChange& change, const proto::ClusterShardRecord& shard) {
  return std::ranges::any_of(get_replicas(shard).last(shard.added_replica_count()), [&](NodeId id) {
    const proto::ClusterNodeRecord& node = change.get_node(id);
    return node.is_alive() && !node.is_abandoned() &&
           change.monitor.has_complete_replica(node, shard);
  });
}

// A stopped worker has sent no heartbeat to a new leader.
bool is_empty_replica(const StateChange& change, const proto::ClusterShardRecord& shard,
                      NodeId node_id) {
  const proto::ClusterNodeRecord& node = change.get_node(node_id);
  if (!shard.is_initialized()) return false;
  return change.monitor.has_incomplete_replica(node, shard.id()) ||
         (!node.is_alive() &&
          std::ranges::any_of(shard.missing_logs(), [&](const proto::MissingLog& log) {
            return log.node_id() == node_id && log.has_empty_directory();
          }));
}

}  // namespace

bool is_lost_replica(const StateChange& change, const proto::ClusterShardRecord& shard,
                     NodeId node_id) {
  return change.get_node(node_id).is_abandoned() || is_empty_replica(change, shard, node_id);
}

bool abandon_worker(StateChange& change, proto::ClusterNodeRecord& worker) {
  if (worker.is_alive()) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState, R"(worker "{}" is running)",
                   worker.name());
  }
  ClusterState& state = change.next;
  for (const proto::ClusterShardRecord& shard : state.shards) {
    if (std::ranges::all_of(
            get_old_replicas(shard),
            [&](NodeId id) { return id == worker.id() || is_lost_replica(change, shard, id); }) &&
        !has_complete_target(change, shard)) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                     R"(worker "{}" has the last replica of shard {})", worker.name(), shard.id())
          .with_hint("Start the worker, or restore a backup into a new cluster.");
    }
  }
  if (std::min(change.monitor.get_heartbeat_age(worker), change.monitor.get_term_duration()) <
      kLeaseExpiryDelay) {
    return false;
  }
  state.max_id_block =
      std::max(state.max_id_block, change.monitor.get_reported_maxima().id_block) + kIdBlockMargin;
  worker.set_is_abandoned(true);
  proto::WorkerAbandonment& abandonment = *worker.mutable_abandonment();
  abandonment.set_map_version(state.version);
  abandonment.set_max_epoch(state.max_epoch);
  abandonment.set_max_id_block(state.max_id_block);
  abandonment.set_max_timestamp(change.monitor.get_reported_maxima().timestamp);
  change.mark_changed(worker);
  for (proto::ClusterShardRecord& shard : state.shards) {
    if (!has_replica(shard, worker.id()) || shard.missing_logs().empty()) continue;
    shard.clear_missing_logs();
    change.mark_changed(shard);
  }
  spdlog::warn("abandoning the data of {}", worker.name());
  return true;
}

bool has_abandoned_data(const proto::ClusterNodeRecord& node,
                        const proto::NodeHeartbeatRequest& heartbeat) {
  // Restored metadata can have sent later maps to an abandoned process.
  const uint64_t incarnation = heartbeat.node().incarnation() != 0
                                   ? heartbeat.node().incarnation()
                                   : heartbeat.recovered_directory().incarnation();
  if (incarnation != 0 && incarnation < node.abandonment().map_version()) return true;
  // A worker saves its map before it writes its log, and an abandoned process gets no later map.
  return heartbeat.max_map_version() < node.abandonment().map_version() &&
         (heartbeat.max_map_version() > 0 || heartbeat.recovered_log_id() != 0);
}

bool needs_forced_takeover(const StateChange& change, const proto::ClusterShardRecord& shard) {
  return change.monitor.is_stalled(change.get_node(shard.primary()), shard.id()) &&
         std::ranges::any_of(shard.replicas(), [&](NodeId id) {
           const proto::ClusterNodeRecord& node = change.get_node(id);
           return node.is_abandoned() && shard.epoch() <= node.abandonment().max_epoch();
         });
}

void readmit_abandoned_workers(StateChange& change) {
  for (auto& [id, node] : change.next.nodes) {
    if (!node.is_abandoned() || is_abandoned_process(node)) continue;
    if (std::ranges::any_of(change.next.shards, [&](const proto::ClusterShardRecord& shard) {
          return has_replica(shard, id) &&
                 !change.monitor.is_serving(change.get_node(shard.primary()), shard);
        })) {
      continue;
    }
    node.set_is_abandoned(false);
    change.mark_changed(node);
    spdlog::info("{} has returned without its abandoned data", node.name());
  }
}

}  // namespace tessera
