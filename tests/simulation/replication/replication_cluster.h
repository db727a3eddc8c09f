#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "replication/replica.h"
#include "simulation/replication/checked_state_machine.h"
#include "simulation/runtime/simulator.h"
#include "simulation/storage/simulated_key_value_store.h"

namespace tessera {

struct ReplicationClusterOptions {
  uint64_t seed = 1;
  uint32_t worker_count = 3;
  uint32_t shard_count = 4;
  uint32_t replica_count = 3;
  // Each loop receives each map after a random delay up to this.
  Duration max_map_delay = 5ms;
  ReplicationOptions replication = {.segment_size = 64 << 10,
                                    .checkpoint_interval_bytes = 256 << 10};
  SimulatorOptions simulator;
};

// Simulated workers that run the replication layer with CheckedStateMachines. The test acts as the
// controller. Node ids start at 1, and shard s starts with node s % worker_count + 1 as primary.
class ReplicationCluster {
 public:
  struct DiskImage {
    SimulatedDisk::Image files;
    SimulatedKeyValueStore store{0};
  };

  explicit ReplicationCluster(const ReplicationClusterOptions& options);
  ~ReplicationCluster();

  // Crashes the worker if it runs, and starts a new incarnation, which gets new epochs for its
  // shards. A `loop_count` of 0 keeps the number of loops.
  void restart_worker(NodeId node_id, uint32_t loop_count = 0);
  DiskImage save_disk(NodeId node_id);
  // The worker must be down.
  void restore_disk(NodeId node_id, const DiskImage& image);
  // A worker that does not receive maps is cut off from the controller.
  void set_receives_maps(NodeId node_id, bool receives_maps);

  // These change the map, which takes effect with publish_map.
  void appoint_primary(ShardId shard_id, NodeId node_id);
  void set_replicas(ShardId shard_id, std::vector<NodeId> replicas);
  void set_transfer_target(ShardId shard_id, NodeId node_id);
  ClusterMap& get_map() { return map_; }
  void publish_map();
  // Does the controller's part of the planned transfers: appoints the targets of drained shards.
  void appoint_drained_targets();

  // Has the serving primaries of the shard, deposed ones included, append an entry on their loops.
  void submit_entry(ShardId shard_id, size_t payload_size = 16, bool is_deferred = false);
  // Has the serving primaries of the shard check their leases on their loops.
  void submit_read(ShardId shard_id);
  // Appends `entry_count` entries to every shard, and returns whether they commit within `timeout`.
  [[nodiscard]] bool commit_entries(size_t entry_count, size_t payload_size = 16,
                                    Duration timeout = 10s);

  // True if every shard's appointed primary serves the epoch in the map.
  [[nodiscard]] bool is_serving();
  // Runs until every shard is served, no replica lags, the replicas of the placement have applied
  // all entries and all others are empty, all within `timeout`. Then verifies the stores.
  [[nodiscard]] bool wait_for_convergence(Duration timeout = 60s);
  // Like Simulator::run_until, but evaluates `predicate` every 5 ms.
  [[nodiscard]] bool poll_until(absl::FunctionRef<bool()> predicate, Duration timeout);

  LoopReport get_report(NodeId node_id);
  // Returns null if the node is down or has no replica of the shard.
  CheckedStateMachine* find_machine(NodeId node_id, ShardId shard_id);
  Simulator& get_simulator() { return simulator_; }
  SimulatedProcess& get_process(NodeId node_id) { return *get_worker(node_id).process; }
  SimulatedKeyValueStore& get_store(NodeId node_id) { return get_worker(node_id).store; }
  ShardHistory& get_history(ShardId shard_id) { return histories_[shard_id]; }
  [[nodiscard]] const ShardPlacement& get_placement(ShardId shard_id) const {
    return map_.shards[shard_id];
  }

 private:
  struct WorkerRole;
  struct Worker {
    SimulatedKeyValueStore store;
    SimulatedProcess* process = nullptr;
    // Null while the process is down.
    WorkerRole* role = nullptr;
    bool receives_maps = true;
  };

  Worker& get_worker(NodeId node_id) { return workers_[node_id - 1]; }
  void start_process(NodeId node_id, uint32_t loop_count, const SimulatedDisk::Image& files);
  [[nodiscard]] bool has_converged();

  const ReplicationClusterOptions options_;
  std::vector<ShardHistory> histories_;
  std::deque<Worker> workers_;
  ClusterMap map_;
  uint64_t payload_count_ = 0;
  Simulator simulator_;
};

}  // namespace tessera
