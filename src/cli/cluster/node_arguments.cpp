#include "cli/cluster/node_arguments.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cstdlib>
#include <stdexcept>

#include "cli/cluster/etcd_membership.h"
#include "cli/cluster/port_allocator.h"

#include "cli/machine_resources.h"
#include "runtime/tls_context.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

std::string find_etcd_program() {
  const char* search_path = std::getenv("PATH");
  for (const auto directory : absl::StrSplit(search_path == nullptr ? "" : search_path, ':')) {
    const fs::path path = fs::absolute(fs::path(std::string(directory)) / "etcd");
    if (access(path.c_str(), X_OK) == 0 && fs::is_regular_file(path)) return path;
  }
  throw std::runtime_error(
      "could not find the program etcd in PATH; on Debian, install the package etcd-server");
}

std::string join_addresses(const ClusterLayout& layout, std::string_view role,
                           uint16_t LocalNode::* port) {
  std::vector<std::string> addresses;
  for (const LocalNode& node : layout.find_nodes(role)) {
    addresses.push_back(format_loopback_address(node.*port));
  }
  return absl::StrJoin(addresses, ",");
}

std::vector<std::string> build_etcd_command(const ClusterLayout& layout, const LocalNode& node) {
  std::vector<std::string> members;
  for (const LocalNode& member : layout.find_nodes(kEtcdRole)) {
    members.push_back(member.name + "=" + format_peer_url(member));
  }
  const std::string client_url = "https://" + format_loopback_address(node.etcd_client_port);
  std::vector<std::string> command = {
      find_etcd_program(), "--name=" + node.name,
      "--data-dir=" + layout.get_data_directory(node).string(),
      "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
      "--listen-metrics-urls=http://" + format_loopback_address(node.http_port),
      "--listen-peer-urls=" + format_peer_listen_urls(node),
      "--initial-advertise-peer-urls=" + format_peer_url(node),
      "--initial-cluster=" + absl::StrJoin(members, ","),
      "--initial-cluster-token=" + layout.cluster_name,
      fmt::format("--initial-cluster-state={}",
                  needs_etcd_rejoin(layout, node) ? "existing" : "new"),
      "--pre-vote",
      // etcd keeps this many log entries in memory.
      "--snapshot-count=10000", "--logger=zap"};
  const std::string tls_directory = layout.get_tls_directory();
  for (const std::string_view prefix : {"--", "--peer-"}) {
    command.insert(
        command.end(),
        {fmt::format("{}client-cert-auth", prefix),
         fmt::format("{}trusted-ca-file={}/{}", prefix, tls_directory,
                     kAuthorityCertificateFileName),
         fmt::format("{}cert-file={}/{}", prefix, tls_directory, kNodeCertificateFileName),
         fmt::format("{}key-file={}/{}", prefix, tls_directory, kNodeKeyFileName)});
  }
  return command;
}

}  // namespace

std::vector<std::string> build_node_command(const ClusterLayout& layout, const LocalNode& node) {
  if (node.role == kEtcdRole) return build_etcd_command(layout, node);
  std::vector<std::string> command = {fs::read_symlink("/proc/self/exe"), node.role};
  const auto add_flag = [&command](std::string_view flag, const auto& value) {
    command.push_back(fmt::format("{}={}", flag, value));
  };
  add_flag("--name", node.name);
  add_flag("--cluster-name", layout.cluster_name);
  add_flag("--data-dir", layout.get_data_directory(node).string());
  add_flag("--tls-dir", layout.get_tls_directory().string());
  add_flag("--listen", format_loopback_address(node.internal_port));
  add_flag("--http-listen", format_loopback_address(node.http_port));
  if (node.role == kControllerRole) {
    add_flag("--etcd", join_addresses(layout, kEtcdRole, &LocalNode::etcd_client_port));
    add_flag("--workers", layout.initial_worker_count);
    add_flag("--shards", layout.shard_count);
    add_flag("--replicas", layout.replica_count);
    add_flag("--replacement-delay", layout.replacement_delay_seconds);
    return command;
  }
  add_flag("--memory-mib", layout.memory_size_mib);
  add_flag("--controllers", join_addresses(layout, kControllerRole, &LocalNode::internal_port));
  size_t loop_count = 0;
  for (const LocalNode& other : layout.nodes) {
    if (other.role == kWorkerRole) loop_count += layout.worker_thread_count;
    if (other.role == kCoordinatorRole) loop_count += layout.coordinator_thread_count;
  }
  if (loop_count >= count_available_cores()) add_flag("--busy-poll-microseconds", 0);
  if (node.role == kWorkerRole) {
    add_flag("--threads", layout.worker_thread_count);
    add_flag("--cache-mib", layout.cache_size_mib);
    add_flag("--decision-retention", layout.decision_retention_seconds);
  } else {
    add_flag("--threads", layout.coordinator_thread_count);
    add_flag("--sql-listen", format_loopback_address(node.sql_port));
    add_flag("--password-file", layout.get_password_path().string());
    add_flag("--shared-sql-listen", format_loopback_address(layout.shared_port));
    std::vector<LocalNode> peers = layout.find_nodes(kCoordinatorRole);
    std::erase_if(peers, [&node](const LocalNode& peer) { return peer.name == node.name; });
    if (layout.has_spare_threads && !peers.empty() &&
        peers.size() <= layout.coordinator_thread_count) {
      add_flag("--spare-threads", layout.coordinator_thread_count / peers.size());
      for (const LocalNode& peer : peers)
        add_flag("--peer-lock-file", layout.get_pid_path(peer).string());
    }
  }
  return command;
}

}  // namespace tessera
