#include "cli/node_commands.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <xxhash.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdlib>
#include <memory>
#include <optional>

#include "cli/backup/archive_supervisor.h"
#include "cli/certificate_watcher.h"
#include "cli/config_file.h"
#include "cli/huge_pages.h"
#include "cli/local_files.h"
#include "cli/machine_resources.h"
#include "cli/memory_purger.h"
#include "cli/page_retention.h"
#include "cli/restart_memory.h"
#include "cli/tls_options.h"
#include "cli/worker_repair.h"
#include "common/corruption_error.h"
#include "common/logging.h"
#include "console/console.h"
#include "controller/controller.h"
#include "coordinator/coordinator.h"
#include "metadata/etcd_store.h"
#include "metadata/map_file.h"
#include "runtime/disk_ballast.h"
#include "runtime/disk_space_wait.h"
#include "runtime/posix_file_system.h"
#include "runtime/process_runtime.h"
#include "runtime/socket_address.h"
#include "runtime/tls_context.h"
#include "storage/rocksdb_store.h"
#include "worker/memory_budget.h"

namespace tessera {
namespace {

constexpr size_t kMaxNameLength = 63;
constexpr uint64_t kMinHugePageMemorySizeMib = 2048;
constexpr size_t kMinHugePageResidentSize = 64 << 20;
constexpr const char* kDefaultControllerAddress = "127.0.0.1:7400";

struct NodeArguments {
  std::string config_path;
  NodeOptions node{.controller_addresses = {kDefaultControllerAddress}};
  std::string http_address;
  std::string data_directory;
  std::string tls_directory;
  std::shared_ptr<TlsContext> tls_context;
  // Set for the roles whose certificate must be valid for their advertised address.
  bool is_member = false;
  bool is_insecure = false;
  std::string log_level = "info";
  uint64_t memory_size_mib = 0;
  uint32_t thread_count = 1;
  uint32_t busy_poll_microseconds = 400;
  // Controllers only.
  std::vector<std::string> etcd_addresses = {"127.0.0.1:2379"};
  BootstrapOptions bootstrap;
  uint32_t replacement_delay_seconds = ControllerOptions().replacement_delay / 1s;
  // Coordinators only.
  CoordinatorOptions coordinator{.sql_listen_address = "127.0.0.1:5433"};
  std::string password_path;
  uint32_t spare_thread_count = 0;
  std::vector<std::string> peer_lock_paths;
  // Workers only.
  uint64_t cache_size_mib = kMaxMemorySizeMib;
  uint64_t copy_rate_mib = ReplicationOptions().copy_bytes_per_second >> 20;
  uint32_t decision_retention_seconds = WorkerOptions().decision_retention / 1s;
};

// These two return an error message or an empty string, as CLI11's validators do.
std::string validate_name(const std::string& name) {
  const bool is_valid =
      !name.empty() && name.size() <= kMaxNameLength && std::ranges::all_of(name, [](char letter) {
        return absl::ascii_isalnum(letter) || letter == '-' || letter == '_' || letter == '.';
      });
  return is_valid ? ""
                  : fmt::format(R"(invalid name "{}": expected 1 to {} letters, digits or "-_.")",
                                name, kMaxNameLength);
}

std::string validate_address(const std::string& address) {
  try {
    parse_socket_address(address);
    return "";
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

template <typename Value>
CLI::Option* add_address_flag(CLI::App& command, const std::string& flag, Value& value,
                              const std::string& help) {
  return command.add_option(flag, value, help)->type_name("HOST:PORT")->check(validate_address);
}

void require_setting(const std::string& value, std::string_view flag) {
  if (!value.empty()) return;
  throw std::runtime_error(fmt::format("{} is required, as a flag or in the --config file", flag));
}

// Binds a worker's directory to its name: a replica must not vote with another replica's log.
void check_directory_identity(const NodeArguments& arguments) {
  const auto path = std::filesystem::path(arguments.data_directory) / "identity";
  const std::string identity = fmt::format(R"(worker "{}" of cluster "{}")", arguments.node.name,
                                           arguments.node.cluster_name);
  if (!std::filesystem::exists(path)) replace_file(path, identity);
  const std::string recorded_identity = read_file(path);
  if (recorded_identity == identity) return;
  throw std::runtime_error(fmt::format("data directory \"{}\" belongs to {}, not to {}",
                                       arguments.data_directory, recorded_identity, identity));
}

// It must precede any access to the data, in which an unknown format could pass as corruption.
void check_directory_version(const NodeArguments& arguments) {
  const std::unique_ptr<FileSystem> file_system =
      create_posix_file_system(arguments.data_directory);
  const ClusterVersion version =
      decode_cluster_version(MapFile(*file_system).load_map().map().required_cluster_version());
  const std::string conflict =
      describe_version_conflict(arguments.node.supported_versions, version);
  if (!conflict.empty()) throw std::runtime_error(conflict);
}

void check_advertised_address(const NodeArguments& arguments) {
  const NodeOptions& node = arguments.node;
  const std::string host = parse_socket_address(node.advertised_address).host;
  if (host == "0.0.0.0" || host == "::") {
    throw std::runtime_error(fmt::format(
        "other nodes cannot connect to {}; set --advertise to an address of this machine",
        node.advertised_address));
  }
  const auto remote = std::ranges::find_if_not(node.controller_addresses, is_loopback_address);
  if (is_loopback_address(node.advertised_address) && remote != node.controller_addresses.end()) {
    throw std::runtime_error(
        fmt::format("{} is a loopback address, unlike that of the controller {}; set --listen to "
                    "an address that other machines can reach",
                    node.advertised_address, *remote));
  }
  if (arguments.tls_context)
    arguments.tls_context->require_certified_address(node.advertised_address);
}

// The environment has a lower priority than the flag and the configuration file.
void apply_insecure_variable(const CLI::App& command, NodeArguments& arguments) {
  const char* value = std::getenv("TESSERA_INSECURE");
  if (command.count("--insecure") == 0 && value != nullptr)
    arguments.is_insecure = std::string_view(value) == "1";
}

void configure_tls(NodeArguments& arguments) {
  arguments.tls_context = load_tls_context(arguments.tls_directory);
  if (arguments.tls_context != nullptr) return;
  if (!arguments.is_insecure) {
    throw std::runtime_error(
        "--tls-dir is required (see `tessera certificates --help`); --insecure or "
        "TESSERA_INSECURE=1 runs the node without authentication and encryption");
  }
  spdlog::warn("without --tls-dir, any process that can connect to {} has full access",
               arguments.node.listen_address);
}

// Runs the role that has been constructed on `runtime` until a signal stops it.
void serve_requests(ProcessRuntime& runtime, const NodeArguments& arguments,
                    HttpHandler http_handler = nullptr) {
  const HttpServer http_server(arguments.http_address, arguments.tls_context,
                               std::move(http_handler));
  std::jthread certificate_watcher;
  if (arguments.tls_context) {
    certificate_watcher =
        watch_certificates(arguments.tls_context, arguments.tls_directory,
                           arguments.is_member ? arguments.node.advertised_address : "");
  }
  spdlog::info("tessera {} listens on {} with {} event loops", TESSERA_VERSION,
               arguments.node.listen_address, runtime.get_loop_count());
  runtime.run_loops();
}

void run_controller(const NodeArguments& arguments) {
  const auto runtime =
      create_process_runtime({.thread_name = "controller", .tls_context = arguments.tls_context});
  const auto store =
      create_etcd_store(runtime->get_loop(0), arguments.etcd_addresses, arguments.tls_context);
  // A store runs one operation at a time.
  const auto verified_store =
      create_etcd_store(runtime->get_loop(0), arguments.etcd_addresses, arguments.tls_context);
  const ControllerOptions options{.name = arguments.node.name,
                                  .cluster_name = arguments.node.cluster_name,
                                  .listen_address = arguments.node.listen_address,
                                  .bootstrap = arguments.bootstrap,
                                  .replacement_delay = arguments.replacement_delay_seconds * 1s,
                                  .supported_versions = arguments.node.supported_versions};
  const Controller controller(*runtime, *store, options);
  runtime->get_loop(0).spawn_task(verify_stored_state(*runtime, *verified_store, options));
  serve_requests(*runtime, arguments);
}

// More busy loops than free cores would only make the batches smaller, so a coordinator uses its
// spare loops only while a peer has stopped (journal/cores-follow-load.md).
size_t count_usable_loops(const NodeArguments& arguments) {
  try {
    if (!std::ranges::all_of(arguments.peer_lock_paths, is_file_locked)) {
      return arguments.thread_count + arguments.spare_thread_count;
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("--peer-lock-file: {}", error.what());
  }
  return arguments.thread_count;
}

// An advertised address can move to another machine or container while its process still runs.
uint64_t compute_listener_id(const std::string& listen_address) {
  const std::string identity = read_file("/proc/sys/kernel/random/boot_id") +
                               std::filesystem::read_symlink("/proc/self/ns/net").string() +
                               listen_address;
  return XXH3_64bits(identity.data(), identity.size());
}

void run_coordinator(const NodeArguments& arguments) {
  require_setting(arguments.password_path, "--password-file");
  check_advertised_address(arguments);
  set_huge_pages_enabled(true);
  CoordinatorOptions options = arguments.coordinator;
  options.node = arguments.node;
  options.node.listener_id = compute_listener_id(options.node.listen_address);
  options.statement_memory_size = compute_shared_memory_size(arguments.memory_size_mib << 20);
  options.password = read_password_file(arguments.password_path);
  options.tls_context = arguments.tls_context;
  options.is_tls_required = !arguments.is_insecure;
  options.count_usable_loops = [&arguments] { return count_usable_loops(arguments); };
  std::optional<TemporaryDirectory> temporary_directory;
  std::optional<OpenFile> directory_lock;
  std::string data_directory = arguments.data_directory;
  if (data_directory.empty()) {
    data_directory = temporary_directory.emplace("tessera-coordinator-").get_path();
    directory_lock.emplace(data_directory, O_RDONLY | O_DIRECTORY);
    // systemd-tmpfiles removes old directories unless they have such a lock.
    flock(directory_lock->get_descriptor(), LOCK_EX);
  }
  const auto runtime =
      create_process_runtime({.loop_count = arguments.thread_count + arguments.spare_thread_count,
                              .thread_name = "coordinator",
                              .data_directory = data_directory,
                              .busy_poll_duration = arguments.busy_poll_microseconds * 1us,
                              .tls_context = arguments.tls_context});
  // A small budget has no space for the loops' reserves.
  if (arguments.memory_size_mib >= kMinHugePageMemorySizeMib) {
    start_using_huge_pages(*runtime, /*min_resident_size=*/0);
    start_page_retention(*runtime, arguments.memory_size_mib << 20);
  }
  start_memory_purger(*runtime, arguments.memory_size_mib << 20);
  Coordinator coordinator(*runtime, options);
  runtime->set_shutdown_handler(std::bind_front(&Coordinator::prepare_exit, &coordinator));
  Console console(*runtime, coordinator, options);
  const std::jthread archiver = backup::start_archive_supervisor(*runtime, coordinator);
  serve_requests(*runtime, arguments, std::bind_front(&Console::handle_request, &console));
}

void serve_shards(const NodeArguments& arguments) {
  remove_unreadable_maps(arguments.data_directory);
  check_directory_version(arguments);
  const ControllerEndpoints controllers{arguments.node.controller_addresses,
                                        arguments.node.cluster_name, arguments.tls_context};
  discard_corrupt_data(arguments.data_directory, arguments.node.name, controllers);
  exit_if_abandoned(arguments.data_directory, arguments.node.name, controllers);
  const auto runtime = create_process_runtime(
      {.loop_count = arguments.thread_count,
       .thread_name = "worker",
       .data_directory = arguments.data_directory,
       // Each loop's flush can occupy a thread for seconds.
       .background_thread_count =
           ProcessRuntimeOptions().background_thread_count + arguments.thread_count,
       .busy_poll_duration = arguments.busy_poll_microseconds * 1us,
       .corruption_handler = std::bind_front(mark_data_corrupt, arguments.data_directory),
       .tls_context = arguments.tls_context});
  set_disk_space_wait_enabled(true);
  open_disk_ballast(arguments.data_directory);
  RocksDbOptions store_options{
      .writer_count = static_cast<int>(arguments.thread_count),
      .background_thread_count = std::max(static_cast<int>(arguments.thread_count),
                                          RocksDbOptions().background_thread_count),
      .io_failure_handler =
          [&runtime](std::string_view reason) {
            if (is_device_error(reason)) runtime->terminate_on_corruption(reason);
            runtime->terminate_process(reason);
          },
      .corruption_handler = std::bind_front(&Runtime::terminate_on_corruption, runtime.get())};
  WorkerOptions options{.node = arguments.node,
                        .replication = {.copy_bytes_per_second = arguments.copy_rate_mib << 20},
                        .decision_retention = arguments.decision_retention_seconds * 1s,
                        .restart_record = map_restart_record(arguments.data_directory)};
  divide_memory_budget(arguments.memory_size_mib << 20, arguments.cache_size_mib << 20,
                       arguments.thread_count, store_options, options);
  const auto store = open_rocksdb_store(arguments.data_directory + "/rocksdb", store_options);
  start_memory_purger(*runtime, arguments.memory_size_mib << 20);
  Worker worker(*runtime, *store, options);
  runtime->set_shutdown_handler(std::bind_front(&Worker::prepare_exit, &worker));
  if (std::min(arguments.memory_size_mib, arguments.cache_size_mib) >= kMinHugePageMemorySizeMib) {
    start_using_huge_pages(*runtime, kMinHugePageResidentSize);
    start_page_retention(*runtime, arguments.memory_size_mib << 20);
  }
  serve_requests(*runtime, arguments);
}

void run_worker(const NodeArguments& arguments) {
  require_setting(arguments.data_directory, "--data-dir");
  check_advertised_address(arguments);
  check_directory_identity(arguments);
  try {
    serve_shards(arguments);
  } catch (const CorruptionError& error) {
    mark_data_corrupt(arguments.data_directory, error.what());
    serve_shards(arguments);
  }
}

// Adds a subcommand with the flags of every role. Its default ports are `rpc_port` and the next.
std::pair<CLI::App&, NodeArguments&> add_role_command(CLI::App& app, const std::string& role,
                                                      const std::string& help, uint16_t rpc_port,
                                                      void (*run_role)(const NodeArguments&)) {
  CLI::App& command = *app.add_subcommand(role, help);
  const auto arguments = std::make_shared<NodeArguments>();
  NodeOptions& node = arguments->node;
  node.listen_address = fmt::format("127.0.0.1:{}", rpc_port);
  arguments->http_address = fmt::format("127.0.0.1:{}", rpc_port + 1);
  command.add_option("--config", arguments->config_path, "TOML file with values for these flags")
      ->check(CLI::ExistingFile)
      ->configurable(false);
  command.add_option("--name", node.name, "Name that is unique in the cluster (required)")
      ->check(validate_name);
  command.add_option("--cluster-name", node.cluster_name, "The same on all nodes of a cluster")
      ->check(validate_name);
  command.add_option("--data-dir", arguments->data_directory,
                     "Directory of the node's files (required for workers)");
  add_address_flag(command, "--listen", node.listen_address, "Address for other nodes");
  add_address_flag(command, "--http-listen", arguments->http_address,
                   "Address for /health, /metrics and a coordinator's console");
  add_tls_directory_flag(command, arguments->tls_directory);
  command.add_flag(
      "--insecure", arguments->is_insecure,
      "Allow a start without --tls-dir, and clients without TLS; or set TESSERA_INSECURE=1");
  command.add_option("--log-level", arguments->log_level, "Lowest level that is logged")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}));

  command.callback([&command, arguments, run_role] {
    if (!arguments->config_path.empty()) apply_config_file(command, arguments->config_path);
    apply_insecure_variable(command, *arguments);
    std::optional<OpenFile> directory_lock;
    if (!arguments->data_directory.empty()) {
      directory_lock.emplace(lock_data_directory(arguments->data_directory));
    }
    require_setting(arguments->node.name, "--name");
    arguments->node.supported_versions = get_supported_versions();
    if (arguments->node.advertised_address.empty()) {
      arguments->node.advertised_address = arguments->node.listen_address;
    }
    configure_logging(arguments->node.name, spdlog::level::from_str(arguments->log_level));
    configure_tls(*arguments);
    run_role(*arguments);
    spdlog::info("stopped");
  });
  return {command, *arguments};
}

// Adds the flags that workers and coordinators share.
void add_member_flags(CLI::App& command, NodeArguments& arguments) {
  NodeOptions& node = arguments.node;
  arguments.is_member = true;
  add_address_flag(command, "--advertise", node.advertised_address,
                   "Address at which other nodes reach --listen, if it differs");
  add_address_flag(command, "--controllers", node.controller_addresses,
                   "Addresses of all controllers")
      ->delimiter(',');
  command.add_option("--zone", node.zone, "Failure domain; replicas are spread over zones")
      ->check(validate_name);
  arguments.memory_size_mib = std::max(get_available_memory_mib() / 2, kMinMemorySizeMib);
  command.add_option("--memory-mib", arguments.memory_size_mib, "Memory budget of the process")
      ->check(CLI::Range(kMinMemorySizeMib, kMaxMemorySizeMib));
  arguments.thread_count = std::min(count_available_cores(), kMaxThreadCount);
  command.add_option("--threads", arguments.thread_count, "Number of event loops")
      ->check(CLI::Range(1U, kMaxThreadCount));
  command
      .add_option("--busy-poll-microseconds", arguments.busy_poll_microseconds,
                  "Time for which a busy event loop polls before it sleeps; 0 if cores are shared")
      ->check(CLI::Range(0U, 1000U));
}

void add_controller_command(CLI::App& app) {
  auto [command, arguments] = add_role_command(
      app, "controller", "Run a controller, which places shards", 7400, run_controller);
  add_address_flag(command, "--etcd", arguments.etcd_addresses, "Client addresses of etcd members")
      ->delimiter(',');
  BootstrapOptions& bootstrap = arguments.bootstrap;
  command.add_option("--workers", bootstrap.worker_count, "Workers that a new cluster waits for")
      ->check(CLI::PositiveNumber);
  command.add_option("--shards", bootstrap.shard_count, "Number of shards of a new cluster")
      ->check(CLI::Range(1U, kMaxShardCount));
  command.add_option("--replicas", bootstrap.replica_count, "Replicas per shard of a new cluster")
      ->check(CLI::Range(1U, kMaxReplicaCount));
  command
      .add_option(
          "--replacement-delay", arguments.replacement_delay_seconds,
          "Seconds of silence after which a worker's replicas are recreated on other workers")
      ->check(CLI::Range(1U, kMaxDurationSeconds));
}

void add_coordinator_command(CLI::App& app) {
  auto [command, arguments] = add_role_command(
      app, "coordinator", "Run a coordinator, which serves SQL clients", 7410, run_coordinator);
  add_member_flags(command, arguments);
  add_address_flag(command, "--sql-listen", arguments.coordinator.sql_listen_address,
                   "Address for PostgreSQL clients");
  add_address_flag(command, "--shared-sql-listen", arguments.coordinator.shared_sql_listen_address,
                   "Further address for them, which the coordinators of this machine share");
  command
      .add_option("--spare-threads", arguments.spare_thread_count,
                  "Further event loops, which get new clients while a --peer-lock-file is unlocked")
      ->check(CLI::Range(0U, kMaxThreadCount));
  command.add_option("--peer-lock-file", arguments.peer_lock_paths,
                     "File that another coordinator of this machine locks while it runs");
  command
      .add_option("--max-connections", arguments.coordinator.max_connection_count,
                  "Limit of the SQL clients of this coordinator")
      ->check(CLI::PositiveNumber);
  command.add_option("--log-min-duration-statement",
                     arguments.coordinator.log_min_duration_statement,
                     "Duration from which a statement is logged, such as 250ms; -1 logs none");
  command.add_option("--user", arguments.coordinator.user, "Name of the bootstrap superuser");
  command.add_option("--database", arguments.coordinator.database,
                     "Name of the first database, equal on all coordinators");
  command.add_option("--password-file", arguments.password_path,
                     "File with mode 0600 whose first line is the password (required)");
}

void add_worker_command(CLI::App& app) {
  auto [command, arguments] =
      add_role_command(app, "worker", "Run a worker, which stores shards", 7420, run_worker);
  add_member_flags(command, arguments);
  // The log thread, compactions and network interrupts need the other cores.
  arguments.thread_count -= arguments.thread_count / 4;
  command.get_option("--threads")->capture_default_str();
  command
      .add_option("--cache-mib", arguments.cache_size_mib,
                  "Limits the caches and write buffers to less than their share of --memory-mib")
      ->default_str("")
      ->check(CLI::Range(uint64_t{1}, kMaxMemorySizeMib));
  command
      .add_option("--copy-mib-per-second", arguments.copy_rate_mib,
                  "Limit of the shard copies that this worker sends and receives")
      ->check(CLI::Range(uint64_t{1}, uint64_t{1} << 20));
  command
      .add_option("--decision-retention", arguments.decision_retention_seconds,
                  "Seconds for which the outcome of a transaction can be looked up")
      ->check(CLI::Range(1U, kMaxDurationSeconds));
}

}  // namespace

void add_node_commands(CLI::App& app) {
  add_controller_command(app);
  add_coordinator_command(app);
  add_worker_command(app);
}

}  // namespace tessera
