#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/coordinator.h"
#include "simulation/metadata/simulated_metadata_store.h"
#include "simulation/runtime/simulator.h"
#include "simulation/storage/simulated_key_value_store.h"
#include "transaction/participant/spill/spill_options.h"

namespace tessera {

class Worker;
struct RestartRecord;

struct ClusterShape {
  uint32_t worker_count = 3;
  // Further workers, which start without shards.
  uint32_t spare_worker_count = 0;
  uint32_t coordinator_count = 2;
  uint32_t shard_count = 8;
  uint32_t replica_count = 3;
  uint32_t loop_count = 1;
  // Worker i and coordinator i are in zone i % zone_count.
  uint32_t zone_count = 1;
  Duration decision_retention = 24h;
  size_t retained_entry_bytes = size_t{512} << 20;
  Duration replacement_delay = 5min;
  // Of each worker. By default it is random, and often too small for a KeyDirectory.
  std::optional<size_t> row_cache_budget;
  std::optional<size_t> transaction_memory_size;
  SpillOptions spill;
  SimulatorOptions simulator;
};

// Controllers, workers and coordinators, all production code, in one Simulator.
class SimulatedCluster {
 public:
  struct WorkerNode {
    SimulatedProcess& process;
    SimulatedKeyValueStore key_value_store;
    // Valid while the process is running.
    Worker* role = nullptr;
  };
  struct CoordinatorNode {
    SimulatedProcess& process;
    // Valid while the process is running.
    Coordinator* role = nullptr;
    // Of each session that a SqlClient opens.
    SessionStartup session_startup{};
  };

  SimulatedCluster(uint64_t seed, const ClusterShape& cluster_shape);
  SimulatedCluster(const SimulatedCluster&) = delete;
  SimulatedCluster& operator=(const SimulatedCluster&) = delete;
  ~SimulatedCluster() { simulator.crash_all_processes(); }

  [[nodiscard]] std::vector<SimulatedProcess*> list_processes();
  // Ends all faults and starts the processes that are down.
  void heal_cluster();
  // A `node_name` replaces the name of the process, which still determines the address.
  void add_worker(const std::optional<std::string>& node_name = std::nullopt);
  void add_coordinator();
  // Starts `process` if it is down. It stays down if an injected disk failure prevents its start.
  void start_process(SimulatedProcess& process);

  const ClusterShape shape;
  SimulatedMetadataService metadata;
  Simulator simulator;
  std::vector<SimulatedProcess*> controllers;
  std::deque<WorkerNode> workers;
  std::map<const WorkerNode*, std::shared_ptr<RestartRecord>> restart_records;
  std::deque<CoordinatorNode> coordinators;
  // Called whenever a coordinator starts again.
  std::function<void(CoordinatorNode&)> on_coordinator_restart;
  // The reasons for which processes have terminated themselves, other than injected disk failures
  // and their removal.
  std::vector<std::string> unexpected_terminations;

 private:
  void add_controller();
  SimulatedProcess& add_process(const std::string& name, size_t loop_count);
  void record_termination(const SimulatedProcess& process, std::string_view reason);
  [[nodiscard]] NodeOptions make_node_options(const std::string& name) const;
};

}  // namespace tessera
