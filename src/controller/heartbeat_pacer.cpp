#include "controller/heartbeat_pacer.h"

#include <algorithm>

namespace tessera {
namespace {

constexpr Duration kIdleDelay = 10s;
// An idle cluster sends about as many heartbeats as this many busy nodes.
constexpr size_t kNodeCountPerIdleFactor = 40;
constexpr int64_t kMaxIdleFactor = 25;

}  // namespace

void HeartbeatPacer::set_node_count(size_t node_count) {
  idle_factor_ = std::clamp<int64_t>(static_cast<int64_t>(node_count / kNodeCountPerIdleFactor), 1,
                                     kMaxIdleFactor);
}

bool HeartbeatPacer::record_activity() {
  const bool was_idle = is_idle();
  idle_tick_count_ = 0;
  return was_idle;
}

bool HeartbeatPacer::advance_tick(bool has_initial_reports) {
  ++tick_count_;
  ++idle_tick_count_;
  if (has_inherited_idleness_ && !has_initial_reports &&
      tick_count_ * kMonitorTickInterval < idle_factor_ * kHeartbeatInterval) {
    return false;
  }
  return !is_idle() || idle_tick_count_ % idle_factor_ == 0;
}

bool HeartbeatPacer::is_idle() const {
  return idle_factor_ > 1 && idle_tick_count_ * kMonitorTickInterval >= kIdleDelay;
}

Duration HeartbeatPacer::get_interval() const {
  return is_idle() ? idle_factor_ * kHeartbeatInterval : kHeartbeatInterval;
}

bool is_cluster_settled(const ClusterState& state, const NodeMonitor& monitor) {
  const auto is_node_settled = [&](const auto& entry) {
    const proto::ClusterNodeRecord& node = entry.second;
    return node.is_removed() || monitor.is_responsive(node) ||
           (get_node_role(node) == NodeRole::kCoordinator && !node.is_alive());
  };
  const auto is_shard_settled = [](const proto::ClusterShardRecord& shard) {
    return shard.primary() == shard.replicas(0);
  };
  return !state.shards.empty() && state.active_moves.empty() &&
         std::ranges::all_of(state.nodes, is_node_settled) &&
         std::ranges::all_of(state.shards, is_shard_settled);
}

}  // namespace tessera
