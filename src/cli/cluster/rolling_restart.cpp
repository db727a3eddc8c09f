#include "cli/cluster/rolling_restart.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <span>
#include <stdexcept>
#include <vector>

#include "cli/cluster/cluster_launcher.h"
#include "cli/cluster/cluster_probe.h"
#include "cli/cluster/node_process.h"
#include "cli/cluster/port_allocator.h"
#include "common/cluster_version.h"

namespace tessera {
namespace {

constexpr std::chrono::seconds kExitPollInterval{1};

// Returns the nodes in the order of their restarts, or throws if this binary cannot join them.
std::vector<LocalNode> plan_restarts(const ClusterLayout& layout,
                                     const ControllerEndpoints& controllers) {
  std::vector<LocalNode> nodes;
  std::vector<LocalNode> leaders;
  std::string failure = "none is the leader";
  for (const LocalNode& node : layout.find_nodes(kControllerRole)) {
    const auto result = call_controller(controllers, format_loopback_address(node.internal_port));
    if (result.error) failure = result.error->message;
    (result.response.is_leader() ? leaders : nodes).push_back(node);
    const std::string conflict = describe_version_conflict(
        get_supported_versions(),
        decode_cluster_version(result.response.required_cluster_version()));
    if (!conflict.empty()) throw std::runtime_error(conflict);
  }
  if (leaders.empty()) {
    throw std::runtime_error(fmt::format(
        "no leading controller answers: {}\nFor a stopped cluster, run `cluster start`. For one of "
        "release 0.8 or earlier, run `cluster stop` before that.",
        failure));
  }
  // With the leader last, the leadership changes once.
  for (const auto& group :
       {leaders, layout.find_nodes(kWorkerRole), layout.find_nodes(kCoordinatorRole)}) {
    nodes.insert(nodes.end(), group.begin(), group.end());
  }
  // A rollback begins with the node that the new binary has failed to start.
  const auto stopped_node = std::ranges::find_if(
      nodes, [&](const LocalNode& node) { return !find_running_pid(layout, node); });
  if (stopped_node != nodes.end()) std::rotate(nodes.begin(), stopped_node, stopped_node + 1);
  return nodes;
}

// Starts those of `pending_nodes` that exit meanwhile, because an interrupted upgrade can have left
// one stopping. The exit of a node that has been restarted ends the upgrade.
void require_current_replicas(const ClusterLayout& layout, const ControllerEndpoints& controllers,
                              std::span<const LocalNode> pending_nodes,
                              std::chrono::seconds timeout) {
  wait_for_new_heartbeats(controllers);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    const std::string condition = wait_for_replicas(controllers, kExitPollInterval);
    if (condition.empty()) return;
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error(fmt::format("the upgrade has stopped, because after {} s, {}",
                                           timeout.count(), condition));
    }
    for (const LocalNode& node : pending_nodes) {
      if (!find_running_pid(layout, node)) restart_node(layout, node, timeout);
    }
  }
}

}  // namespace

void restart_nodes_in_turn(const ClusterLayout& layout, std::chrono::seconds timeout) {
  const ControllerEndpoints controllers = load_controller_endpoints(layout);
  const std::vector<LocalNode> nodes = plan_restarts(layout, controllers);
  if (layout.replica_count < 3 || layout.find_nodes(kCoordinatorRole).size() < 2) {
    fmt::print(stderr,
               "With fewer than 3 replicas or 2 coordinators, restarts interrupt clients.\n");
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    const LocalNode& node = nodes[index];
    if (node.role == kWorkerRole && find_running_pid(layout, node))
      require_current_replicas(layout, controllers, std::span(nodes).subspan(index), timeout);
    restart_node(layout, node, timeout);
    fmt::print("Restarted {}.\n", node.name);
    std::fflush(stdout);
  }
  require_current_replicas(layout, controllers, {}, timeout);
}

}  // namespace tessera
