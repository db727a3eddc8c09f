#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/coordinator.h"
#include "simulation/metadata/simulated_metadata_store.h"
#include "simulation/runtime/simulator.h"
#include "simulation/storage/simulated_key_value_store.h"

namespace tessera {

struct ClusterShape {
  uint32_t worker_count = 3;
  uint32_t coordinator_count = 2;
  uint32_t shard_count = 8;
  uint32_t loop_count = 1;
  Duration decision_retention = 24h;
  SimulatorOptions simulator;
};

// Controllers, workers and coordinators, all production code, in one Simulator.
class SimulatedCluster {
 public:
  struct WorkerNode {
    SimulatedProcess& process;
    SimulatedKeyValueStore key_value_store;
  };
  struct CoordinatorNode {
    SimulatedProcess& process;
    // Valid while the process is running.
    Coordinator* role = nullptr;
  };

  SimulatedCluster(uint64_t seed, const ClusterShape& shape);
  SimulatedCluster(const SimulatedCluster&) = delete;
  SimulatedCluster& operator=(const SimulatedCluster&) = delete;
  ~SimulatedCluster() { simulator.crash_all_processes(); }

  [[nodiscard]] std::vector<SimulatedProcess*> list_processes();
  // Ends all faults and starts the processes that are down.
  void heal_cluster();

  SimulatedMetadataService metadata;
  Simulator simulator;
  std::vector<SimulatedProcess*> controllers;
  std::deque<WorkerNode> workers;
  std::deque<CoordinatorNode> coordinators;
  // Called whenever a coordinator starts again.
  std::function<void(CoordinatorNode&)> on_coordinator_restart;

 private:
  void add_controller(const ClusterShape& shape);
  void add_worker(const ClusterShape& shape);
  void add_coordinator(const ClusterShape& shape);
  [[nodiscard]] NodeOptions make_node_options(const std::string& name) const;
};

}  // namespace tessera
