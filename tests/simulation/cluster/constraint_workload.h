#pragma once

#include <string>
#include <vector>

#include "simulation/cluster/recovery_check.h"

namespace tessera {

// Transactions whose invariants snapshot isolation alone would break:
// - Counting. Each reads a total, raises it by one and stores what it read, so no two agree.
// - Receipts go into the current batch, and a report on a closed batch must be final.
// - Children reference parents, which come and go.
class ConstraintWorkload {
 public:
  explicit ConstraintWorkload(SimulatedCluster& cluster) : cluster_(cluster) {}

  static Task<> create_tables(SqlClient& client);
  void start_clients();
  void stop_clients() { is_stopping_ = true; }
  [[nodiscard]] bool has_stopped() const { return running_client_count_ == 0; }
  Task<std::vector<std::string>> check_final_state(SqlClient& client);
  [[nodiscard]] const PathCounts& get_path_counts() const { return path_counts_; }

 private:
  Task<> run_client(SimulatedCluster::CoordinatorNode& node);
  // Each returns the name of what it has committed.
  Task<std::string> run_counting(SqlClient& client);
  Task<std::string> run_batch_operation(SqlClient& client);
  Task<std::string> run_key_operation(SqlClient& client);
  uint64_t draw_below(uint64_t limit) { return cluster_.simulator.generate_random() % limit; }

  SimulatedCluster& cluster_;
  bool is_stopping_ = false;
  int running_client_count_ = 0;
  uint64_t next_id_ = 0;
  // The batch and the number of its receipts that each report has seen.
  std::vector<std::pair<std::string, std::string>> reports_;
  std::vector<std::string> violations_;
  PathCounts path_counts_;
};

}  // namespace tessera
