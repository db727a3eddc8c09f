#include "cli/cluster/cluster_launcher.h"

#include <fmt/core.h>
#include <sys/wait.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <map>
#include <stdexcept>
#include <thread>
#include <utility>

#include "cli/cluster/cluster_probe.h"
#include "cli/cluster/etcd_membership.h"
#include "cli/cluster/node_arguments.h"
#include "cli/cluster/node_process.h"
#include "cli/cluster/port_allocator.h"
#include "cli/controller_probe.h"

namespace tessera {
namespace {

using std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPollInterval{50};
constexpr std::chrono::seconds kProgressInterval{5};
// A killed process can release its ports slightly later than its pid file.
constexpr std::chrono::milliseconds kPortReleaseTimeout{500};
// Covers the catch-up after a restart, but not the copy of a large worker.
constexpr std::chrono::seconds kCatchUpTimeout{10};
constexpr size_t kLogExcerptLineCount = 5;

void check_ports(std::string_view node_name, const std::vector<uint16_t>& ports) {
  const auto deadline = steady_clock::now() + kPortReleaseTimeout;
  for (const uint16_t port : ports) {
    if (port == 0) continue;
    while (const std::error_code error = probe_port(port)) {
      if (steady_clock::now() > deadline) {
        throw std::runtime_error(fmt::format("{} cannot listen on port {} of {}: {}", node_name,
                                             port, kLoopbackHost, error.message()));
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }
}

// Returns the last `line_count` lines of the file at `path` that start at or after `start_offset`
// and contain `substring`.
std::string read_log_excerpt(const std::filesystem::path& path, uintmax_t start_offset,
                             size_t line_count = kLogExcerptLineCount,
                             std::string_view substring = "") {
  std::ifstream file(path);
  file.seekg(static_cast<std::streamoff>(start_offset));
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    if (line.find(substring) == std::string::npos) continue;
    lines.push_back(std::move(line));
    if (lines.size() > line_count) lines.pop_front();
  }
  std::string excerpt;
  for (const std::string& line : lines) excerpt += "\n  " + line;
  return excerpt;
}

class ClusterLauncher {
 public:
  explicit ClusterLauncher(const ClusterLayout& layout) : layout_(layout) {}

  void run_until_ready(std::chrono::seconds timeout) {
    const auto start_time = steady_clock::now();
    auto progress_time = start_time;
    while (true) {
      check_started_nodes();
      // Repeated, because a node that was just killed can still have counted as running.
      std::string pending_condition = start_stopped_nodes();
      if (pending_condition.empty()) pending_condition = find_pending_condition();
      if (pending_condition.empty()) return;

      const auto now = steady_clock::now();
      if (now - start_time > timeout) {
        throw std::runtime_error(fmt::format(
            "the cluster is not ready after {} s: {}; see {}{}", timeout.count(), pending_condition,
            (layout_.directory / "logs").string(), describe_worker_errors()));
      }
      if (now - progress_time > kProgressInterval) {
        progress_time = now;
        fmt::print(stderr, "Waiting: {}\n", pending_condition);
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  // The next run_until_ready starts the nodes again.
  void stop_role(std::string_view role) {
    const std::vector<LocalNode> nodes = layout_.find_nodes(role);
    stop_nodes(layout_, nodes);
    for (const LocalNode& node : nodes) children_.erase(node.name);
  }

  [[nodiscard]] std::vector<LocalNode> get_started_nodes() const {
    std::vector<LocalNode> nodes = layout_.nodes;
    std::erase_if(nodes, [this](const LocalNode& node) { return !children_.contains(node.name); });
    return nodes;
  }

 private:
  struct Child {
    pid_t pid = 0;
    // The size of the log file before the process started.
    uintmax_t log_offset = 0;
  };

  // Returns why a node could not be started yet, or an empty string.
  std::string start_stopped_nodes() {
    std::string pending_condition;
    for (const LocalNode& node : layout_.nodes) {
      if (children_.contains(node.name) || find_running_pid(layout_, node)) continue;
      if (needs_etcd_rejoin(layout_, node)) {
        try {
          replace_etcd_member(layout_, node);
        } catch (const std::runtime_error& error) {
          pending_condition =
              fmt::format("{} has lost its data and could not rejoin: {}", node.name, error.what());
          continue;
        }
      }
      check_ports(node.name, node.list_ports());
      const std::filesystem::path log_path = layout_.get_log_path(node);
      const uintmax_t log_offset = exists(log_path) ? file_size(log_path) : 0;
      children_[node.name] = {spawn_node(layout_, node, build_node_command(layout_, node)),
                              log_offset};
    }
    return pending_condition;
  }

  void check_started_nodes() const {
    for (const LocalNode& node : get_started_nodes()) {
      const Child& child = children_.at(node.name);
      int status = 0;
      if (waitpid(child.pid, &status, WNOHANG) != child.pid) continue;
      const std::filesystem::path log_path = layout_.get_log_path(node);
      throw std::runtime_error(
          fmt::format("{} exited during startup with {} {}; {} ends with:{}", node.name,
                      WIFSIGNALED(status) ? "signal" : "status",
                      WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status),
                      log_path.string(), read_log_excerpt(log_path, child.log_offset)));
    }
  }

  // Returns the last error that each worker has logged since this launcher started it.
  [[nodiscard]] std::string describe_worker_errors() const {
    std::string errors;
    for (const LocalNode& node : get_started_nodes()) {
      if (node.role != kWorkerRole) continue;
      errors += read_log_excerpt(layout_.get_log_path(node), children_.at(node.name).log_offset,
                                 /*line_count=*/1, R"("level":"error")");
    }
    return errors.empty() ? "" : ", where the last errors of the workers are:" + errors;
  }

  // Returns what the cluster is waiting for, or an empty string if it is ready.
  [[nodiscard]] std::string find_pending_condition() const {
    for (const LocalNode& node : layout_.nodes) {
      if (!is_node_healthy(node)) return node.name + " does not pass its health check";
    }
    const std::optional<proto::ClusterStatusResponse> status =
        fetch_controller_status(load_controller_endpoints(layout_));
    if (!status || status->shard_count() == 0) return describe_unavailability(status);
    const auto describe_unready_node = [&](std::string_view role) -> std::string {
      for (const LocalNode& node : layout_.find_nodes(role)) {
        if (std::ranges::count(status->ready_nodes(), node.name) == 0) {
          return node.name + " does not have the current shard map";
        }
      }
      return "";
    };
    // In the order of dependency: a coordinator is not ready until a shard has given it an id
    // block.
    std::string condition = describe_unready_node(kWorkerRole);
    if (condition.empty()) condition = describe_unavailability(status);
    return condition.empty() ? describe_unready_node(kCoordinatorRole) : condition;
  }

  const ClusterLayout& layout_;
  std::map<std::string, Child> children_;
};

}  // namespace

size_t launch_cluster(ClusterLayout& layout, std::chrono::seconds timeout) {
  // A busy port or a missing program is reported before any setting is recorded.
  for (const LocalNode& node : layout.nodes) {
    if (find_running_pid(layout, node)) continue;
    check_ports(node.name, node.list_ports());
    build_node_command(layout, node);
  }
  // Otherwise the coordinators could share the port with those of another cluster.
  if (std::ranges::none_of(layout.find_nodes(kCoordinatorRole), [&layout](const LocalNode& node) {
        return find_running_pid(layout, node).has_value();
      })) {
    check_ports("the coordinators", {layout.shared_port});
  }
  // Nodes that run without the new certificates could not communicate with the others.
  if (!layout.has_certificates()) stop_nodes(layout, layout.nodes);
  save_layout(layout);

  ClusterLauncher launcher(layout);
  try {
    launcher.run_until_ready(timeout);
    if (migrate_etcd_peer_urls(layout)) {
      launcher.stop_role(kEtcdRole);
      save_layout(layout);
      launcher.run_until_ready(timeout);
    }
    if (!std::exchange(layout.is_initialized, true)) save_layout(layout);
  } catch (const std::exception&) {
    stop_nodes(layout, launcher.get_started_nodes());
    throw;
  }
  const std::string condition =
      wait_for_replicas(load_controller_endpoints(layout), kCatchUpTimeout);
  if (!condition.empty()) {
    fmt::print(stderr, "Run `tessera admin wait` before you stop a worker: {}\n", condition);
  }
  return launcher.get_started_nodes().size();
}

void restart_node(const ClusterLayout& layout, const LocalNode& node,
                  std::chrono::seconds timeout) {
  stop_node_gracefully(layout, node);
  ClusterLauncher(layout).run_until_ready(timeout);
}

}  // namespace tessera
