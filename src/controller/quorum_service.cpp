#include "controller/quorum_service.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "runtime/task_group.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

constexpr Duration kShardTimestampTimeout = 1s;
// While its inputs do not change, the planner runs at intervals that double up to these.
constexpr Duration kMaxUnsettledPlanningInterval = 1s;
constexpr Duration kMaxSettledPlanningInterval = 5min;

// Returns a value that changes with the quorum's record, and with each node's process and status.
auto list_planner_inputs(const ClusterState& state) {
  std::vector<std::tuple<uint64_t, bool, bool, bool>> nodes;
  for (const auto& [id, node] : state.nodes)
    nodes.emplace_back(node.incarnation(), node.is_alive(), node.is_draining(),
                       node.is_abandoned());
  return std::tuple(state.quorum.generation().number(), state.quorum.has_successor(), nodes);
}

}  // namespace

bool is_later_quorum_state(const proto::QuorumState& first, const proto::QuorumState& second) {
  return std::pair(first.generation().number(), first.has_successor()) >
         std::pair(second.generation().number(), second.has_successor());
}

QuorumService::QuorumService(RpcNode& rpc_node, const ClusterState& state,
                             std::function<bool()> is_leader, std::function<void()> request_change)
    : rpc_node_(rpc_node),
      state_(state),
      is_leader_(std::move(is_leader)),
      request_change_(std::move(request_change)),
      planner_(rpc_node, {.fetch_shard_ceiling = [this] { return fetch_shard_timestamp(); }}) {
  rpc_node.get_loop().spawn_task(run_planner());
}

void QuorumService::apply_plan(StateChange& change) {
  const std::optional<Plan> plan = std::exchange(plan_, std::nullopt);
  if (!plan || plan->previous.SerializeAsString() != change.next.quorum.SerializeAsString()) return;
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
    co_await loop.sleep_for(kMonitorTickInterval);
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
    const bool is_settled = !next && previous.has_generation() && !previous.has_successor();
    interval = std::min(interval * 2,
                        is_settled ? kMaxSettledPlanningInterval : kMaxUnsettledPlanningInterval);
    next_time = loop.get_time() + interval;
    if (!next) continue;
    plan_ = Plan{previous, std::move(*next)};
    request_change_();
  }
}

Task<std::optional<Timestamp>> QuorumService::fetch_shard_timestamp() {
  // By node and loop.
  std::map<std::pair<NodeId, uint32_t>, proto::SnapshotRequest> requests;
  for (ShardId shard_id = 0; shard_id < map_.shards.size(); ++shard_id) {
    const auto node = map_.nodes.find(map_.shards[shard_id].primary);
    if (node == map_.nodes.end() || !node->second.is_alive) co_return std::nullopt;
    proto::SnapshotRequest& request = requests[{
        node->first, get_owning_loop(shard_id, map_.shards.size(), node->second.loop_count)}];
    request.add_shard_ids(shard_id);
    request.set_is_announcement(true);
  }
  std::vector<RpcResult<proto::SnapshotResponse>> results(requests.size());
  TaskGroup calls(rpc_node_.get_loop());
  size_t index = 0;
  for (const auto& [target, request] : requests) {
    RpcPeer& peer = rpc_node_.get_peer(map_.nodes.at(target.first).rpc_address, target.second);
    calls.start_task(peer.call_method<proto::SnapshotResponse>(request, kShardTimestampTimeout),
                     results[index++]);
  }
  co_await calls.wait_for_tasks();
  Timestamp timestamp = 0;
  for (const RpcResult<proto::SnapshotResponse>& result : results) {
    if (result.error || !result.response.moved_shard_ids().empty()) co_return std::nullopt;
    timestamp = std::max(timestamp, result.response.timestamp());
  }
  co_return timestamp;
}

}  // namespace tessera
