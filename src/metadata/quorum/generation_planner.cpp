#include "metadata/quorum/generation_planner.h"

#include <algorithm>

#include "metadata/quorum/member_selection.h"
#include "metadata/quorum/seal_counter.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

constexpr Duration kQuorumProbeTimeout = 500ms;

bool is_quorum_candidate(const NodeInfo& node) {
  return node.role != NodeRole::kController && node.is_alive && !node.is_abandoned;
}

bool has_several_workers(const ClusterMap& map) {
  return std::ranges::count_if(map.nodes, [](const auto& entry) {
           return entry.second.role == NodeRole::kWorker && !entry.second.is_abandoned;
         }) > 1;
}

}  // namespace

Task<std::optional<proto::QuorumState>> GenerationPlanner::plan_next_state(
    const proto::QuorumState& state, const ClusterMap& map) {
  const std::vector<MemberProbe> probes = co_await probe_members(state, map);
  for (const MemberProbe& probe : probes) {
    // The metadata has been restored, and has lost that record.
    if (probe.status && is_later_quorum_state(probe.status->seal(), state))
      co_return probe.status->seal();
  }
  if (state.has_successor()) co_return co_await finish_replacement(state, probes);
  co_return co_await name_successor(state, map, probes);
}

Task<GenerationPlanner::Status> GenerationPlanner::fetch_status(
    std::string address, const proto::QuorumStatusRequest& request) {
  auto result = co_await rpc_node_.get_peer(address, kMonitorLoopIndex)
                    .call_method<proto::QuorumStatusResponse>(request, kQuorumProbeTimeout);
  if (result.error) co_return std::nullopt;
  co_return std::move(result.response);
}

Task<GenerationPlanner::MemberProbe> GenerationPlanner::probe_member(
    const proto::QuorumProcess& member, const ClusterMap& map,
    const proto::QuorumStatusRequest& request) {
  const auto node = map.nodes.find(member.node_id());
  MemberProbe probe{.has_ended = node != map.nodes.end() && node->second.is_abandoned};
  std::vector<std::string> addresses{member.address()};
  if (node != map.nodes.end() && node->second.rpc_address != member.address())
    addresses.push_back(node->second.rpc_address);
  for (const std::string& address : addresses) {
    Status status = co_await fetch_status(address, request);
    if (!status) continue;
    if (status->process_id() == member.process_id())
      co_return MemberProbe{.status = std::move(status)};
    // Two processes share neither a data directory nor an address. A process that has only the
    // member's name proves nothing, because the member can still run on another machine.
    if (status->disk_id() == member.disk_id()) probe.restart_ceiling = status->disk_ceiling();
    if (status->predecessor().process_id() == member.process_id())
      probe.final_values = QuorumValues::read_message(status->predecessor());
    probe.has_ended |= probe.restart_ceiling || probe.final_values || address == member.address();
  }
  co_return probe;
}

Task<std::vector<GenerationPlanner::MemberProbe>> GenerationPlanner::probe_members(
    const proto::QuorumState& state, const ClusterMap& map) {
  proto::QuorumStatusRequest request;
  if (state.has_successor()) *request.mutable_seal() = state;
  std::vector<MemberProbe> probes(state.generation().members_size());
  TaskGroup calls(rpc_node_.get_loop());
  for (int index = 0; index < state.generation().members_size(); ++index)
    calls.start_task(probe_member(state.generation().members(index), map, request), probes[index]);
  co_await calls.wait_for_tasks();
  co_return probes;
}

Task<std::optional<proto::QuorumState>> GenerationPlanner::name_successor(
    const proto::QuorumState& state, const ClusterMap& map,
    const std::vector<MemberProbe>& probes) {
  std::vector<const NodeInfo*> candidates;
  for (const auto& [id, node] : map.nodes) {
    if (is_quorum_candidate(node)) candidates.push_back(&node);
  }
  std::vector<const NodeInfo*> live_members;
  size_t known_count = 0;
  for (int index = 0; index < state.generation().members_size(); ++index) {
    if (probes[index].status || probes[index].has_ended) ++known_count;
    const proto::QuorumProcess& member = state.generation().members(index);
    const auto node = std::ranges::find(candidates, member.node_id(), &NodeInfo::id);
    if (probes[index].status && node != candidates.end() &&
        (*node)->incarnation == member.incarnation()) {
      live_members.push_back(*node);
    }
  }
  // A successor cannot be withdrawn, so it is named only if the replacement can end.
  if (!probes.empty() && known_count < get_quorum_majority(probes.size())) co_return std::nullopt;

  const proto::QuorumStatusRequest request;
  while (!candidates.empty()) {
    const std::vector<const NodeInfo*> nodes = select_quorum_members(candidates, live_members);
    if (nodes.empty()) break;
    // The loss of a single member would outlast the return of the other workers.
    if (nodes.size() == 1 && probes.size() > 1 && has_several_workers(map) &&
        live_members.size() >= get_quorum_majority(probes.size())) {
      break;
    }
    // Equal generations are not exchanged.
    if (live_members.size() == probes.size() && !is_better_quorum(nodes, live_members)) break;
    std::vector<Status> statuses(nodes.size());
    TaskGroup calls(rpc_node_.get_loop());
    for (size_t index = 0; index < nodes.size(); ++index)
      calls.start_task(fetch_status(nodes[index]->rpc_address, request), statuses[index]);
    co_await calls.wait_for_tasks();

    proto::QuorumState next_state = state;
    proto::QuorumGeneration& successor = *next_state.mutable_successor();
    successor.set_number(state.generation().number() + 1);
    for (size_t index = 0; index < nodes.size(); ++index) {
      const Status& status = statuses[index];
      // A process must not count twice, even if the map has its address for two nodes.
      if (!status || std::ranges::count(successor.members(), status->process_id(),
                                        &proto::QuorumProcess::process_id) != 0) {
        std::erase(candidates, nodes[index]);
        continue;
      }
      proto::QuorumProcess& member = *successor.add_members();
      member.set_node_id(nodes[index]->id);
      member.set_address(nodes[index]->rpc_address);
      member.set_loop_count(nodes[index]->loop_count);
      member.set_incarnation(nodes[index]->incarnation);
      member.set_process_id(status->process_id());
      member.set_disk_id(status->disk_id());
    }
    if (successor.members_size() == std::ssize(nodes)) co_return next_state;
  }
  co_return std::nullopt;
}

Task<std::optional<proto::QuorumState>> GenerationPlanner::finish_replacement(
    const proto::QuorumState& state, const std::vector<MemberProbe>& probes) {
  // The first generation starts above the timestamps of the existing data.
  if (probes.empty()) co_return co_await start_from_shards(state, 0);
  SealCounter seals(state);
  size_t stopped_count = 0;
  size_t disk_count = 0;
  Timestamp disk_ceiling = 0;
  for (int index = 0; index < state.generation().members_size(); ++index) {
    const MemberProbe& probe = probes[index];
    const bool is_sealed = probe.status && seals.add_status(index, *probe.status);
    if (probe.final_values) seals.add_final_values(index, *probe.final_values);
    if (is_sealed || probe.has_ended) ++stopped_count;
    if (!is_sealed && !probe.restart_ceiling) continue;
    ++disk_count;
    disk_ceiling =
        std::max(disk_ceiling, is_sealed ? probe.status->disk_ceiling() : *probe.restart_ceiling);
  }
  if (seals.has_majority()) co_return seals.make_next_state();
  const size_t majority = get_quorum_majority(probes.size());
  // Silent members can still answer a client's rounds.
  if (stopped_count < majority) co_return std::nullopt;
  // These disks include two of every majority, so one of them can be an old copy.
  if (disk_count > majority) co_return start_successor(state, {disk_ceiling, disk_ceiling});
  co_return co_await start_from_shards(state, disk_ceiling);
}

Task<std::optional<proto::QuorumState>> GenerationPlanner::start_from_shards(
    const proto::QuorumState& state, Timestamp disk_ceiling) {
  if (state.has_generation() && state.shard_recovery_generation() != state.successor().number()) {
    proto::QuorumState fenced_state = state;
    fenced_state.set_shard_recovery_generation(state.successor().number());
    co_return fenced_state;
  }
  const std::optional<Timestamp> shard_ceiling = co_await fetch_shard_ceiling_();
  if (!shard_ceiling) co_return std::nullopt;
  const Timestamp start = std::max(disk_ceiling, *shard_ceiling + 1);
  co_return start_successor(state, {start, start});
}

}  // namespace tessera
