#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "metadata/cluster_map.h"
#include "metadata/quorum/member_restart_record.h"
#include "metadata/quorum/quorum_client.h"
#include "metadata/quorum/seal_counter.h"
#include "simulation/runtime/simulator.h"

namespace tessera {

// Workers in three zones that run only a QuorumMember, processes that run only a QuorumClient, and
// two controllers that run only a GenerationPlanner, both at once.
class QuorumTestCluster {
 public:
  static constexpr size_t kClientCount = 3;

  struct Client {
    EventLoop& get_loop() const { return process->get_loop(0); }

    SimulatedProcess* process = nullptr;
    // Valid while the process runs.
    QuorumClient* quorum = nullptr;
    RpcNode* rpc_node = nullptr;
  };

  // Returns once all clients have the first generation. The shards have `stored_timestamp`.
  QuorumTestCluster(uint64_t seed, size_t worker_count, Timestamp stored_timestamp = 0);
  ~QuorumTestCluster() { simulator.crash_all_processes(); }

  static NodeId get_node_id(size_t worker_index) { return static_cast<NodeId>(worker_index + 1); }
  NodeInfo& get_node(size_t worker_index) { return map.nodes.at(get_node_id(worker_index)); }
  // Reboots the worker on `image`.
  void replace_disk(size_t worker_index, const SimulatedDisk::Image& image);
  void crash_controllers();
  void restart_controllers();
  [[nodiscard]] bool wait_for_generation(uint64_t number, Duration timeout = 10s);
  // Returns the bound of a fresh round, or nullopt after `timeout`.
  std::optional<QuorumValues> fetch_bound(size_t client_index, Duration timeout = 5s);
  [[nodiscard]] bool make_stable(size_t client_index, QuorumValues values, Duration timeout = 5s);
  // Returns the wall clock of a process without clock faults, plus `offset`.
  Timestamp get_wall_time(Duration offset = 0s);

  Simulator simulator;
  std::vector<SimulatedProcess*> workers;
  std::vector<SimulatedProcess*> controllers;
  std::deque<Client> clients;
  // The controllers' input. The test maintains `is_alive`.
  ClusterMap map;
  // The metadata store's record.
  proto::QuorumState state;
  // The generations that have started from the shards' ceilings.
  std::vector<uint64_t> shard_recovery_generations;
  // The highest ceiling of the shards, or nullopt while one is not served.
  std::optional<Timestamp> shard_ceiling;

 private:
  Task<std::optional<Timestamp>> fetch_shard_ceiling() { co_return shard_ceiling; }
  Task<> run_controller(RpcNode& rpc_node);

  // Parallel to `workers`.
  std::deque<MemberRestartRecord> restart_records_;
  SimulatedProcess* reference_process_ = nullptr;
  uint64_t state_version_ = 0;
};

}  // namespace tessera
