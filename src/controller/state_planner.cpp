#include "controller/state_planner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "controller/abandonment.h"
#include "controller/coordinator_exit.h"
#include "controller/handover.h"
#include "controller/metadata_recovery.h"
#include "controller/move_creation.h"
#include "controller/move_planner.h"
#include "controller/placement.h"
#include "controller/schema_lags.h"
#include "controller/upgrades.h"
#include "controller/worker_succession.h"
#include "controller/zone_spread.h"
#include "metadata/id_block_allocator.h"

namespace tessera {
namespace {

// A preferred primary gets its shard back after it has been caught up for this long.
constexpr Duration kFailbackDelay = 3s;
// Transfers from one primary that is stopping or is not the preferred one. Transactions that span
// several draining shards delay all of them, so few drain at a time.
constexpr int kMaxConcurrentTransferCount = 16;

class StatePlanner {
 public:
  explicit StatePlanner(StateChange& change)
      : change_(change), next_(change.next), monitor_(change.monitor) {}

  void plan_change(const ControllerOptions& options, std::span<PendingOperation> operations) {
    change_.is_recovery = recover_outdated_metadata(change_);
    register_nodes();
    expire_departure(change_);
    record_clean_stops();
    update_liveness();
    record_log_positions(change_);
    readmit_replicas(change_);
    readmit_abandoned_workers(change_);
    if (next_.shards.empty()) {
      place_initial_shards(options.bootstrap);
    } else {
      record_move_progress(change_);
      appoint_primaries();
      update_confirmations();
      record_initialized_shards();
      update_majorities();
      update_schema_lags(change_);
    }
    if (!next_.shards.empty()) assign_cluster_version(change_);
    for (PendingOperation& operation : operations) start_operation(change_, operation);
    if (next_.shards.empty()) return;
    advance_finalization(change_);
    plan_evacuations(change_, options.replacement_delay);
    plan_zone_spread(change_);
    advance_moves(change_);
    advance_operations(change_);
    update_transfer_targets();
    for (const auto& [id, node] : next_.nodes) {
      next_.failover_version = std::max(next_.failover_version, node.version());
    }
  }

 private:
  void register_nodes() {
    for (const proto::NodeHeartbeatRequest* heartbeat : monitor_.get_heartbeats()) {
      const proto::ClusterNodeRecord& process = heartbeat->node();
      if (get_registration_status(next_, *heartbeat) != RegistrationStatus::kRegistrable ||
          !monitor_.is_alive(process) ||
          !read_version_range(process).admits_version(next_.required_version)) {
        continue;
      }
      proto::ClusterNodeRecord& node = next_.nodes[process.id()];
      if (has_abandoned_data(node, *heartbeat)) continue;
      // If the metadata is restored, a leader that has witnessed the stop and still has its lease
      // would not notice that this process has run.
      if (node.final_log_id() != 0 && !change_.has_exclusive_lease) continue;
      const bool has_verified_log = has_complete_log(monitor_, node, *heartbeat);
      const bool has_restart_proof = has_verified_log && node.final_log_id() == 0;
      if (has_restart_proof && !has_current_witnesses(change_, *heartbeat)) continue;
      // A process that has bound the same socket proves the exit of its predecessor.
      const bool can_predecessor_run =
          node.rpc_address() != process.rpc_address() ||
          (node.listener_id() != 0 && node.listener_id() != process.listener_id());
      if (get_node_role(node) == NodeRole::kCoordinator && !node.is_removed() &&
          process.incarnation() == 0 && can_predecessor_run &&
          !request_coordinator_exit(change_, node, describe_replacement(process))) {
        continue;
      }
      if (can_predecessor_run) record_departure(change_, node);
      has_registered_node_ = true;
      if (get_node_role(process) == NodeRole::kWorker) record_succession(change_, node, *heartbeat);
      const proto::ClusterNodeRecord previous = std::exchange(node, process);
      node.set_is_draining(previous.is_draining());
      node.set_is_abandoned(previous.is_abandoned());
      if (previous.has_abandonment()) *node.mutable_abandonment() = previous.abandonment();
      adopt_schema_lag(previous, node);
      node.set_has_verified_log(has_verified_log);
      node.set_has_restart_proof(has_restart_proof);
      if (has_restart_proof) {
        node.set_proof_segment_id(
            heartbeat->recovered_directory().final_position().first_segment_id());
      }
      // A process that already has an incarnation is missing from outdated metadata.
      if (node.incarnation() == 0) {
        node.set_incarnation(next_.version);
        node.set_incarnation_term_token(next_.term_token);
      }
      node.set_is_alive(true);
      change_.mark_changed(node);
      spdlog::info("registering {} at {} with incarnation {}", node.name(), node.rpc_address(),
                   node.incarnation());
    }
  }

  void record_clean_stops() {
    for (const proto::NodeHeartbeatRequest* heartbeat : monitor_.get_heartbeats()) {
      if (heartbeat->final_log_id() == 0 ||
          get_registration_status(next_, *heartbeat) != RegistrationStatus::kRegistered) {
        continue;
      }
      proto::ClusterNodeRecord& node = next_.nodes.at(heartbeat->node().id());
      if (node.final_log_id() != 0) continue;
      node.set_final_log_id(heartbeat->final_log_id());
      change_.mark_changed(node);
      spdlog::info("{} has stopped cleanly", node.name());
    }
  }

  void update_liveness() {
    for (auto& [id, node] : next_.nodes) {
      if (node.is_removed()) continue;
      if (node.is_suspected() != monitor_.is_suspected(node)) {
        node.set_is_suspected(!node.is_suspected());
        change_.mark_changed(node);
      }
      if (node.is_alive() == monitor_.is_alive(node)) continue;
      node.set_is_alive(!node.is_alive());
      change_.mark_changed(node);
      spdlog::info("{} {}", node.name(),
                   node.is_alive() ? "is alive again" : "has stopped sending heartbeats");
    }
  }

  void place_initial_shards(const BootstrapOptions& bootstrap) {
    // A node has the map of an existing cluster, and the placement is recovered from it.
    if (monitor_.get_reported_maxima().epoch > 0) return;
    std::vector<NodeInfo> workers;
    uint64_t cluster_id = 0;
    for (const auto& [id, node] : next_.nodes) {
      if (get_node_role(node) != NodeRole::kWorker || !monitor_.is_responsive(node)) continue;
      workers.push_back({.id = id, .name = node.name(), .zone = node.zone()});
      cluster_id ^= node.process_token();
    }
    if (workers.size() < bootstrap.worker_count) return;
    next_.cluster_id = cluster_id;
    next_.skipped_id_block =
        std::max(next_.skipped_id_block, 1 + cluster_id % kMaxInitialSkippedBlock);
    next_.max_id_block = std::max(next_.max_id_block, next_.skipped_id_block);
    std::ranges::sort(workers, {}, &NodeInfo::name);
    workers.resize(bootstrap.worker_count);
    spdlog::info("placing {} shards with {} replicas on {} workers", bootstrap.shard_count,
                 bootstrap.replica_count, workers.size());
    for (const std::vector<NodeId>& replicas :
         place_shards(std::move(workers), bootstrap.shard_count, bootstrap.replica_count)) {
      proto::ClusterShardRecord& shard = next_.shards.emplace_back();
      shard.set_id(next_.shards.size() - 1);
      shard.mutable_replicas()->Add(replicas.begin(), replicas.end());
      shard.set_replicas_version(next_.version);
      start_epoch(shard, replicas.front());
    }
  }

  void appoint_primaries() {
    for (const proto::ClusterShardRecord& shard : next_.shards) ++primary_counts_[shard.primary()];
    size_t appointment_count = 0;
    for (proto::ClusterShardRecord& shard : next_.shards) {
      const NodeId primary = choose_primary(shard);
      if (primary == shard.primary() && !has_restarted_primary(shard) && !change_.is_recovery &&
          !needs_forced_takeover(change_, shard)) {
        continue;
      }
      --primary_counts_[shard.primary()];
      ++primary_counts_[primary];
      start_epoch(shard, primary);
      ++appointment_count;
    }
    if (appointment_count > 0) {
      spdlog::info("appointing the primaries of {} shards in epoch {}", appointment_count, epoch_);
    }
  }

  // Only a new process and a new primary rely on the record being the latest one.
  void update_confirmations() {
    for (proto::ClusterShardRecord& shard : next_.shards) {
      if (!shard.is_unconfirmed() && !has_registered_node_ && shard.epoch() != epoch_) continue;
      const bool is_unconfirmed = !is_confirmed(shard);
      if (shard.is_unconfirmed() == is_unconfirmed) continue;
      shard.set_is_unconfirmed(is_unconfirmed);
      change_.mark_changed(shard);
    }
  }

  void update_majorities() {
    const bool has_dead_node = std::ranges::any_of(next_.nodes, [](const auto& entry) {
      return !entry.second.is_alive() && !entry.second.is_removed();
    });
    for (proto::ClusterShardRecord& shard : next_.shards) {
      const bool lacks_majority = (has_dead_node || !shard.missing_logs().empty()) &&
                                  monitor_.lacks_eligible_majority(next_, shard);
      if (shard.lacks_eligible_majority() == lacks_majority) continue;
      shard.set_lacks_eligible_majority(lacks_majority);
      change_.mark_changed(shard);
    }
  }

  void record_initialized_shards() {
    for (proto::ClusterShardRecord& shard : next_.shards) {
      if (!monitor_.is_initialization_due(next_, shard)) continue;
      shard.set_is_initialized(true);
      change_.mark_changed(shard);
    }
  }

  void update_transfer_targets() {
    std::map<NodeId, int> transfer_counts;
    std::map<NodeId, int> arrival_counts;
    for (const proto::ClusterShardRecord& shard : next_.shards) {
      if (shard.transfer_target() == 0 ||
          monitor_.is_transfer_blocked(next_.nodes.at(shard.primary()), shard)) {
        continue;
      }
      ++transfer_counts[shard.primary()];
      ++arrival_counts[shard.transfer_target()];
    }
    for (proto::ClusterShardRecord& shard : next_.shards) {
      const auto move = next_.active_moves.find(shard.id());
      const bool is_moving =
          move != next_.active_moves.end() && move->second.phase() != proto::ShardMove::QUEUED;
      NodeId target =
          is_moving ? choose_move_primary(change_, move->second, shard) : shard.replicas(0);
      if (target == shard.primary() || !monitor_.accepts_primaries(next_.nodes.at(target)) ||
          (!is_moving && target != shard.transfer_target() &&
           !can_start_failback(target, shard, arrival_counts[target]))) {
        target = 0;
      }
      const bool is_stopping = monitor_.is_stopping(next_.nodes.at(shard.primary()));
      if (target == 0 && is_stopping) {
        target = choose_successor(next_, monitor_, shard, primary_counts_);
      }
      if (target != shard.transfer_target() && !is_confirmed(shard)) target = 0;
      if (target != 0 && target != shard.transfer_target() && !is_moving &&
          ++transfer_counts[shard.primary()] > kMaxConcurrentTransferCount) {
        target = 0;
      }
      const bool is_failback = target != 0 && !is_moving && !is_stopping;
      const bool is_handover = target != 0 && is_stopping;
      if (target == shard.transfer_target() && is_failback == shard.is_failback() &&
          is_handover == shard.is_handover()) {
        continue;
      }
      shard.set_transfer_target(target);
      shard.set_is_failback(is_failback);
      shard.set_is_handover(is_handover);
      ++arrival_counts[target];
      change_.mark_changed(shard);
    }
  }

  // The caches of `target` can be empty, so it gets its shards at the pace of a rebalance.
  [[nodiscard]] bool can_start_failback(NodeId target, const proto::ClusterShardRecord& shard,
                                        int arrival_count) const {
    return is_caught_up(target, shard, kFailbackDelay) &&
           arrival_count < monitor_.get_move_capacity(next_.nodes.at(target));
  }

  // True if the primary has drained the shard, or does not serve it and so has nothing to drain.
  [[nodiscard]] bool is_ready_for_transfer(const proto::ClusterShardRecord& shard) const {
    if (shard.transfer_target() == 0) return false;
    const proto::ClusterNodeRecord& primary = next_.nodes.at(shard.primary());
    const proto::ShardProgressReport* progress = monitor_.find_progress(primary, shard);
    if (progress != nullptr) return progress->is_drained();
    return monitor_.has_reported_on(primary, shard.version()) &&
           is_caught_up(shard.transfer_target(), shard, kFailbackDelay);
  }

  [[nodiscard]] bool has_restarted_primary(const proto::ClusterShardRecord& shard) const {
    return next_.nodes.at(shard.primary()).incarnation() != shard.primary_incarnation();
  }

  // True if the primary would have to copy the shard before it serves. The target of a move can
  // have finished its copy since a heartbeat that precedes its appointment.
  [[nodiscard]] bool has_incomplete_primary(const proto::ClusterShardRecord& shard) const {
    const proto::ClusterNodeRecord& primary = next_.nodes.at(shard.primary());
    return shard.is_initialized() && monitor_.has_incomplete_replica(primary, shard.id()) &&
           (has_restarted_primary(shard) || monitor_.has_reported_on(primary, shard.version()));
  }

  // True if the primary's disk is full, and a majority of the replicas could accept writes. It is
  // replaced without a handover, for which it might have to write.
  [[nodiscard]] bool can_avoid_full_disk(const proto::ClusterShardRecord& shard) const {
    // Workers that share a disk report it at slightly different times.
    constexpr Duration kFullDiskDelay = 2s;
    if (!monitor_.is_disk_full(next_.nodes.at(shard.primary()), kFullDiskDelay)) return false;
    const auto replicas = get_old_replicas(shard);
    const auto has_space = [&](NodeId id) {
      return is_caught_up(id, shard, 0s) && !is_disk_full(id);
    };
    return std::ranges::count_if(replicas, has_space) * 2 > std::ssize(replicas);
  }

  NodeId choose_primary(const proto::ClusterShardRecord& shard) {
    const bool is_primary_alive = next_.nodes.at(shard.primary()).is_alive() &&
                                  !next_.nodes.at(shard.primary()).is_abandoned();
    const bool is_primary_incomplete = has_incomplete_primary(shard);
    const bool is_primary_intact =
        is_primary_alive && !is_primary_incomplete &&
        !next_.nodes.at(shard.primary()).is_suspected() && !has_restarted_primary(shard) &&
        !can_avoid_full_disk(shard) &&
        !monitor_.is_stalled(next_.nodes.at(shard.primary()), shard.id());
    const NodeId preferred = shard.replicas(0);
    if (is_primary_intact && shard.transfer_target() == 0) return shard.primary();
    // A successor could not start its takeover, so even a slow primary is better.
    if (!is_confirmed(shard) &&
        (is_primary_intact || monitor_.is_serving(next_.nodes.at(shard.primary()), shard))) {
      return shard.primary();
    }

    // The replicas that a move is still copying to probably cannot vote yet.
    const auto move = next_.active_moves.find(shard.id());
    const bool is_copying =
        move != next_.active_moves.end() && move->second.phase() == proto::ShardMove::COPYING;
    const std::span<const NodeId> replicas = get_replicas(shard);
    const auto old_replicas = get_old_replicas(shard);
    const auto is_responsive = [&](NodeId id) {
      return monitor_.is_responsive(next_.nodes.at(id));
    };
    const auto has_majority = [&](std::span<const NodeId> ids) {
      return std::ranges::count_if(ids, is_responsive) * 2 >
             std::ranges::count_if(ids,
                                   [&](NodeId id) { return !next_.nodes.at(id).is_abandoned(); });
    };
    // Without a majority a new primary could not serve, and the old one may still reach its peers.
    if (!has_majority(old_replicas) && !has_majority(replicas)) return shard.primary();
    if (is_primary_intact) {
      return is_ready_for_transfer(shard) ? shard.transfer_target() : shard.primary();
    }
    if (is_caught_up(preferred, shard, kFailbackDelay) && !is_disk_full(preferred))
      return preferred;

    const auto is_complete = [&](NodeId id) {
      return monitor_.has_complete_replica(next_.nodes.at(id), shard);
    };
    const NodeId best = std::ranges::min(replicas, {}, [&](NodeId id) {
      return std::tuple(!is_responsive(id), is_copying && std::ranges::count(old_replicas, id) == 0,
                        !is_caught_up(id, shard, 0s), !is_complete(id), is_disk_full(id),
                        primary_counts_[id]);
    });
    if (is_primary_incomplete && is_complete(best)) return best;
    // A live primary keeps the shard unless another replica is caught up.
    return is_primary_alive && !is_caught_up(best, shard, 0s) ? shard.primary() : best;
  }

  [[nodiscard]] bool is_caught_up(NodeId node_id, const proto::ClusterShardRecord& shard,
                                  Duration duration) const {
    return monitor_.is_caught_up(next_.nodes.at(node_id), shard.id(), duration);
  }

  [[nodiscard]] bool is_confirmed(const proto::ClusterShardRecord& shard) const {
    return monitor_.get_term_reports().is_confirmed(next_, shard);
  }

  [[nodiscard]] bool is_disk_full(NodeId node_id) const {
    return monitor_.is_disk_full(next_.nodes.at(node_id), 0s);
  }

  void start_epoch(proto::ClusterShardRecord& shard, NodeId primary) {
    if (epoch_ == 0) epoch_ = ++next_.max_epoch;
    if (primary != shard.transfer_target()) next_.failover_version = next_.version;
    shard.set_epoch(epoch_);
    shard.set_primary(primary);
    shard.clear_transfer_target();
    shard.clear_is_failback();
    shard.clear_is_handover();
    shard.set_primary_incarnation(next_.nodes.at(primary).incarnation());
    change_.mark_changed(shard);
  }

  StateChange& change_;
  ClusterState& next_;
  const NodeMonitor& monitor_;
  std::map<NodeId, int> primary_counts_;
  // The epoch of all appointments in this change, or 0 before the first.
  Epoch epoch_ = 0;
  bool has_registered_node_ = false;
};

}  // namespace

void plan_state_change(StateChange& change, const ControllerOptions& options,
                       std::span<PendingOperation> pending_operations) {
  // No counter is used before the nodes have had the chance to show that it is outdated.
  if (!change.monitor.has_initial_reports(change.previous)) return;
  StatePlanner(change).plan_change(options, pending_operations);
}

}  // namespace tessera
