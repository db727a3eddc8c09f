#include "transaction/participant/commit/replica_barrier.h"

#include <algorithm>

namespace tessera {
namespace {

// A running replica has this long to sync the entries, before the controller is asked to record it.
constexpr Duration kReplicaSyncTimeout = 200ms;
// The same for one that the map lists as lagging on the shard already.
constexpr Duration kLaggingReplicaSyncTimeout = 20ms;
// Covers the election of another controller.
constexpr Duration kVoteReplicationTimeout = 10s;
// The poll interval is 1 / kBarrierPollDivisor of the wait so far, within these limits.
constexpr int kBarrierPollDivisor = 8;
constexpr Duration kMinBarrierPollInterval = 100us;
constexpr Duration kMaxBarrierPollInterval = 20ms;

bool has_recorded_entry(const SchemaLag& lag, ShardId shard_id, LogIndex log_index,
                        std::span<const std::string> object_names) {
  const auto recorded = lag.log_indexes.find(shard_id);
  const auto is_named = [&](const std::string& name) { return lag.object_names.contains(name); };
  return recorded != lag.log_indexes.end() && recorded->second >= log_index &&
         (lag.object_names.size() >= SchemaLag::kMaxObjectCount ||
          std::ranges::all_of(object_names, is_named));
}

void add_shard_entry(SchemaLagUpdate& update, NodeId node_id, const ShardParticipant& primary,
                     LogIndex log_index) {
  update.node_id = node_id;
  update.lag.log_indexes[primary.get_shard_id()] = log_index;
  update.epochs[primary.get_shard_id()] = primary.get_epoch();
}

}  // namespace

ReplicaBarrier::ReplicaBarrier(ClusterView& cluster_view, ShardSet& shards)
    : cluster_view_(cluster_view), shards_(shards) {
  shards.get_environment().replica_barrier = this;
}

ReplicaBarrier::Target ReplicaBarrier::make_target(ShardParticipant& primary) {
  // The replica of a stopped primary can be gone.
  return {primary.shared_from_this(),
          primary.is_stopped() ? 0 : primary.get_replica().get_applied_index()};
}

Task<> ReplicaBarrier::wait_for_votes(std::vector<std::shared_ptr<ShardParticipant>> primaries,
                                      std::vector<std::string> object_names) {
  std::vector<Target> targets;
  targets.reserve(primaries.size());
  for (const auto& primary : primaries) targets.push_back(make_target(*primary));
  return require_replicas(std::move(targets), std::move(object_names));
}

Task<> ReplicaBarrier::require_replicas(std::vector<Target> targets,
                                        std::vector<std::string> object_names) {
  if (co_await wait_for_replicas(targets, std::move(object_names), kVoteReplicationTimeout))
    co_return;
  for (const Target& target : targets) {
    if (target.primary->is_stopped()) throw make_unavailable_error(target.primary->get_shard_id());
  }
  throw SqlError(SqlState::kSerializationFailure,
                 "could not commit the schema change: a replica lacks it, and no controller has "
                 "recorded that within {} s",
                 kVoteReplicationTimeout / 1s)
      .with_hint("Start the controllers or the stopped worker, and retry the transaction.");
}

Task<> ReplicaBarrier::wait_for_home_vote(ShardParticipant& home, ShardTransaction& transaction) {
  std::vector primaries{home.shared_from_this()};
  try {
    co_await wait_for_votes(std::move(primaries), transaction.changed_objects);
  } catch (const SqlError&) {
    home.abort_transaction(transaction);
    throw;
  }
  if (!transaction.commit.is_prepared()) throw make_unavailable_error(home.get_shard_id());
}

Task<bool> ReplicaBarrier::wait_for_decision(ShardParticipant& home,
                                             const ShardTransaction& transaction,
                                             Duration timeout) {
  return wait_for_replicas({make_target(home)}, transaction.changed_objects, timeout);
}

Task<> ReplicaBarrier::wait_for_second_phase(ShardParticipant& primary) {
  const ShardState::SchemaCommit commit = primary.get_state().get_schema_commit();
  if (commit.log_index == 0) co_return;
  std::vector<Target> targets{{primary.shared_from_this(), commit.log_index}};
  std::vector<std::string> object_names{commit.object_name};
  co_await require_replicas(std::move(targets), std::move(object_names));
  // A later primary does not know which entries a dead replica has.
  proto::ShardEntry entry;
  entry.set_kind(proto::ShardEntry::EXPIRE);
  entry.set_replicated_schema_index(commit.log_index);
  if (!primary.is_stopped()) primary.append_entry(entry);
}

Task<bool> ReplicaBarrier::wait_for_replicas(std::vector<Target> targets,
                                             std::vector<std::string> object_names,
                                             Duration timeout) {
  const auto wait = std::make_shared<Wait>();
  wait->targets = std::move(targets);
  wait->object_names = std::move(object_names);
  std::erase_if(waits_, [](const auto& other) { return other.expired(); });
  waits_.push_back(wait);
  EventLoop& loop = shards_.get_environment().loop;
  const TimePoint start_time = loop.get_time();
  const auto has_stopped = [](const Target& target) { return target.primary->is_stopped(); };
  while (std::ranges::none_of(wait->targets, has_stopped)) {
    const Duration wait_duration = loop.get_time() - start_time;
    const auto previous_updates = std::exchange(wait->updates, {});
    std::erase_if(wait->targets, [&](const Target& target) {
      return try_pass_barrier(*wait, target, wait_duration);
    });
    if (wait->targets.empty()) co_return true;
    if (wait_duration >= timeout) break;
    // The periodic heartbeats repeat the request.
    if (wait->updates.size() > previous_updates.size())
      wait->targets.front().primary->get_replica().request_report();
    co_await loop.sleep_for(std::clamp(wait_duration / kBarrierPollDivisor, kMinBarrierPollInterval,
                                       kMaxBarrierPollInterval));
  }
  co_return false;
}

bool ReplicaBarrier::try_pass_barrier(Wait& wait, const Target& target,
                                      Duration wait_duration) const {
  const ClusterMap& map = cluster_view_.get_map();
  const ShardId shard_id = target.primary->get_shard_id();
  bool has_passed = true;
  for (const NodeId node_id : map.shards[shard_id].replicas) {
    if (target.primary->get_replica().get_synced_index(node_id) >= target.log_index) continue;
    const NodeInfo& node = map.nodes.at(node_id);
    const auto lag = map.schema_lags.find(node_id);
    const bool is_lagging = lag != map.schema_lags.end() && lag->second.contains_shard(shard_id);
    if (node.is_abandoned ||
        (is_lagging &&
         has_recorded_entry(lag->second, shard_id, target.log_index, wait.object_names)))
      continue;
    has_passed = false;
    if (node.is_alive &&
        wait_duration < (is_lagging ? kLaggingReplicaSyncTimeout : kReplicaSyncTimeout))
      continue;
    add_shard_entry(wait.updates[node_id], node_id, *target.primary, target.log_index);
  }
  return has_passed;
}

void ReplicaBarrier::fill_report(LoopReport& report) {
  for (const std::weak_ptr<const Wait>& entry : waits_) {
    const std::shared_ptr<const Wait> wait = entry.lock();
    if (!wait) continue;
    for (const auto& [node_id, update] : wait->updates) {
      report.new_schema_lags.emplace_back(update).lag.object_names.insert(
          wait->object_names.begin(), wait->object_names.end());
    }
  }
  for (const auto& [node_id, lag] : cluster_view_.get_map().schema_lags) {
    SchemaLagUpdate update;
    for (const auto& [shard_id, log_index] : lag.log_indexes) {
      const std::shared_ptr<ShardParticipant> primary = shards_.find_primary(shard_id);
      if (!primary) continue;
      const Replica& replica = primary->get_replica();
      // The log is shorter only if an abandonment has lost the entry.
      if (replica.get_synced_index(node_id) >= std::min(log_index, replica.get_applied_index()))
        add_shard_entry(update, node_id, *primary, log_index);
    }
    if (update.node_id != 0) report.ended_schema_lags.push_back(std::move(update));
  }
}

}  // namespace tessera
