#include "simulation/cluster/simulated_cluster.h"

#include <fmt/core.h>

#include "controller/controller.h"
#include "worker/worker.h"

namespace tessera {
namespace {

constexpr int kControllerCount = 2;

std::string get_address(const std::string& name) { return name + ":1"; }

}  // namespace

SimulatedCluster::SimulatedCluster(uint64_t seed, const ClusterShape& cluster_shape)
    : shape(cluster_shape), metadata(seed), simulator(seed, shape.simulator) {
  for (int index = 0; index < kControllerCount; ++index) add_controller();
  for (uint32_t index = 0; index < shape.worker_count; ++index) add_worker();
  for (uint32_t index = 0; index < shape.coordinator_count; ++index) add_coordinator();
  if (shape.spare_worker_count == 0) return;
  // The shards are placed by then.
  simulator.run_for(1s);
  for (uint32_t index = 0; index < shape.spare_worker_count; ++index) add_worker();
}

NodeOptions SimulatedCluster::make_node_options(const std::string& name) const {
  NodeOptions options{
      .name = name, .listen_address = get_address(name), .advertised_address = get_address(name)};
  for (const SimulatedProcess* controller : controllers) {
    options.controller_addresses.push_back(get_address(controller->get_name()));
  }
  return options;
}

SimulatedProcess& SimulatedCluster::add_process(const std::string& name, size_t loop_count) {
  SimulatedProcess& process = simulator.add_process(name, loop_count);
  process.add_crash_handler([this, &process](const CrashOptions& /*options*/) {
    record_termination(process, process.get_termination_reason());
  });
  return process;
}

void SimulatedCluster::record_termination(const SimulatedProcess& process,
                                          std::string_view reason) {
  if (reason.empty() || reason.find("injected") != std::string_view::npos ||
      reason.ends_with("removed from the cluster")) {
    return;
  }
  unexpected_terminations.push_back(fmt::format("{} terminated: {}", process.get_name(), reason));
}

void SimulatedCluster::start_process(SimulatedProcess& process) {
  if (process.is_running()) return;
  try {
    process.restart_process();
  } catch (const std::runtime_error& error) {
    record_termination(process, error.what());
    process.crash_process();
  }
}

void SimulatedCluster::add_controller() {
  const std::string name = fmt::format("controller{}", controllers.size());
  const ControllerOptions options{.name = name,
                                  .listen_address = get_address(name),
                                  .bootstrap = {.worker_count = shape.worker_count,
                                                .shard_count = shape.shard_count,
                                                .replica_count = shape.replica_count},
                                  .replacement_delay = shape.replacement_delay};
  controllers.push_back(&add_process(name, 1));
  controllers.back()->start_role([this, options](SimulatedProcess& process) {
    auto& store =
        process.own_object(std::make_unique<SimulatedMetadataStore>(metadata, process.get_loop(0)));
    return std::make_shared<Controller>(process, store, options);
  });
}

void SimulatedCluster::add_worker(const std::optional<std::string>& node_name) {
  const std::string name = fmt::format("worker{}", workers.size());
  // Small logs make checkpoints and shard copies frequent.
  WorkerOptions options{.node = make_node_options(name),
                        .replication = {.segment_size = size_t{64} << 10,
                                        .checkpoint_interval_bytes =
                                            size_t{16} << (10 + simulator.generate_random() % 6),
                                        .retained_entry_bytes = shape.retained_entry_bytes},
                        .decision_retention = shape.decision_retention,
                        .spill = shape.spill};
  options.transaction_memory_size = shape.transaction_memory_size.value_or(kUnlimitedMemorySize);
  options.node.name = node_name.value_or(name);
  options.node.zone = std::to_string(workers.size() % shape.zone_count);
  WorkerNode& node = workers.emplace_back(add_process(name, shape.loop_count),
                                          SimulatedKeyValueStore(simulator.generate_random()));
  if (shape.row_cache_budget) node.key_value_store.set_row_cache_budget(*shape.row_cache_budget);
  restart_records[&node] = options.restart_record;
  node.process.add_crash_handler([record = options.restart_record](const CrashOptions& crash) {
    if (crash.is_power_loss) std::construct_at(record.get());
  });
  node.process.start_role([&node, options](SimulatedProcess& process) {
    auto role = std::make_shared<Worker>(process, node.key_value_store, options);
    node.role = role.get();
    return role;
  });
}

void SimulatedCluster::add_coordinator() {
  const std::string name = fmt::format("coordinator{}", coordinators.size());
  CoordinatorOptions options{.node = make_node_options(name)};
  options.node.zone = std::to_string(coordinators.size() % shape.zone_count);
  CoordinatorNode& node = coordinators.emplace_back(add_process(name, shape.loop_count));
  node.process.start_role([this, &node, options](SimulatedProcess& process) {
    auto role = std::make_shared<Coordinator>(process, options);
    node.role = role.get();
    if (on_coordinator_restart) on_coordinator_restart(node);
    return role;
  });
}

std::vector<SimulatedProcess*> SimulatedCluster::list_processes() {
  std::vector<SimulatedProcess*> processes = controllers;
  for (WorkerNode& node : workers) processes.push_back(&node.process);
  for (CoordinatorNode& node : coordinators) processes.push_back(&node.process);
  return processes;
}

void SimulatedCluster::heal_cluster() {
  simulator.heal_partitions();
  simulator.get_options().connection_reset_probability = 0;
  metadata.set_available(true);
  metadata.set_options({});
  for (WorkerNode& node : workers) {
    node.key_value_store.set_overloaded(false);
    node.key_value_store.set_full(false);
  }
  for (SimulatedProcess* process : list_processes()) {
    process->set_delays({});
    process->get_disk().set_write_failure_probability(0);
    process->get_disk().set_sync_failure_probability(0);
    start_process(*process);
    if (process->is_paused()) process->resume_process();
  }
}

}  // namespace tessera
