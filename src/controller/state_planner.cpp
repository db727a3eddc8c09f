#include "controller/state_planner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "controller/placement.h"

namespace tessera {
namespace {

// A preferred primary gets its shard back after it has been caught up for this long.
constexpr Duration kFailbackDelay = 3s;
// When the metadata is outdated, the counters skip this far past the reported maxima, to cover
// values that were issued to nodes that have not reported.
constexpr uint64_t kCounterMargin = 1024;

class StatePlanner {
 public:
  StatePlanner(const ClusterState& state, const NodeMonitor& monitor)
      : previous_(state), next_(state), monitor_(monitor) {
    ++next_.version;
  }

  std::optional<ClusterState> plan_change(const BootstrapOptions& bootstrap) && {
    recover_outdated_counters();
    register_nodes();
    update_liveness();
    if (next_.shards.empty()) {
      place_initial_shards(bootstrap);
    } else {
      appoint_primaries();
    }
    // Ids wait for the placement: by then the workers have reported the blocks in their data.
    if (!next_.shards.empty()) allocate_id_blocks();
    if (!is_changed_) return std::nullopt;
    return std::move(next_);
  }

 private:
  template <typename Record>
  void mark_changed(Record& record) {
    record.set_version(next_.version);
    is_changed_ = true;
  }

  // Nodes only learn values that were durable, so a higher report proves that the store lost
  // writes. Every record is then sent again, and every shard gets a new epoch.
  void recover_outdated_counters() {
    const ReportedMaxima& maxima = monitor_.get_reported_maxima();
    is_outdated_ = maxima.map_version > previous_.version || maxima.epoch > previous_.max_epoch ||
                   maxima.id_block > previous_.max_id_block;
    if (!is_outdated_) return;
    spdlog::warn(
        "the metadata is outdated: it has version {}, epoch {} and id block {}; "
        "nodes report {}, {} and {}",
        previous_.version, previous_.max_epoch, previous_.max_id_block, maxima.map_version,
        maxima.epoch, maxima.id_block);
    next_.version = std::max(previous_.version, maxima.map_version) + kCounterMargin;
    next_.max_epoch = std::max(previous_.max_epoch, maxima.epoch) + kCounterMargin;
    next_.max_id_block = std::max(previous_.max_id_block, maxima.id_block) + kCounterMargin;
    is_changed_ = true;
    for (auto& [id, node] : next_.nodes) mark_changed(node);
  }

  void register_nodes() {
    for (const proto::NodeHeartbeatRequest* heartbeat : monitor_.get_heartbeats()) {
      const proto::ClusterNodeRecord& process = heartbeat->node();
      if (get_registration_status(previous_, *heartbeat) != RegistrationStatus::kRegistrable)
        continue;
      proto::ClusterNodeRecord& node = next_.nodes[process.id()];
      node = process;
      // A process that already has an incarnation is missing from outdated metadata.
      if (node.incarnation() == 0) node.set_incarnation(next_.version);
      node.set_is_alive(true);
      mark_changed(node);
      spdlog::info("registering {} at {} with incarnation {}", node.name(), node.rpc_address(),
                   node.incarnation());
    }
  }

  void update_liveness() {
    for (auto& [id, node] : next_.nodes) {
      if (node.is_alive() == monitor_.is_alive(node)) continue;
      node.set_is_alive(!node.is_alive());
      mark_changed(node);
      spdlog::info("{} {}", node.name(),
                   node.is_alive() ? "is alive again" : "has stopped sending heartbeats");
    }
  }

  void place_initial_shards(const BootstrapOptions& bootstrap) {
    // If the metadata was lost, the original placement is reproduced from the workers with data.
    const bool has_existing_data = monitor_.get_reported_maxima().epoch > 0;
    std::vector<NodeInfo> workers;
    for (const proto::NodeHeartbeatRequest* heartbeat : monitor_.get_heartbeats()) {
      const auto entry = next_.nodes.find(heartbeat->node().id());
      if (entry == next_.nodes.end() || (has_existing_data && heartbeat->max_epoch() == 0))
        continue;
      const auto& [id, node] = *entry;
      if (get_node_role(node) != NodeRole::kWorker || !monitor_.is_responsive(node)) continue;
      workers.push_back({.id = id, .name = node.name(), .zone = node.zone()});
    }
    if (workers.size() < bootstrap.worker_count) return;
    std::ranges::sort(workers, {}, &NodeInfo::name);
    workers.resize(bootstrap.worker_count);
    spdlog::info("placing {} shards with {} replicas on {} workers", bootstrap.shard_count,
                 bootstrap.replica_count, workers.size());
    for (const std::vector<NodeId>& replicas :
         place_shards(std::move(workers), bootstrap.shard_count, bootstrap.replica_count)) {
      proto::ClusterShardRecord& shard = next_.shards.emplace_back();
      shard.set_id(next_.shards.size() - 1);
      shard.mutable_replicas()->Add(replicas.begin(), replicas.end());
      start_epoch(shard, replicas.front());
    }
  }

  void appoint_primaries() {
    for (const proto::ClusterShardRecord& shard : next_.shards) ++primary_counts_[shard.primary()];
    size_t appointment_count = 0;
    for (proto::ClusterShardRecord& shard : next_.shards) {
      const NodeId primary = choose_primary(shard);
      if (primary == shard.primary() && !has_restarted_primary(shard) && !is_outdated_) {
        update_transfer_target(shard);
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

  void update_transfer_target(proto::ClusterShardRecord& shard) {
    const NodeId preferred = shard.replicas(0);
    const bool is_ready = preferred == shard.transfer_target()
                              ? monitor_.is_responsive(next_.nodes.at(preferred))
                              : is_caught_up(preferred, shard, kFailbackDelay);
    const NodeId target = preferred != shard.primary() && is_ready ? preferred : 0;
    if (target == shard.transfer_target()) return;
    shard.set_transfer_target(target);
    mark_changed(shard);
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

  NodeId choose_primary(const proto::ClusterShardRecord& shard) {
    const bool is_primary_alive = next_.nodes.at(shard.primary()).is_alive();
    const bool is_primary_intact = is_primary_alive && !has_restarted_primary(shard);
    const NodeId preferred = shard.replicas(0);
    if (is_primary_intact && shard.primary() == preferred) return preferred;

    std::vector<NodeId> candidates;
    for (const NodeId id : shard.replicas()) {
      if (monitor_.is_responsive(next_.nodes.at(id))) candidates.push_back(id);
    }
    // Without a majority a new primary could not serve, and the old one may still reach its peers.
    if (std::ssize(candidates) * 2 <= shard.replicas_size()) return shard.primary();
    if (is_primary_intact) {
      return is_ready_for_transfer(shard) ? shard.transfer_target() : shard.primary();
    }
    if (is_caught_up(preferred, shard, kFailbackDelay)) return preferred;

    const NodeId best = std::ranges::min(candidates, {}, [&](NodeId id) {
      return std::tuple(!is_caught_up(id, shard, 0s), primary_counts_[id]);
    });
    // A restarted primary keeps the shard only if no other replica is known to be caught up.
    return is_primary_alive && !is_caught_up(best, shard, 0s) ? shard.primary() : best;
  }

  [[nodiscard]] bool is_caught_up(NodeId node_id, const proto::ClusterShardRecord& shard,
                                  Duration duration) const {
    return monitor_.is_caught_up(next_.nodes.at(node_id), shard.id(), duration);
  }

  void start_epoch(proto::ClusterShardRecord& shard, NodeId primary) {
    if (epoch_ == 0) epoch_ = ++next_.max_epoch;
    shard.set_epoch(epoch_);
    shard.set_primary(primary);
    shard.clear_transfer_target();
    shard.set_primary_incarnation(next_.nodes.at(primary).incarnation());
    mark_changed(shard);
  }

  void allocate_id_blocks() {
    for (const proto::NodeHeartbeatRequest* heartbeat : monitor_.get_heartbeats()) {
      if (!heartbeat->needs_id_block() ||
          get_registration_status(next_, *heartbeat) != RegistrationStatus::kRegistered) {
        continue;
      }
      proto::ClusterNodeRecord& node = next_.nodes.at(heartbeat->node().id());
      // A recorded block that the process has not received yet answers its request.
      if (node.id_block() > heartbeat->node().id_block()) continue;
      node.set_id_block(++next_.max_id_block);
      mark_changed(node);
    }
  }

  const ClusterState& previous_;
  ClusterState next_;
  const NodeMonitor& monitor_;
  std::map<NodeId, int> primary_counts_;
  // The epoch of all appointments in this change, or 0 before the first.
  Epoch epoch_ = 0;
  bool is_outdated_ = false;
  bool is_changed_ = false;
};

}  // namespace

std::optional<ClusterState> plan_next_state(const ClusterState& state, const NodeMonitor& monitor,
                                            const BootstrapOptions& bootstrap) {
  // No counter is used before the nodes have had the chance to show that it is outdated.
  if (!monitor.has_initial_reports(state)) return std::nullopt;
  return StatePlanner(state, monitor).plan_change(bootstrap);
}

}  // namespace tessera
