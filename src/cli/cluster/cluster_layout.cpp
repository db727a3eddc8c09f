#include "cli/cluster/cluster_layout.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <system_error>
#include <utility>

#include "cli/certificates.h"
#include "cli/cluster/port_allocator.h"
#include "cli/local_files.h"
#include "cli/machine_resources.h"
#include "cli/node_commands.h"
#include "controller/controller.h"
#include "runtime/tls_context.h"
#include "worker/worker.h"

namespace tessera {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocalNode, name, role, internal_port, http_port,
                                                sql_port, etcd_client_port, plaintext_peer_port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterLayout, cluster_name, port, shared_port,
                                   initial_worker_count, shard_count, replica_count,
                                   worker_thread_count, coordinator_thread_count, has_spare_threads,
                                   memory_size_mib, cache_size_mib, replacement_delay_seconds,
                                   decision_retention_seconds, is_initialized, nodes)

namespace {

namespace fs = std::filesystem;

constexpr const char* kLayoutFileName = "cluster.json";
constexpr int kFormatVersion = 2;
// In this version, etcd has no ports for TLS.
constexpr int kPlaintextFormatVersion = 1;
constexpr uint32_t kEtcdMemberCount = 3;
constexpr uint32_t kControllerCount = 2;
constexpr uint32_t kDefaultCoordinatorCount = 2;
constexpr uint16_t kDefaultPort = 5433;

std::string generate_random_hex(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  if (getentropy(bytes.data(), bytes.size()) != 0) {
    throw std::system_error(errno, std::generic_category(), "could not generate random bytes");
  }
  return absl::BytesToHexString(bytes);
}

PortAllocator create_port_allocator(const ClusterLayout& layout) {
  std::set<uint16_t> reserved_ports = {layout.port, layout.shared_port};
  for (const LocalNode& node : layout.nodes) {
    for (const uint16_t port : node.list_ports()) reserved_ports.insert(port);
  }
  return {layout.port, std::move(reserved_ports)};
}

// Gives the etcd members of kPlaintextFormatVersion their ports for TLS.
void add_etcd_tls_ports(ClusterLayout& layout) {
  PortAllocator ports = create_port_allocator(layout);
  for (LocalNode& node : layout.nodes) {
    if (node.role != kEtcdRole || node.etcd_client_port != 0) continue;
    node.etcd_client_port = ports.allocate_port();
    node.plaintext_peer_port = std::exchange(node.internal_port, ports.allocate_port());
  }
}

void add_shared_port(ClusterLayout& layout) {
  if (layout.shared_port == 0) layout.shared_port = create_port_allocator(layout).allocate_port();
}

// Adds nodes of `role` until there are `node_count`.
void add_nodes(ClusterLayout& layout, std::string_view role, size_t node_count) {
  PortAllocator ports = create_port_allocator(layout);
  for (size_t index = 0; layout.find_nodes(role).size() < node_count; ++index) {
    const std::string name = fmt::format("{}-{}", role, index + 1);
    if (std::ranges::count(layout.nodes, name, &LocalNode::name) > 0) continue;
    LocalNode node{.name = name,
                   .role = std::string(role),
                   .internal_port = ports.allocate_port(),
                   .http_port = ports.allocate_port()};
    if (role == kCoordinatorRole) node.sql_port = index == 0 ? layout.port : ports.allocate_port();
    if (role == kEtcdRole) node.etcd_client_port = ports.allocate_port();
    layout.nodes.push_back(std::move(node));
  }
}

ClusterLayout create_layout(const fs::path& directory, const ClusterSettings& settings) {
  BootstrapOptions size;
  size.worker_count = settings.worker_count.value_or(size.worker_count);
  size.shard_count = settings.shard_count.value_or(size.shard_count);
  size.replica_count = settings.replica_count.value_or(size.replica_count);
  validate_bootstrap_options(size);
  const uint32_t coordinator_count = settings.coordinator_count.value_or(kDefaultCoordinatorCount);

  // About half of the cores get a worker's loop, and an eighth is left to logs and compactions.
  // More loops would only make the batches smaller (journal/cpu-per-transaction.md).
  const uint32_t core_count = count_available_cores();
  const uint32_t worker_thread_count = std::max(core_count * 9 / 16 / size.worker_count, 1U);
  const uint32_t worker_core_count = std::min(core_count, worker_thread_count * size.worker_count);
  const uint32_t remaining_core_count =
      std::min(worker_core_count,
               core_count - std::min(core_count, worker_core_count + core_count / 16 * 2));
  const uint64_t memory_size_mib = settings.memory_size_mib.value_or(
      std::max(get_available_memory_mib() * 3 / 4 / size.worker_count, kMinMemorySizeMib));
  ClusterLayout layout{
      .directory = fs::absolute(directory).lexically_normal(),
      .cluster_name = "local-" + generate_random_hex(4),
      .port = settings.port.value_or(kDefaultPort),
      .initial_worker_count = size.worker_count,
      .shard_count = size.shard_count,
      .replica_count = size.replica_count,
      .worker_thread_count = settings.worker_thread_count.value_or(worker_thread_count),
      .coordinator_thread_count = settings.coordinator_thread_count.value_or(
          std::max(remaining_core_count / coordinator_count, 1U)),
      .has_spare_threads = !settings.coordinator_thread_count.has_value(),
      .memory_size_mib = memory_size_mib,
      .cache_size_mib = settings.cache_size_mib.value_or(memory_size_mib),
      .replacement_delay_seconds =
          settings.replacement_delay_seconds.value_or(ControllerOptions().replacement_delay / 1s),
      .decision_retention_seconds =
          settings.decision_retention_seconds.value_or(WorkerOptions().decision_retention / 1s)};
  add_nodes(layout, kEtcdRole, kEtcdMemberCount);
  add_nodes(layout, kControllerRole, kControllerCount);
  add_nodes(layout, kCoordinatorRole, coordinator_count);
  add_nodes(layout, kWorkerRole, size.worker_count);
  add_shared_port(layout);
  return layout;
}

template <typename T>
void check_setting(const ClusterLayout& layout, std::string_view flag, std::optional<T> requested,
                   T recorded) {
  if (!requested.has_value() || *requested == recorded) return;
  throw std::runtime_error(
      fmt::format("{} {} conflicts with the cluster in \"{}\", which has {}; omit the flag or use "
                  "another data directory",
                  flag, *requested, layout.directory.string(), recorded));
}

void extend_role(ClusterLayout& layout, std::string_view role, std::optional<uint32_t> node_count) {
  add_nodes(layout, role, node_count.value_or(0));
  check_setting<uint32_t>(layout, fmt::format("--{}s", role), node_count,
                          layout.find_nodes(role).size());
}

}  // namespace

std::vector<LocalNode> ClusterLayout::find_nodes(std::string_view role) const {
  std::vector<LocalNode> matches;
  std::ranges::copy_if(nodes, std::back_inserter(matches),
                       [role](const LocalNode& node) { return node.role == role; });
  return matches;
}

bool ClusterLayout::has_certificates() const {
  return fs::exists(get_tls_directory() / kNodeCertificateFileName);
}

ClusterLayout load_layout(const fs::path& directory) {
  const fs::path path = directory / kLayoutFileName;
  if (!fs::exists(path)) {
    throw std::runtime_error(
        fmt::format("\"{}\" contains no cluster: {} is missing; run `tessera cluster start` first",
                    directory.string(), kLayoutFileName));
  }
  try {
    auto json = nlohmann::json::parse(read_file(path));
    if (json.at("format_version") != kFormatVersion &&
        json["format_version"] != kPlaintextFormatVersion) {
      throw std::runtime_error(fmt::format("\"{}\" has format version {}; expected {}",
                                           path.string(), json["format_version"].dump(),
                                           kFormatVersion));
    }
    // Release 0.1 did not record these.
    json.emplace("shared_port", 0);
    json.emplace("has_spare_threads", false);
    auto layout = json.get<ClusterLayout>();
    layout.directory = fs::absolute(directory).lexically_normal();
    return layout;
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("\"{}\" is malformed: {}", path.string(), error.what()));
  }
}

ClusterLayout plan_layout(const fs::path& directory, const ClusterSettings& settings) {
  if (!fs::exists(directory / kLayoutFileName)) return create_layout(directory, settings);
  ClusterLayout layout = load_layout(directory);
  check_setting(layout, "--shards", settings.shard_count, layout.shard_count);
  check_setting(layout, "--replicas", settings.replica_count, layout.replica_count);
  check_setting(layout, "--port", settings.port, layout.port);
  check_setting(layout, "--threads or --worker-threads", settings.worker_thread_count,
                layout.worker_thread_count);
  check_setting(layout, "--threads or --coordinator-threads", settings.coordinator_thread_count,
                layout.coordinator_thread_count);
  check_setting(layout, "--memory-mib", settings.memory_size_mib, layout.memory_size_mib);
  check_setting(layout, "--cache-mib", settings.cache_size_mib, layout.cache_size_mib);
  check_setting(layout, "--replacement-delay", settings.replacement_delay_seconds,
                layout.replacement_delay_seconds);
  check_setting(layout, "--decision-retention", settings.decision_retention_seconds,
                layout.decision_retention_seconds);
  add_etcd_tls_ports(layout);
  add_shared_port(layout);
  extend_role(layout, kCoordinatorRole, settings.coordinator_count);
  // `admin remove` can have removed the last one.
  add_nodes(layout, kCoordinatorRole, /*node_count=*/1);
  extend_role(layout, kWorkerRole, settings.worker_count);
  return layout;
}

void save_layout(const ClusterLayout& layout) {
  if (!fs::exists(layout.get_password_path())) {
    replace_file(layout.get_password_path(), generate_random_hex(16) + "\n");
  }
  if (!layout.has_certificates()) {
    const fs::path tls_directory = layout.get_tls_directory();
    issue_node_certificate(tls_directory.parent_path(), tls_directory.filename());
  }
  nlohmann::json json = layout;
  json["format_version"] = kFormatVersion;
  replace_file(layout.directory / kLayoutFileName, json.dump(2) + "\n");
}

}  // namespace tessera
