#include "cli/cluster/cluster_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/admin_command.h"
#include "cli/cluster/cluster_launcher.h"
#include "cli/cluster/cluster_layout.h"
#include "cli/cluster/cluster_probe.h"
#include "cli/cluster/node_process.h"
#include "cli/cluster/port_allocator.h"
#include "cli/cluster/rolling_restart.h"
#include "cli/controller_probe.h"
#include "cli/local_files.h"
#include "cli/node_commands.h"
#include "controller/controller.h"
#include "coordinator/coordinator.h"

namespace tessera {
namespace {

constexpr uint32_t kMaxLocalNodeCount = 900;

struct ClusterArguments {
  std::string data_directory;
  ClusterSettings settings;
  std::optional<uint32_t> thread_count;
  uint32_t timeout_seconds = 120;
  bool is_json = false;
  bool skips_finalization = false;
};

std::string quote_for_shell(const std::string& text) {
  const bool is_plain = std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("-_./").find(character) != std::string_view::npos;
  });
  return is_plain ? text : "'" + absl::StrReplaceAll(text, {{"'", R"('\'')"}}) + "'";
}

// Returns the port that a user of `node` connects to.
uint16_t get_client_port(const LocalNode& node) {
  if (node.role == kCoordinatorRole) return node.sql_port;
  return node.role == kEtcdRole ? node.etcd_client_port : node.internal_port;
}

void start_cluster(const ClusterArguments& arguments) {
  ClusterSettings settings = arguments.settings;
  if (!settings.worker_thread_count) settings.worker_thread_count = arguments.thread_count;
  if (!settings.coordinator_thread_count) {
    settings.coordinator_thread_count = arguments.thread_count;
  }
  const OpenFile lock = lock_data_directory(arguments.data_directory);
  ClusterLayout layout = plan_layout(arguments.data_directory, settings);
  const size_t started_count =
      launch_cluster(layout, std::chrono::seconds(arguments.timeout_seconds));

  fmt::print("Started {} of {} nodes: {} shards with {} replicas on {} workers accept writes.\n",
             started_count, layout.nodes.size(), layout.shard_count, layout.replica_count,
             layout.find_nodes(kWorkerRole).size());
  for (const LocalNode& node : layout.find_nodes(kCoordinatorRole)) {
    fmt::print("{} listens on {}\n", node.name, format_loopback_address(node.sql_port));
  }
  fmt::print("All coordinators listen on {}\n", format_loopback_address(layout.shared_port));
  const std::string program = quote_for_shell(program_invocation_name);
  const std::string directory = quote_for_shell(arguments.data_directory);
  fmt::print("Connect: eval \"$({} cluster env --data-dir {})\" && psql\n", program, directory);
  fmt::print("Console: http://{}/ (log in as {} with the password in {})\n",
             format_loopback_address(layout.find_nodes(kCoordinatorRole).front().http_port),
             CoordinatorOptions().user, layout.get_password_path().string());
  fmt::print("Stop:    {} cluster stop --data-dir {}\n", program, directory);
}

void print_json_status(const ClusterLayout& layout) {
  using Json = nlohmann::ordered_json;
  Json nodes = Json::array();
  for (const LocalNode& node : layout.nodes) {
    const std::optional<pid_t> pid = find_running_pid(layout, node);
    nodes.push_back({{"name", node.name},
                     {"role", node.role},
                     {"pid", pid.has_value() ? Json(*pid) : Json()},
                     {"running", pid.has_value()},
                     {"port", get_client_port(node)},
                     {"http_port", node.http_port},
                     {"data_dir", layout.get_data_directory(node).string()}});
  }
  fmt::print("{}\n", Json{{"nodes", nodes}}.dump(2));
}

void print_table_status(const ClusterLayout& layout) {
  static constexpr std::string_view kRowFormat = "{:<16}{:<13}{:<9}{:<9}{:<7}{}\n";
  fmt::print(kRowFormat, "NAME", "ROLE", "STATE", "PID", "PORT", "HTTP_PORT");
  for (const LocalNode& node : layout.nodes) {
    const std::optional<pid_t> pid = find_running_pid(layout, node);
    fmt::print(kRowFormat, node.name, node.role, pid.has_value() ? "running" : "stopped",
               pid.has_value() ? std::to_string(*pid) : "-", get_client_port(node), node.http_port);
  }
  if (const auto status = fetch_controller_status(load_controller_endpoints(layout))) {
    fmt::print("\n{}.\nThe cluster version is {}; this binary supports {}.\n",
               describe_shards(*status), status->cluster_version(),
               format_version_range(get_supported_versions()));
  } else {
    fmt::print("\nThe state of the shards is unknown: no controller is the leader.\n");
  }
}

void print_status(const ClusterArguments& arguments) {
  const ClusterLayout layout = load_layout(arguments.data_directory);
  arguments.is_json ? print_json_status(layout) : print_table_status(layout);
}

void print_environment(const ClusterArguments& arguments) {
  const ClusterLayout layout = load_layout(arguments.data_directory);
  const CoordinatorOptions defaults;
  // By default libpq would encrypt, which costs CPU time although no other user can read loopback.
  fmt::print(
      "export PGHOST={}\nexport PGPORT={}\nexport PGUSER={}\nexport PGPASSWORD={}\n"
      "export PGDATABASE={}\nexport PGSSLMODE=disable\n",
      kLoopbackHost, layout.shared_port != 0 ? layout.shared_port : layout.port, defaults.user,
      quote_for_shell(read_password_file(layout.get_password_path())), defaults.database);
}

void stop_cluster(const ClusterArguments& arguments) {
  // The first load refuses a directory without a cluster before the lock would create it.
  const OpenFile lock = lock_data_directory(load_layout(arguments.data_directory).directory);
  const ClusterLayout layout = load_layout(arguments.data_directory);
  fmt::print("Stopped {} nodes.\n", stop_nodes(layout, layout.nodes));
}

void upgrade_cluster(const ClusterArguments& arguments) {
  const OpenFile lock = lock_data_directory(load_layout(arguments.data_directory).directory);
  const ClusterLayout layout = load_layout(arguments.data_directory);
  restart_nodes_in_turn(layout, std::chrono::seconds(arguments.timeout_seconds));
  if (!arguments.skips_finalization) return finalize_upgrade(load_controller_endpoints(layout));
  fmt::print("The previous binary can return until `tessera admin finalize-upgrade`.\n");
}

void add_start_flags(CLI::App& start, ClusterArguments& arguments) {
  ClusterSettings& settings = arguments.settings;
  const auto add_flag = [&start](const std::string& flag, auto& value, const std::string& help,
                                 uint64_t maximum) {
    start.add_option(flag, value, help)->check(CLI::Range(uint64_t{1}, maximum).description(""));
  };
  add_flag("--workers", settings.worker_count,
           "Number of workers (default 4); a larger value adds workers", kMaxLocalNodeCount);
  add_flag("--coordinators", settings.coordinator_count,
           "Number of coordinators (default 2); a larger value adds coordinators",
           kMaxLocalNodeCount);
  add_flag("--shards", settings.shard_count, "Number of shards (default 2048)", kMaxShardCount);
  add_flag("--replicas", settings.replica_count, "Replicas per shard (default 3)",
           kMaxReplicaCount);
  add_flag("--port", settings.port, "SQL port of the first coordinator (default 5433)", UINT16_MAX);
  add_flag("--threads", arguments.thread_count,
           "Event loops per worker and coordinator (default: a share of the cores)",
           kMaxThreadCount);
  add_flag("--worker-threads", settings.worker_thread_count, "Overrides --threads for workers",
           kMaxThreadCount);
  add_flag("--coordinator-threads", settings.coordinator_thread_count,
           "Overrides --threads for coordinators", kMaxThreadCount);
  start
      .add_option("--memory-mib", settings.memory_size_mib,
                  "Memory budget per worker and coordinator (default: a share of the memory)")
      ->check(CLI::Range(kMinMemorySizeMib, kMaxMemorySizeMib));
  add_flag("--cache-mib", settings.cache_size_mib,
           "Limits a worker's caches to less than their share of --memory-mib", kMaxMemorySizeMib);
  add_flag("--replacement-delay", settings.replacement_delay_seconds,
           "Seconds until a silent worker's replicas are recreated on others (default 300)",
           kMaxDurationSeconds);
  add_flag("--decision-retention", settings.decision_retention_seconds,
           "Seconds for which the outcome of a transaction can be looked up (default 86400)",
           kMaxDurationSeconds);
  add_flag("--timeout", arguments.timeout_seconds, "Seconds to wait for the cluster", UINT32_MAX);
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  CLI::App* cluster = app.add_subcommand("cluster", "Run a whole cluster on this machine");
  cluster->require_subcommand(1);
  const auto arguments = std::make_shared<ClusterArguments>();
  const auto add_command = [&](const std::string& name, const std::string& help,
                               void (*run_command)(const ClusterArguments&)) {
    CLI::App* command = cluster->add_subcommand(name, help);
    command->add_option("--data-dir", arguments->data_directory, "Directory of the cluster")
        ->required();
    command->callback([arguments, run_command] {
      // Probes of nodes that are not up yet are expected to fail.
      spdlog::set_level(spdlog::level::off);
      run_command(*arguments);
    });
    return command;
  };
  add_start_flags(
      *add_command("start", "Create the cluster, or start its stopped nodes", start_cluster),
      *arguments);
  add_command("status", "List the nodes", print_status)
      ->add_flag("--json", arguments->is_json, "Print JSON");
  add_command("env", "Print the PG* variables for clients", print_environment);
  CLI::App* upgrade =
      add_command("upgrade", "Restart the nodes in turn with this binary", upgrade_cluster);
  upgrade->add_flag("--no-finalize", arguments->skips_finalization,
                    "Keep the cluster version, so that the previous binary can return");
  upgrade->add_option("--timeout", arguments->timeout_seconds, "Seconds to wait for each node")
      ->check(CLI::PositiveNumber);
  add_command("stop", "Stop every node", stop_cluster);
}

}  // namespace tessera
