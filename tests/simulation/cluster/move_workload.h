#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "metadata/heartbeat.pb.h"
#include "simulation/cluster/recovery_check.h"

namespace tessera {

// Checks where the shards of a cluster are.
class PlacementChecker {
 public:
  PlacementChecker(SimulatedCluster& cluster, MessageTap& tap);

  // For a cluster without faults and administrative clients: waits until every move has ended,
  // every shard is served by its preferred primary, and exactly its placed replicas are caught-up
  // members, with no data elsewhere. Returns what is still wrong after `timeout`.
  std::vector<std::string> wait_for_final_placement(Duration timeout = 60s);

 private:
  std::vector<std::string> find_violations(SqlClient& client);

  SimulatedCluster& cluster_;
  // The last one of each node, by name.
  std::map<std::string, proto::NodeHeartbeatRequest> heartbeats_;
  // The workers and shards of recent removal queries. Their data can be in a write buffer only.
  std::set<std::pair<std::string, ShardId>> unplaced_replicas_;
};

// Clients that move shards, cancel moves, rebalance, and drain, activate and remove workers.
class MoveWorkload {
 public:
  MoveWorkload(SimulatedCluster& cluster, MessageTap& tap, bool changes_replica_count = false)
      : cluster_(cluster), checker_(cluster, tap), changes_replica_count_(changes_replica_count) {}

  void start_clients();
  // Clients end after their current statement.
  void stop_clients() { is_stopping_ = true; }
  // For a healed cluster: ends all drains, waits for the clients, and checks the placement.
  std::vector<std::string> check_final_state();
  // By function and SQLSTATE, and by the reason and final phase of the moves.
  [[nodiscard]] const PathCounts& get_outcome_counts() const { return outcome_counts_; }

 private:
  void schedule_statement(Duration max_interval);
  Task<> run_statement(SimulatedCluster::CoordinatorNode& node, std::string function,
                       std::string arguments);
  [[nodiscard]] size_t draw_below(size_t limit) const {
    return cluster_.simulator.generate_random() % limit;
  }

  SimulatedCluster& cluster_;
  PlacementChecker checker_;
  // It stays at or above that of the ClusterShape, on which the injected faults rely.
  const bool changes_replica_count_;
  bool is_stopping_ = false;
  int running_client_count_ = 0;
  PathCounts outcome_counts_;
  std::vector<std::string> violations_;
};

}  // namespace tessera
