#include "cli/admin_command.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>
#include <memory>
#include <optional>

#include "cli/cluster/cluster_layout.h"
#include "cli/cluster/cluster_probe.h"
#include "cli/cluster/node_process.h"
#include "cli/controller_probe.h"
#include "cli/local_files.h"
#include "cli/tls_options.h"
#include "metadata/admin_client.h"
#include "metadata/cluster_client.h"
#include "runtime/process_runtime.h"

namespace tessera {
namespace {

using proto::AdminRequest;
using proto::AdminResponse;

struct AdminArguments {
  std::string data_directory;
  std::string tls_directory;
  ControllerEndpoints controllers{.cluster_name = NodeOptions().cluster_name};
  int64_t shard_id = 0;
  std::string node_name;
  int replica_count = 0;
  bool is_dry_run = false;
  bool accepts_table_loss = false;
  uint32_t timeout_seconds = 3600;
};

// Redraws one line of stderr on a terminal, and otherwise appends a line every few seconds.
class ProgressBar {
 public:
  explicit ProgressBar(AdminRequest::Kind request_kind) : request_kind_(request_kind) {}

  void show_progress(const AdminResponse& response) {
    const auto now = std::chrono::steady_clock::now();
    if (now - last_time_ < (is_terminal_ ? 100ms : 5000ms)) return;
    last_time_ = now;
    has_output_ = true;
    fmt::print(stderr, "{}{}{}", is_terminal_ ? "\r" : "", format_progress(response),
               is_terminal_ ? "\x1b[K" : "\n");
  }

  void erase_line() const {
    if (is_terminal_ && has_output_) fmt::print(stderr, "\r\x1b[K");
  }

 private:
  [[nodiscard]] std::string format_progress(const AdminResponse& response) const {
    constexpr int kWidth = 30;
    const proto::AdminOperation& operation = response.operation();
    if (request_kind_ == AdminRequest::ABANDON_WORKER)
      return "Waiting for the worker's leases to expire";
    if (request_kind_ == AdminRequest::FINALIZE_UPGRADE)
      return "Waiting for every worker to save the new version";
    if (operation.move_count() == 0) return "Waiting for an earlier operation";
    double fraction = static_cast<double>(operation.finished_move_count()) / operation.move_count();
    std::string text =
        fmt::format("{} of {} moves", operation.finished_move_count(), operation.move_count());
    if (operation.move_count() == 1 && response.copy_size_bytes() > 0) {
      // The size is an estimate, and the cutover follows the copy.
      fraction = std::min(static_cast<double>(response.copied_byte_count()) /
                              static_cast<double>(response.copy_size_bytes()),
                          0.99);
      text = fmt::format("{} of about {} MiB", response.copied_byte_count() >> 20,
                         response.copy_size_bytes() >> 20);
    }
    return fmt::format("[{:<{}}] {:3.0f}% {}",
                       std::string(static_cast<size_t>(fraction * kWidth), '#'), kWidth,
                       fraction * 100, text);
  }

  const bool is_terminal_ = isatty(STDERR_FILENO) == 1;
  std::chrono::steady_clock::time_point last_time_ = std::chrono::steady_clock::now();
  AdminRequest::Kind request_kind_;
  bool has_output_ = false;
};

Task<> call_controllers(ProcessRuntime& runtime, Task<AdminResponse> call, AdminResponse& response,
                        std::string& error_text) {
  try {
    response = co_await std::move(call);
  } catch (const SqlError& error) {
    error_text = error.message;
    for (const std::string& text : {error.detail, error.hint}) {
      if (!text.empty()) error_text += "\n" + text;
    }
  }
  runtime.request_stop();
}

AdminArguments resolve_controllers(AdminArguments arguments) {
  // Calls to a controller that is down are expected to fail.
  spdlog::set_level(spdlog::level::off);
  if (!arguments.data_directory.empty()) {
    arguments.controllers = load_controller_endpoints(load_layout(arguments.data_directory));
  } else {
    arguments.controllers.tls_context = load_tls_context(arguments.tls_directory);
  }
  if (arguments.controllers.addresses.empty()) {
    throw std::runtime_error("--data-dir or --controllers is required");
  }
  return arguments;
}

AdminResponse send_request(const AdminArguments& arguments, AdminRequest::Kind kind) {
  AdminRequest request;
  request.set_kind(kind);
  request.set_shard_id(arguments.shard_id);
  request.set_node_name(arguments.node_name);
  request.set_replica_count(arguments.replica_count);
  request.set_accepts_table_loss(arguments.accepts_table_loss);

  ProgressBar progress_bar(request.kind());
  AdminResponse response;
  std::string error_text;
  const auto runtime = create_process_runtime(
      {.should_handle_signals = false, .tls_context = arguments.controllers.tls_context});
  const auto rpc_server = create_rpc_server(*runtime, "", arguments.controllers.cluster_name);
  runtime->get_loop(0).spawn_task(call_controllers(
      *runtime,
      run_admin_request(
          rpc_server->get_node(0), request,
          {.controller_addresses = arguments.controllers.addresses,
           .report_progress = std::bind_front(&ProgressBar::show_progress, &progress_bar)}),
      response, error_text));
  runtime->run_loops();
  progress_bar.erase_line();
  if (!error_text.empty()) throw std::runtime_error(error_text);
  return response;
}

void print_moves(const AdminResponse& response) {
  static constexpr std::string_view kRowFormat =
      "{:<6} {:<20} {:<20} {:<12} {:<12} {:<12} {:>9} {:>10} {:>8}{}\n";
  fmt::print(kRowFormat, "SHARD", "SOURCE", "TARGET", "NEW_PRIMARY", "REASON", "PHASE", "SIZE_MIB",
             "COPIED_MIB", "LAG", "");
  const auto node_names = index_node_names(response);
  for (const proto::ShardMove& move : response.moves()) {
    const MoveDescription text = describe_move(move, node_names);
    fmt::print(kRowFormat, move.shard_id(), text.source, text.target, text.new_primary, text.reason,
               move.id() == 0 ? "planned" : text.phase, move.size_bytes() >> 20,
               move.copied_byte_count() >> 20, move.lag_entry_count(),
               move.error().empty() ? "" : "  " + move.error());
  }
}

// Keeps `cluster start` from starting a removed node again.
void forget_local_node(const AdminArguments& arguments) {
  const OpenFile lock = lock_data_directory(arguments.data_directory);
  ClusterLayout layout = load_layout(arguments.data_directory);
  const auto node = std::ranges::find(layout.nodes, arguments.node_name, &LocalNode::name);
  if (node == layout.nodes.end()) return;
  stop_nodes(layout, {*node});
  fmt::print("Its directory {} is no longer needed.\n", layout.get_data_directory(*node).string());
  layout.nodes.erase(node);
  save_layout(layout);
}

void record_local_replica_count(const AdminArguments& arguments) {
  const OpenFile lock = lock_data_directory(arguments.data_directory);
  ClusterLayout layout = load_layout(arguments.data_directory);
  layout.replica_count = arguments.replica_count;
  // A controller refuses flags that could not create a cluster.
  layout.initial_worker_count = std::max(layout.initial_worker_count, layout.replica_count);
  save_layout(layout);
}

void run_command(const AdminArguments& arguments, AdminRequest::Kind kind) {
  if (arguments.is_dry_run) kind = AdminRequest::PLAN_REBALANCE;
  const AdminResponse response = send_request(arguments, kind);
  const uint32_t move_count = response.operation().move_count();
  switch (kind) {
    case AdminRequest::MOVE_SHARD:
      fmt::print("{} is the primary of shard {}.\n", arguments.node_name, arguments.shard_id);
      break;
    case AdminRequest::CANCEL_MOVE:
    case AdminRequest::CANCEL_ALL_MOVES:
      fmt::print("Canceled {} moves.\n", move_count);
      break;
    case AdminRequest::REBALANCE:
      fmt::print("Moved {} shards.\n", move_count);
      break;
    case AdminRequest::DRAIN_WORKER:
      fmt::print("Moved {} shards off {}.\n", move_count, arguments.node_name);
      break;
    case AdminRequest::ACTIVATE_WORKER:
      fmt::print("{} accepts replicas.\n", arguments.node_name);
      break;
    case AdminRequest::REMOVE_NODE:
      fmt::print("Removed {}.\n", arguments.node_name);
      if (!arguments.data_directory.empty()) forget_local_node(arguments);
      break;
    case AdminRequest::SET_REPLICA_COUNT:
      fmt::print("Every shard has {} replicas.\n", arguments.replica_count);
      if (!arguments.data_directory.empty()) record_local_replica_count(arguments);
      break;
    case AdminRequest::PAUSE_BALANCING:
      fmt::print("Automatic balancing is paused.\n");
      break;
    case AdminRequest::RESUME_BALANCING:
      fmt::print("Automatic balancing is active.\n");
      break;
    case AdminRequest::ABANDON_WORKER:
      fmt::print("Abandoned the data of {}.\n", arguments.node_name);
      break;
    default:
      print_moves(response);
  }
}

void run_wait_command(const AdminArguments& arguments) {
  wait_for_new_heartbeats(arguments.controllers);
  const std::string condition =
      wait_for_replicas(arguments.controllers, std::chrono::seconds(arguments.timeout_seconds));
  if (!condition.empty()) {
    throw std::runtime_error(fmt::format("after {} s, {}", arguments.timeout_seconds, condition));
  }
  fmt::print("Every replica has caught up.\n");
}

}  // namespace

void finalize_upgrade(const ControllerEndpoints& controllers) {
  // The leader knows the versions of the workers and coordinators, but not those of its standbys.
  std::multimap<uint32_t, std::string> addresses_by_version;
  for (const std::string& address : controllers.addresses) {
    const auto result = call_controller(controllers, address);
    if (result.status == RpcStatus::kOk)
      addresses_by_version.emplace(result.response.max_cluster_version(), address);
  }
  for (const auto& [version, address] : addresses_by_version) {
    if (version == addresses_by_version.rbegin()->first) break;
    throw std::runtime_error(fmt::format(
        "cannot raise the cluster version to {}: the controller at {} has an older binary",
        addresses_by_version.rbegin()->first, address));
  }
  fmt::print(
      "The cluster version is {}.\n",
      send_request({.controllers = controllers}, AdminRequest::FINALIZE_UPGRADE).cluster_version());
}

void add_admin_command(CLI::App& app) {
  CLI::App* admin =
      app.add_subcommand("admin", "Move shards, drain or remove nodes, and finalize upgrades");
  admin->require_subcommand(1);
  const auto arguments = std::make_shared<AdminArguments>();
  const auto add_subcommand = [&](const std::string& name, const std::string& help) {
    CLI::App* command = admin->add_subcommand(name, help);
    CLI::Option* directory = command->add_option("--data-dir", arguments->data_directory,
                                                 "Directory of a cluster on this machine");
    command
        ->add_option("--controllers", arguments->controllers.addresses,
                     "Addresses of all controllers of any other cluster")
        ->type_name("HOST:PORT")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->excludes(directory);
    command
        ->add_option("--cluster-name", arguments->controllers.cluster_name,
                     "Goes with --controllers")
        ->excludes(directory);
    add_tls_directory_flag(*command, arguments->tls_directory)->excludes(directory);
    return command;
  };
  const auto add_command = [&](const std::string& name, const std::string& help,
                               AdminRequest::Kind kind) {
    CLI::App* command = add_subcommand(name, help);
    if (kind == AdminRequest::MOVE_SHARD || kind == AdminRequest::CANCEL_MOVE) {
      command->add_option("shard", arguments->shard_id, "Id of the shard")->required();
    }
    command->callback([arguments, kind] { run_command(resolve_controllers(*arguments), kind); });
    return command;
  };
  CLI::App* abandon = add_command("abandon", "Let shards recover without a lost worker",
                                  AdminRequest::ABANDON_WORKER);
  abandon->add_flag("--accept-data-loss")
      ->description("Commits that only abandoned workers had are lost")
      ->required();
  abandon->add_flag("--accept-table-loss", arguments->accepts_table_loss,
                    "Continue even with replicas that lack schema changes. The affected tables "
                    "then refuse all statements but DROP");
  for (CLI::App* command :
       {abandon,
        add_command("move", "Make a worker the primary of a shard", AdminRequest::MOVE_SHARD),
        add_command("drain", "Move all replicas off a worker", AdminRequest::DRAIN_WORKER),
        add_command("activate", "End the drain of a worker", AdminRequest::ACTIVATE_WORKER),
        add_command("remove", "Remove a drained or dead node", AdminRequest::REMOVE_NODE)}) {
    command->add_option("name", arguments->node_name, "Name of the node")->required();
  }
  add_command("rebalance", "Even out the size and load of the workers", AdminRequest::REBALANCE)
      ->add_flag("--plan", arguments->is_dry_run, "Only print the moves");
  add_command("set-replicas", "Change the number of replicas of every shard",
              AdminRequest::SET_REPLICA_COUNT)
      ->add_option("count", arguments->replica_count, "Replicas per shard")
      ->required();
  add_command("pause-balancing", "Stop automatic balancing", AdminRequest::PAUSE_BALANCING);
  add_command("resume-balancing", "Resume automatic balancing", AdminRequest::RESUME_BALANCING);
  add_command("moves", "List the running and recent moves", AdminRequest::LIST_MOVES);
  add_command("cancel", "Cancel the move of a shard", AdminRequest::CANCEL_MOVE);
  add_command("cancel-all", "Cancel the moves of all `move` and `rebalance` commands",
              AdminRequest::CANCEL_ALL_MOVES);
  add_subcommand("finalize-upgrade", "Activate the new formats, which excludes the old binary")
      ->callback([arguments] { finalize_upgrade(resolve_controllers(*arguments).controllers); });
  add_subcommand("wait", "Wait until every replica has caught up, so that a worker can be stopped")
      ->callback([arguments] { run_wait_command(resolve_controllers(*arguments)); })
      ->add_option("--timeout", arguments->timeout_seconds, "Seconds to wait")
      ->capture_default_str();
}

}  // namespace tessera
