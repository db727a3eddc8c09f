#include "simulation/cluster/simulated_cluster.h"

#include <fmt/core.h>

#include "controller/controller.h"
#include "worker/worker.h"

namespace tessera {
namespace {

constexpr int kControllerCount = 2;

std::string get_address(const std::string& name) { return name + ":1"; }

}  // namespace

SimulatedCluster::SimulatedCluster(uint64_t seed, const ClusterShape& shape)
    : metadata(seed), simulator(seed, shape.simulator) {
  for (int index = 0; index < kControllerCount; ++index) add_controller(shape);
  for (uint32_t index = 0; index < shape.worker_count; ++index) add_worker(shape);
  for (uint32_t index = 0; index < shape.coordinator_count; ++index) add_coordinator(shape);
}

NodeOptions SimulatedCluster::make_node_options(const std::string& name) const {
  NodeOptions options{
      .name = name, .listen_address = get_address(name), .advertised_address = get_address(name)};
  for (const SimulatedProcess* controller : controllers) {
    options.controller_addresses.push_back(get_address(controller->get_name()));
  }
  return options;
}

void SimulatedCluster::add_controller(const ClusterShape& shape) {
  const std::string name = fmt::format("controller{}", controllers.size());
  const ControllerOptions options{
      .name = name,
      .listen_address = get_address(name),
      .bootstrap = {.worker_count = shape.worker_count, .shard_count = shape.shard_count}};
  controllers.push_back(&simulator.add_process(name));
  controllers.back()->start_role([this, options](SimulatedProcess& process) {
    auto& store =
        process.own_object(std::make_unique<SimulatedMetadataStore>(metadata, process.get_loop(0)));
    return std::make_shared<Controller>(process, store, options);
  });
}

void SimulatedCluster::add_worker(const ClusterShape& shape) {
  const std::string name = fmt::format("worker{}", workers.size());
  // Small logs make checkpoints and shard copies frequent.
  const WorkerOptions options{
      .node = make_node_options(name),
      .replication = {.segment_size = size_t{64} << 10,
                      .checkpoint_interval_bytes = size_t{16}
                                                   << (10 + simulator.generate_random() % 6)},
      .decision_retention = shape.decision_retention};
  WorkerNode& node = workers.emplace_back(simulator.add_process(name, shape.loop_count),
                                          SimulatedKeyValueStore(simulator.generate_random()));
  node.process.start_role([&node, options](SimulatedProcess& process) {
    return std::make_shared<Worker>(process, node.key_value_store, options);
  });
}

void SimulatedCluster::add_coordinator(const ClusterShape& shape) {
  const std::string name = fmt::format("coordinator{}", coordinators.size());
  const CoordinatorOptions options{.node = make_node_options(name)};
  CoordinatorNode& node = coordinators.emplace_back(simulator.add_process(name, shape.loop_count));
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
  for (SimulatedProcess* process : list_processes()) {
    if (!process->is_running()) process->restart_process();
    if (process->is_paused()) process->resume_process();
  }
}

}  // namespace tessera
