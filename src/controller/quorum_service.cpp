#include "controller/quorum_service.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "runtime/task_group.h"

namespace tessera {
namespace {

constexpr Duration kShardCeilingTimeout = 1s;
// While its inputs do not change, the planner runs at intervals that double up to these.
constexpr Duration kMaxUnsettledPlanningInterval = 1s;
constexpr Duration kMaxSettledPlanningInterval = 5min;

// Returns a value that changes with the quorum's record, and with each node's process and status.
auto list_planner_inputs(const ClusterState& state) {
  std::vector<std::tuple<uint64_t, bool, bool, bool>> nodes;
  for (const auto& [id, node] : state.nodes)
    nodes.emplace_back(node.incarnation(), node.is_alive(), node.is_draining(),
                       node.is_abandoned());
  return std::tuple(state.quorum.generation().number(), state.quorum.has_successor(),
                    state.quorum.shard_recovery_generation(), nodes,
                    // A recovery waits for the shards' primaries.
                    state.quorum.has_successor() ? state.version : 0);
}

std::string describe_quorum_state(const ClusterState& state, const proto::QuorumState& quorum) {
  const proto::QuorumGeneration& generation =
      quorum.has_successor() ? quorum.successor() : quorum.generation();
  std::vector<std::string> names;
  for (const proto::QuorumProcess& member : generation.members()) {
    const auto node = state.nodes.find(member.node_id());
    names.push_back(node != state.nodes.end() ? node->second.name() : member.address());
  }
  return fmt::format(
      "generation {} {}{} with {}", generation.number(),
      quorum.has_successor() ? "will start" : "starts",
      quorum.shard_recovery_generation() == generation.number() ? " from the shards" : "",
      fmt::join(names, ", "));
}

bool is_quorum_settled(const ClusterState& state) {
  return state.quorum.has_generation() && !state.quorum.has_successor() &&
         std::ranges::all_of(state.quorum.generation().members(),
                             std::bind_front(is_live_quorum_member, std::cref(state)));
}

}  // namespace

bool is_live_quorum_member(const ClusterState& state, const proto::QuorumProcess& member) {
  const auto node = state.nodes.find(member.node_id());
  return node != state.nodes.end() && node->second.is_alive() &&
         node->second.incarnation() == member.incarnation();
}

void write_quorum_status(const ClusterState& state, proto::ClusterStatusResponse& status) {
  const auto& members = state.quorum.generation().members();
  size_t live_count = 0;
  for (const proto::QuorumProcess& member : members) {
    const auto node = state.nodes.find(member.node_id());
    if (node == state.nodes.end()) continue;
    if (is_live_quorum_member(state, member)) {
      ++live_count;
    } else if (!node->second.is_alive()) {
      status.add_dead_quorum_members(node->second.name());
    } else if (std::ranges::count(status.lagging_nodes(), node->second.name()) == 0) {
      status.add_lagging_nodes(node->second.name());
    }
  }
  status.set_lacks_timestamp_quorum(live_count < get_quorum_majority(members.size()));
}

bool is_quorum_handover_pending(const ClusterState& state, const NodeMonitor& monitor,
                                NodeId worker_id) {
  const auto& members = state.quorum.generation().members();
  size_t remaining_node_count = 0;
  size_t remaining_member_count = 0;
  for (const proto::QuorumProcess& member : members) {
    const auto node = state.nodes.find(member.node_id());
    if (member.node_id() == worker_id || node == state.nodes.end() ||
        !monitor.is_responsive(node->second) || monitor.is_stopping(node->second)) {
      continue;
    }
    ++remaining_node_count;
    if (is_live_quorum_member(state, member)) ++remaining_member_count;
  }
  // Only the return of restarted members is certain to help. A whole cluster stops at once.
  const size_t majority = get_quorum_majority(members.size());
  return remaining_member_count < majority && remaining_node_count >= majority;
}

QuorumService::QuorumService(RpcNode& rpc_node, const ClusterState& state,
                             std::function<bool()> is_leader, std::function<void()> request_change)
    : rpc_node_(rpc_node),
      state_(state),
      is_leader_(std::move(is_leader)),
      request_change_(std::move(request_change)),
      planner_(rpc_node, std::bind_front(&QuorumService::fetch_shard_ceiling, this)) {
  rpc_node.get_loop().spawn_task(run_planner());
}

void QuorumService::apply_plan(StateChange& change) {
  const std::optional<Plan> plan = std::exchange(plan_, std::nullopt);
  if (!plan || plan->previous.SerializeAsString() != change.next.quorum.SerializeAsString()) return;
  spdlog::info("timestamp quorum: {}", describe_quorum_state(change.next, plan->next));
  change.next.quorum = plan->next;
  change.is_changed = true;
}

Task<> QuorumService::run_planner() {
  EventLoop& loop = rpc_node_.get_loop();
  decltype(list_planner_inputs(state_)) inputs;
  uint64_t map_version = 0;
  Duration interval = kMonitorTickInterval;
  TimePoint next_time;
  while (true) {
    // The state can have changed during the last plan.
    if (map_version == state_.version || !is_leader_() || state_.shards.empty())
      co_await state_changed_.wait_for_notification(loop, loop.get_time() + kMonitorTickInterval);
    client_->set_state(state_.quorum);
    if (!is_leader_() || state_.shards.empty()) continue;
    if (std::exchange(map_version, state_.version) != state_.version &&
        std::exchange(inputs, list_planner_inputs(state_)) != inputs) {
      interval = kMonitorTickInterval;
    } else if (loop.get_time() < next_time) {
      continue;
    }
    const proto::QuorumState previous = state_.quorum;
    map_ = {};
    apply_map_delta(build_map_delta(state_, 0), map_);
    std::optional<proto::QuorumState> next = co_await planner_.plan_next_state(previous, map_);
    const bool is_settled = !next && is_quorum_settled(state_);
    interval = std::min(interval * 2,
                        is_settled ? kMaxSettledPlanningInterval : kMaxUnsettledPlanningInterval);
    next_time = loop.get_time() + interval;
    if (!next) continue;
    plan_ = Plan{previous, std::move(*next)};
    request_change_();
  }
}

Task<std::optional<Timestamp>> QuorumService::fetch_shard_ceiling() {
  // By node and loop.
  std::map<std::pair<NodeId, uint32_t>, proto::ShardCeilingRequest> requests;
  for (ShardId shard_id = 0; shard_id < map_.shards.size(); ++shard_id) {
    const auto node = map_.nodes.find(map_.shards[shard_id].primary);
    if (node == map_.nodes.end() || !node->second.is_alive) co_return std::nullopt;
    proto::ShardCeilingRequest& request = requests[{
        node->first, get_owning_loop(shard_id, map_.shards.size(), node->second.loop_count)}];
    request.add_shard_ids(shard_id);
    request.set_map_version(map_.version);
  }
  std::vector<RpcResult<proto::ShardCeilingResponse>> results(requests.size());
  TaskGroup calls(rpc_node_.get_loop());
  size_t index = 0;
  for (const auto& [target, request] : requests) {
    RpcPeer& peer = rpc_node_.get_peer(map_.nodes.at(target.first).rpc_address, target.second);
    calls.start_task(peer.call_method<proto::ShardCeilingResponse>(request, kShardCeilingTimeout),
                     results[index++]);
  }
  co_await calls.wait_for_tasks();
  Timestamp timestamp = 0;
  for (const RpcResult<proto::ShardCeilingResponse>& result : results) {
    if (result.error) co_return std::nullopt;
    timestamp = std::max(timestamp, result.response.timestamp());
  }
  co_return timestamp;
}

}  // namespace tessera
