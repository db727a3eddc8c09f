#include "controller/coordinator_exit.h"

#include "metadata/cluster_view.h"

namespace tessera {
namespace {

constexpr uint64_t kExitDelayNanoseconds = Duration(1500ms).count();
constexpr size_t kMaxDepartedProcessCount = 256;

void add_departed_process(ClusterState& state, uint64_t process_token) {
  std::vector<uint64_t>& tokens = state.departed_process_tokens;
  if (std::ranges::count(tokens, process_token) > 0) return;
  if (tokens.size() >= kMaxDepartedProcessCount) tokens.erase(tokens.begin());
  tokens.push_back(process_token);
}

}  // namespace

bool request_coordinator_exit(StateChange& change, proto::ClusterNodeRecord& coordinator,
                              const std::string& reason) {
  if (coordinator.exit_reason().empty()) {
    coordinator.set_exit_reason(reason);
    coordinator.set_exit_request_time(change.wall_time);
    change.mark_changed(coordinator);
  }
  // The difference wraps around after a backward step of the clock, which ends the wait.
  return change.wall_time - coordinator.exit_request_time() >= kExitDelayNanoseconds;
}

void record_departure(StateChange& change, const proto::ClusterNodeRecord& node) {
  if (get_node_role(node) != NodeRole::kCoordinator || node.is_removed()) return;
  change.next.departure_version = change.next.version;
  // A process that only outdated metadata has displaced can register again.
  if (!node.exit_reason().empty()) add_departed_process(change.next, node.process_token());
}

void adopt_departures(StateChange& change, const proto::ClusterMapDelta& map) {
  ClusterState& state = change.next;
  state.departure_version = std::max(state.departure_version, map.departure_version());
  for (const uint64_t token : map.departed_process_tokens()) add_departed_process(state, token);
  for (auto& [id, node] : state.nodes) {
    if (!has_departed(state, node)) continue;
    record_departure(change, node);
    node.set_is_removed(true);
    node.set_is_alive(false);
  }
}

void expire_departure(StateChange& change) {
  ClusterState& state = change.next;
  if (state.departure_version == 0) return;
  const auto can_have_confirmed = [&](NodeId id) {
    const proto::ClusterNodeRecord& worker = change.get_node(id);
    return !worker.is_abandoned() && !change.monitor.has_reported_departure(
                                         worker, state.departure_version, kDepartureGracePeriod);
  };
  for (const proto::ClusterShardRecord& shard : state.shards) {
    for (const std::span<const NodeId> replicas : {get_replicas(shard), get_old_replicas(shard)}) {
      if (2 * std::ranges::count_if(replicas, can_have_confirmed) > std::ssize(replicas)) return;
    }
  }
  state.departure_version = 0;
  change.is_changed = true;
}

}  // namespace tessera
