#pragma once

#include <functional>
#include <initializer_list>
#include <memory>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "simulation/cluster/sql_client.h"
#include "simulation/cluster/traffic_monitor.h"

namespace tessera {

// Clients that run random operations on one table, and check what they see.
class FaultedWorkload {
 public:
  // `expected_errors` can occur besides those that faults and conflicts cause.
  FaultedWorkload(SimulatedCluster& cluster, std::vector<SqlState> expected_errors);
  FaultedWorkload(const FaultedWorkload&) = delete;
  FaultedWorkload& operator=(const FaultedWorkload&) = delete;
  virtual ~FaultedWorkload() = default;

  virtual Task<> create_table(SqlClient& client) const = 0;
  void start_clients(int clients_per_coordinator);
  void stop_clients() { is_stopping_ = true; }
  // Returns all violations. The clients must have ended.
  virtual Task<std::vector<std::string>> check_final_state(SqlClient& client) = 0;
  // Runs the simulator until background cleanup has finished, and returns what it has left behind.
  virtual std::vector<std::string> wait_for_cleanup() { return {}; }
  [[nodiscard]] virtual bool tolerates_stopped_clocks() const { return false; }
  // Returns text that helps to diagnose a violation.
  [[nodiscard]] virtual std::string describe_state() const { return ""; }

  [[nodiscard]] int get_running_client_count() const { return running_client_count_; }
  [[nodiscard]] PathCounts& get_path_counts() { return path_counts_; }

 protected:
  virtual Task<> run_operation(SqlClient& client) = 0;
  // Bursts make transactions overlap; pauses keep a run short. One in this many operations pauses.
  [[nodiscard]] virtual int get_burst_length() const { return 5; }

  int draw_below(int limit) {
    return static_cast<int>(cluster_.simulator.generate_random() % limit);
  }
  [[nodiscard]] Duration get_time() const { return cluster_.simulator.get_elapsed_time(); }

  std::vector<std::string> violations_;
  PathCounts path_counts_;

 private:
  Task<> run_client(SimulatedCluster::CoordinatorNode& node, size_t loop_index);

  SimulatedCluster& cluster_;
  std::vector<SqlState> expected_errors_;
  bool is_stopping_ = false;
  int running_client_count_ = 0;
};

using WorkloadFactory =
    std::function<std::unique_ptr<FaultedWorkload>(SimulatedCluster&, std::mt19937_64&)>;

// Runs a workload with random faults, and moves in every second seed, and expects no violations.
// `progress_path` must be counted again after the faults. With the default seeds, each of
// `required_paths` must have been taken. TESSERA_FIRST_SEED and TESSERA_SEED_COUNT select the
// seeds. SPDLOG_LEVEL=info shows the events. Even small transactions spill if `always_spills` is
// set, and in every third seed beyond the default ones. Every eighth of those changes the replica
// count.
void expect_no_violations(const WorkloadFactory& create_workload, uint64_t default_seed_count,
                          const std::string& progress_path,
                          std::initializer_list<const char*> required_paths,
                          bool always_spills = false);

// Any change of the timing decides anew which seeds take a rare path. So this appends a seed while
// `totals` lacks one of `required_paths`, up to 10 times `default_seed_count`.
void add_seed_for_missing_path(std::vector<uint64_t>& seeds, uint64_t default_seed_count,
                               std::initializer_list<const char*> required_paths,
                               PathCounts totals);

}  // namespace tessera
