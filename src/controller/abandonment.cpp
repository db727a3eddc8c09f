#include "controller/abandonment.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "controller/leader_election.h"
#include "controller/schema_lags.h"
#include "metadata/id_block_allocator.h"
#include "replication/protocol_constants.h"

namespace tessera {
namespace {

// Outlasts every lease that the worker has granted or held. The longest is a registration lease
// from a deposed leader, which can grant one until its own lease expires.
constexpr Duration kLeaseExpiryDelay =
    add_drift_margin(kLeaderLeaseDuration + kRegistrationLeaseDuration);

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

// Returns the replicas that have data of `shard` without `abandoned_id`. The target of a move
// counts if it is running and has finished its copy.
std::vector<NodeId> list_survivors(const StateChange& change,
                                   const proto::ClusterShardRecord& shard, NodeId abandoned_id) {
  std::vector<NodeId> survivor_ids;
  for (const NodeId id : get_old_replicas(shard)) {
    if (id != abandoned_id && !is_lost_replica(change, shard, id)) survivor_ids.push_back(id);
  }
  for (const NodeId id : get_replicas(shard).last(shard.added_replica_count())) {
    const proto::ClusterNodeRecord& node = change.get_node(id);
    if (node.is_alive() && !node.is_abandoned() && change.monitor.has_complete_replica(node, shard))
      survivor_ids.push_back(id);
  }
  return survivor_ids;
}

// Returns the shards of `worker` whose survivors can all lack a schema change, by survivor. Throws
// if a shard has no survivor.
std::map<NodeId, std::vector<ShardId>> list_lagging_survivors(
    const StateChange& change, const proto::ClusterNodeRecord& worker) {
  std::map<NodeId, std::vector<ShardId>> shard_ids_by_survivor;
  for (const proto::ClusterShardRecord& shard : change.next.shards) {
    const std::vector<NodeId> survivor_ids = list_survivors(change, shard, worker.id());
    if (survivor_ids.empty()) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                     R"(worker "{}" has the last replica of shard {})", worker.name(), shard.id())
          .with_hint("Start the worker, or restore a backup into a new cluster.");
    }
    // Half of the replicas intersect every majority, so one of them has each committed entry.
    const bool can_lose_commits =
        !worker.is_abandoned() && 2 * survivor_ids.size() < get_old_replicas(shard).size();
    const auto can_lack_schema_change = [&](NodeId id) {
      if (has_missing_log(shard, id)) return true;
      const proto::ClusterNodeRecord& node = change.get_node(id);
      return has_unknown_schema_lag(node, shard.id()) ? can_lose_commits
                                                      : has_schema_lag(node, shard.id());
    };
    if (!has_replica(shard, worker.id()) ||
        !std::ranges::all_of(survivor_ids, can_lack_schema_change))
      continue;
    for (const NodeId id : survivor_ids) shard_ids_by_survivor[id].push_back(shard.id());
  }
  return shard_ids_by_survivor;
}

std::string describe_lagging_survivor(const StateChange& change, NodeId survivor_id,
                                      std::span<const ShardId> shard_ids) {
  const proto::ClusterNodeRecord& survivor = change.get_node(survivor_id);
  const proto::SchemaLagRecord& lag = survivor.schema_lag();
  const bool is_outdated = std::ranges::any_of(shard_ids, [&](ShardId shard_id) {
    return has_missing_log(change.next.shards[shard_id], survivor_id) ||
           std::ranges::binary_search(lag.outdated_shard_ids(), shard_id);
  });
  const std::string subject = fmt::format(R"(Worker "{}" would be left with {} shards, and)",
                                          survivor.name(), shard_ids.size());
  if (is_outdated) {
    return subject +
           " has started with an older copy of its directory. It lacks the changes of all tables "
           "since that copy.";
  }
  const bool is_unknown = std::ranges::any_of(
      shard_ids, [&](ShardId shard_id) { return has_unknown_schema_lag(survivor, shard_id); });
  if (is_unknown && lag.object_names().empty()) {
    return subject +
           " has not caught up since the metadata store lost writes. It can lack changes of any "
           "table.";
  }
  const bool is_truncated =
      is_unknown || std::cmp_greater_equal(lag.object_names_size(), SchemaLag::kMaxObjectCount);
  return fmt::format("{} has missed changes of: {}{}.", subject,
                     absl::StrJoin(lag.object_names(), ", "), is_truncated ? " and others" : "");
}

SqlError make_table_loss_error(const StateChange& change, const proto::ClusterNodeRecord& worker,
                               const std::map<NodeId, std::vector<ShardId>>& survivors) {
  std::vector<std::string> descriptions;
  descriptions.reserve(survivors.size());
  for (const auto& [id, shard_ids] : survivors)
    descriptions.push_back(describe_lagging_survivor(change, id, shard_ids));
  return SqlError(SqlState::kObjectNotInPrerequisiteState,
                  R"(abandoning worker "{}" would lose schema changes)", worker.name())
      .with_detail(absl::StrJoin(descriptions, "\n"))
      .with_hint(
          "Start the worker, or restore the archive into a new cluster with `tessera restore URL`. "
          "With --accept-table-loss, the shards continue without those changes. An affected table "
          "then refuses all statements until you drop it, or has its earlier definition and rows "
          "if the catalog has lost the changes too. `tessera restore URL --table` can restore it.");
}

}  // namespace

bool is_lost_replica(const StateChange& change, const proto::ClusterShardRecord& shard,
                     NodeId node_id) {
  return change.get_node(node_id).is_abandoned() || is_empty_replica(change, shard, node_id);
}

bool abandon_worker(StateChange& change, proto::ClusterNodeRecord& worker,
                    bool accepts_table_loss) {
  if (worker.is_alive()) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState, R"(worker "{}" is running)",
                   worker.name());
  }
  ClusterState& state = change.next;
  const auto lagging_survivors = list_lagging_survivors(change, worker);
  if (!lagging_survivors.empty() && !accepts_table_loss)
    throw make_table_loss_error(change, worker, lagging_survivors);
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
  for (const auto& [survivor_id, shard_ids] : lagging_survivors)
    spdlog::warn("{}", describe_lagging_survivor(change, survivor_id, shard_ids));
  SchemaLagEditor lags(change);
  for (proto::ClusterShardRecord& shard : state.shards) {
    if (!has_replica(shard, worker.id()) || shard.missing_logs().empty()) continue;
    // A further abandonment must not rely on these replicas either.
    for (const proto::MissingLog& log : shard.missing_logs())
      lags.open_lag(log.node_id()).outdated_shard_ids.insert(shard.id());
    shard.clear_missing_logs();
    change.mark_changed(shard);
  }
  for (const auto& [survivor_id, shard_ids] : lagging_survivors) {
    for (const ShardId shard_id : shard_ids) lags.remove_shard(survivor_id, shard_id);
  }
  lags.store_lags();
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
