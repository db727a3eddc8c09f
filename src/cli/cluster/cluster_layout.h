#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tessera {

inline constexpr std::string_view kEtcdRole = "etcd";
inline constexpr std::string_view kControllerRole = "controller";
inline constexpr std::string_view kWorkerRole = "worker";
inline constexpr std::string_view kCoordinatorRole = "coordinator";

// One process of a local cluster.
struct LocalNode {
  std::string name;
  std::string role;
  // The RPC port, or etcd's peer port.
  uint16_t internal_port = 0;
  // Serves /health.
  uint16_t http_port = 0;
  // Coordinators only.
  uint16_t sql_port = 0;
  // etcd only.
  uint16_t etcd_client_port = 0;
  // The peer port without TLS of a member that release 0.1 created, until it has been migrated.
  uint16_t plaintext_peer_port = 0;

  // Unused ports are 0.
  [[nodiscard]] std::vector<uint16_t> list_ports() const {
    return {sql_port, internal_port, http_port, etcd_client_port, plaintext_peer_port};
  }
};

// The flags of `cluster start`. An unset value means the recorded one, or else the default.
struct ClusterSettings {
  std::optional<uint32_t> worker_count;
  std::optional<uint32_t> coordinator_count;
  std::optional<uint32_t> shard_count;
  std::optional<uint32_t> replica_count;
  std::optional<uint16_t> port;
  std::optional<uint32_t> worker_thread_count;
  std::optional<uint32_t> coordinator_thread_count;
  std::optional<uint64_t> memory_size_mib;
  std::optional<uint64_t> cache_size_mib;
  std::optional<uint32_t> replacement_delay_seconds;
  std::optional<uint32_t> decision_retention_seconds;
};

// The nodes, settings and files of a local cluster, as recorded in its directory.
struct ClusterLayout {
  // Absolute. Not recorded, so that a stopped cluster can be moved.
  std::filesystem::path directory;
  std::string cluster_name;
  uint16_t port = 0;
  // All coordinators listen on it. 0 until a release after 0.1 has started the cluster.
  uint16_t shared_port = 0;
  uint32_t initial_worker_count = 0;
  uint32_t shard_count = 0;
  uint32_t replica_count = 0;
  uint32_t worker_thread_count = 0;
  uint32_t coordinator_thread_count = 0;
  // Whether the other coordinators use the cores of a stopped one. An explicit thread count is a
  // limit.
  bool has_spare_threads = false;
  uint64_t memory_size_mib = 0;
  uint64_t cache_size_mib = 0;
  uint32_t replacement_delay_seconds = 0;
  uint32_t decision_retention_seconds = 0;
  // True once the cluster has accepted writes.
  bool is_initialized = false;
  std::vector<LocalNode> nodes;

  [[nodiscard]] std::vector<LocalNode> find_nodes(std::string_view role) const;
  [[nodiscard]] std::filesystem::path get_data_directory(const LocalNode& node) const {
    return directory / node.name;
  }
  [[nodiscard]] std::filesystem::path get_log_path(const LocalNode& node) const {
    return directory / "logs" / (node.name + ".log");
  }
  [[nodiscard]] std::filesystem::path get_pid_path(const LocalNode& node) const {
    return directory / "run" / (node.name + ".pid");
  }
  [[nodiscard]] std::filesystem::path get_password_path() const { return directory / "password"; }
  [[nodiscard]] std::filesystem::path get_tls_directory() const {
    return directory / "tls" / "localhost";
  }
  // False until a release after 0.1 has started the cluster.
  [[nodiscard]] bool has_certificates() const;
};

// These throw std::runtime_error that names the cause.

// Reads the layout of an existing cluster.
ClusterLayout load_layout(const std::filesystem::path& directory);
// Returns the layout that `cluster start` has to run: a new one, or the recorded one with any added
// nodes. Refuses settings that conflict with the recorded ones. Writes nothing.
ClusterLayout plan_layout(const std::filesystem::path& directory, const ClusterSettings& settings);
// Records `layout`, and generates the password and the certificates if there are none.
void save_layout(const ClusterLayout& layout);

}  // namespace tessera
