#include "controller/coordinator_exit.h"

#include "metadata/cluster_view.h"

namespace tessera {
namespace {

constexpr uint64_t kExitDelayNanoseconds = Duration(1500ms).count();
constexpr size_t kMaxDepartedProcessCount = 256;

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
  if (node.exit_reason().empty()) return;
  std::vector<uint64_t>& tokens = change.next.departed_process_tokens;
  if (tokens.size() >= kMaxDepartedProcessCount) tokens.erase(tokens.begin());
  tokens.push_back(node.process_token());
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
