#include "controller/automatic_balancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "controller/move_creation.h"

namespace tessera {
namespace {

using proto::ShardMove;

constexpr Duration kSampleInterval = 10s;
constexpr Duration kSampleTimeout = 2s;
// An overload must be in this many consecutive samples.
constexpr int kMinSampleCount = 7;
constexpr Duration kRequestedMoveLifetime = 1h;

// A hot worker has this utilization, this multiple of the other workers' mean utilization, and this
// multiple of the mean requests. Followers apply its writes, so the second factor is lower.
constexpr double kHotUtilization = 0.3;
constexpr double kHotUtilizationFactor = 1.25;
constexpr double kHotRequestLoad = 1.5;
// If one shard has most of its requests, moving the others is not worth it.
constexpr double kMinCoolingFraction = 0.1;

// A full worker has this disk usage, and less than half of the free space of another worker.
constexpr double kFullDiskUsage = 0.8;
constexpr double kTargetDiskUsage = 0.7;

}  // namespace

AutomaticBalancer::AutomaticBalancer(RpcNode& rpc_node, const ClusterState& state,
                                     const NodeMonitor& monitor, std::function<bool()> is_leader)
    : rpc_node_(rpc_node), state_(state), monitor_(monitor), is_leader_(std::move(is_leader)) {
  rpc_node.get_loop().spawn_task(run_samples());
}

void AutomaticBalancer::enqueue_moves(StateChange& change) {
  for (ShardMove& move : std::exchange(planned_moves_, {})) {
    if (can_plan_moves() && !change.next.is_balancing_paused &&
        is_move_applicable(change.next, move))
      enqueue_move(change, std::move(move));
  }
}

// Copies distort the utilization.
bool AutomaticBalancer::can_plan_moves() const {
  return is_leader_() && monitor_.has_initial_reports(state_) && !state_.is_balancing_paused &&
         !state_.shards.empty() && state_.active_moves.empty();
}

Task<> AutomaticBalancer::run_samples() {
  while (true) {
    co_await rpc_node_.get_loop().sleep_for(kSampleInterval);
    if (!can_plan_moves() || list_possible_overloads().empty()) {
      sample_counts_.clear();
      continue;
    }
    ClusterMap map;
    apply_map_delta(build_map_delta(state_, 0), map);
    const ShardLoadSamples loads = co_await fetch_shard_loads(rpc_node_, map, kSampleTimeout);
    if (can_plan_moves()) sample_counts_ = evaluate_overloads(loads);
  }
}

std::vector<AutomaticBalancer::Overload> AutomaticBalancer::list_possible_overloads() const {
  std::vector<const proto::ClusterNodeRecord*> workers;
  double total_utilization = 0;
  uint64_t max_free_byte_count = 0;
  for (const auto& [id, node] : state_.nodes) {
    if (!accepts_replicas(node, monitor_)) continue;
    workers.push_back(&node);
    total_utilization += monitor_.get_utilization(node);
    max_free_byte_count = std::max(max_free_byte_count, monitor_.get_free_byte_count(node));
  }
  std::vector<Overload> overloads;
  if (workers.size() < 2) return overloads;
  for (const proto::ClusterNodeRecord* worker : workers) {
    const double utilization = monitor_.get_utilization(*worker);
    const double other_utilization =
        (total_utilization - utilization) / static_cast<double>(workers.size() - 1);
    if (utilization >= std::max(kHotUtilization, kHotUtilizationFactor * other_utilization))
      overloads.emplace_back(worker->id(), ShardMove::HOT_WORKER);
    if (monitor_.get_free_byte_count(*worker) < max_free_byte_count / 2)
      overloads.emplace_back(worker->id(), ShardMove::DISK_SPACE);
  }
  return overloads;
}

std::map<AutomaticBalancer::Overload, int> AutomaticBalancer::evaluate_overloads(
    const ShardLoadSamples& loads) {
  Balancer current = create_balancer(state_, monitor_, loads);
  const Duration wall_time(rpc_node_.get_loop().get_wall_time());
  for (const proto::ClusterShardRecord& shard : state_.shards) {
    const Duration request_age = wall_time - std::chrono::seconds(shard.move_request_time());
    if (!loads[shard.id()] || shard.primary() != shard.replicas(0) ||
        std::chrono::abs(request_age) < kRequestedMoveLifetime) {
      current.pin_shard(shard.id());
    }
  }
  std::map<Overload, int> sample_counts;
  for (const Overload& overload : list_possible_overloads()) {
    const auto [worker_id, reason] = overload;
    const bool is_hot = reason == ShardMove::HOT_WORKER;
    const double load =
        is_hot ? current.get_request_load(worker_id) : current.get_disk_usage(worker_id);
    if (load < (is_hot ? kHotRequestLoad : kFullDiskUsage)) continue;
    const int sample_count = sample_counts_[overload] + 1;
    if (sample_count < kMinSampleCount) {
      sample_counts[overload] = sample_count;
      continue;
    }
    Balancer plan = current;
    if (!is_hot) {
      plan.free_disk_space(worker_id, kTargetDiskUsage);
    } else if (plan.cool_worker(worker_id) < kMinCoolingFraction) {
      continue;
    }
    size_t move_count = 0;
    for (ShardMove& move : list_planned_moves(plan, reason)) {
      // An earlier overload has planned that move.
      if (plan.get_original_shards()[move.shard_id()].is_pinned) continue;
      plan.pin_shard(move.shard_id());
      planned_moves_.push_back(std::move(move));
      ++move_count;
    }
    current = std::move(plan);
    if (move_count == 0) continue;
    spdlog::info("moving {} shards off {}, which has {:.0f}% of {}", move_count,
                 state_.nodes.at(worker_id).name(), 100 * load,
                 is_hot ? "the mean request rate" : "its disk space in use");
  }
  return sample_counts;
}

}  // namespace tessera
