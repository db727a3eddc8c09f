#include "simulation/cluster/faulted_workload.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "simulation/cluster/fault_injector.h"
#include "simulation/cluster/move_workload.h"
#include "simulation/environment.h"

namespace tessera {
namespace {

constexpr size_t kMaxViolationCount = 5;

// Clock skew makes commit timestamps arrive far out of order.
ClusterShape draw_shape(std::mt19937_64& random) {
  return {.worker_count = static_cast<uint32_t>(3 + random() % 3),
          .shard_count = static_cast<uint32_t>(2 + random() % 6),
          .loop_count = static_cast<uint32_t>(1 + random() % 2),
          .retained_entry_bytes = size_t{1} << (random() % 2 == 0 ? 12 : 29),
          .simulator = {.max_network_latency = random() % 3 == 0 ? 3000us : 300us,
                        .max_blocking_delay = random() % 3 == 0 ? 5ms : 1ms,
                        .max_wall_clock_skew = random() % 2 == 0 ? 0ms : 10000ms}};
}

std::string describe_lock_waits(SimulatedCluster& cluster) {
  SqlClient& client = open_client(cluster);
  std::string text;
  for (const std::string view : {"tessera_prepared_xacts", "tessera_lock_waits"}) {
    const std::string query = fmt::format("SELECT to_json(v) FROM {} v", view);
    for (const auto& row :
         cluster.simulator.run_task(client.get_loop(), client.execute_with_retries(query))) {
      text += fmt::format("\n  {}: {}", view, row[0]);
    }
  }
  return text;
}

// Heals the cluster, and returns the violations once it has recovered.
std::vector<std::string> check_recovery(SimulatedCluster& cluster, FaultedWorkload& workload,
                                        const std::string& progress_path) {
  Simulator& simulator = cluster.simulator;
  cluster.heal_cluster();
  const auto& commit_count = workload.get_path_counts()[progress_path];
  const auto expected_count = commit_count + 5;
  if (!simulator.run_until([&] { return commit_count >= expected_count; }, kRecoveryTimeout)) {
    return {"the workload did not resume within kRecoveryTimeout" + describe_lock_waits(cluster)};
  }
  workload.stop_clients();
  if (!simulator.run_until([&] { return workload.get_running_client_count() == 0; },
                           kRecoveryTimeout)) {
    return {"a client is still waiting after kRecoveryTimeout" + describe_lock_waits(cluster)};
  }
  if (auto leaks = workload.wait_for_cleanup(); !leaks.empty()) return leaks;
  SqlClient& client = open_client(cluster);
  return simulator.run_task(client.get_loop(), workload.check_final_state(client),
                            kRecoveryTimeout);
}

std::vector<std::string> run_seed(uint64_t seed, const WorkloadFactory& create_workload,
                                  const std::string& progress_path, bool spills,
                                  bool changes_replica_count, PathCounts& totals) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  std::mt19937_64 random(seed);
  ClusterShape shape = draw_shape(random);
  const bool has_moves = seed % 2 == 0;
  if (has_moves) shape.spare_worker_count = 1 + seed / 2 % 2;
  if (spills) {
    shape.spill = {.shard_memory_size = size_t{300} << random() % 4,
                   .batch_row_count = size_t{1} << (2 * (random() % 3))};
  }
  SimulatedCluster cluster(seed, shape);
  Simulator& simulator = cluster.simulator;
  const std::unique_ptr<FaultedWorkload> owner = create_workload(cluster, random);
  FaultedWorkload& workload = *owner;
  MessageTap tap(simulator);
  const TrafficMonitor monitor(tap);
  FaultInjector faults(cluster, tap);
  if (workload.tolerates_stopped_clocks()) faults.add_stopped_clocks();
  MoveWorkload moves(cluster, tap, changes_replica_count);

  std::vector<std::string> violations;
  try {
    SqlClient& setup_client = open_client(cluster);
    simulator.run_task(setup_client.get_loop(), workload.create_table(setup_client));
    workload.start_clients(static_cast<int>(2 + random() % 4));
    if (has_moves) moves.start_clients();
    // Garbage collection starts after 12 s.
    faults.run_with_faults(random() % 4 == 0 ? 30s : 15s);
    moves.stop_clients();
    violations = check_recovery(cluster, workload, progress_path);
    if (has_moves && violations.empty()) violations = moves.check_final_state();
    if (violations.empty()) violations = find_leaks(cluster, monitor);
  } catch (const std::exception& error) {
    violations.emplace_back(error.what());
  }
  if (violations.size() > kMaxViolationCount) violations.resize(kMaxViolationCount);
  for (std::string& violation : violations) violation.insert(0, "violation: ");
  if (!violations.empty()) violations.push_back(workload.describe_state());
  for (const PathCounts& counts :
       {monitor.get_path_counts(), workload.get_path_counts(), moves.get_outcome_counts()}) {
    for (const auto& [name, count] : counts) totals[name] += count;
  }
  simulator.crash_all_processes();
  return violations;
}

}  // namespace

FaultedWorkload::FaultedWorkload(SimulatedCluster& cluster, std::vector<SqlState> expected_errors)
    : cluster_(cluster), expected_errors_(std::move(expected_errors)) {
  expected_errors_.insert(
      expected_errors_.end(),
      {SqlState::kSerializationFailure, SqlState::kDeadlockDetected, SqlState::kQueryCanceled,
       SqlState::kTransactionResolutionUnknown, SqlState::kSnapshotTooOld});
}

void FaultedWorkload::start_clients(int clients_per_coordinator) {
  cluster_.on_coordinator_restart = [this, clients_per_coordinator](auto& node) {
    for (int index = 0; index < clients_per_coordinator; ++index) {
      const size_t loop_index = index % node.process.get_loop_count();
      node.process.get_loop(loop_index).spawn_task(run_client(node, loop_index));
    }
  };
  for (auto& node : cluster_.coordinators) cluster_.on_coordinator_restart(node);
}

Task<> FaultedWorkload::run_client(SimulatedCluster::CoordinatorNode& node, size_t loop_index) {
  ++running_client_count_;
  const absl::Cleanup count_exit = [this] { --running_client_count_; };
  SqlClient client(node, loop_index);
  while (!is_stopping_) {
    co_await client.get_loop().sleep_for(draw_below(get_burst_length()) == 0
                                             ? 500ms - (get_time() % 500ms)
                                             : Duration(draw_below(500'000)));
    try {
      co_await client.execute_query(
          fmt::format("SET statement_timeout = {}", draw_below(10) == 0 ? 1 + draw_below(5) : 0));
      co_await run_operation(client);
      continue;
    } catch (const SqlError& error) {
      ++path_counts_[fmt::format("error {}", format_sqlstate(error.sqlstate))];
      if (std::ranges::count(expected_errors_, error.sqlstate) == 0) {
        violations_.push_back(fmt::format("unexpected error: {}", error.message));
      }
    }
    co_await client.execute_query("ROLLBACK");
  }
}

void add_seed_for_missing_path(std::vector<uint64_t>& seeds, uint64_t default_seed_count,
                               std::initializer_list<const char*> required_paths,
                               PathCounts totals) {
  if (seeds.size() >= default_seed_count && seeds.size() < 10 * default_seed_count &&
      std::ranges::any_of(required_paths, [&](const char* name) { return totals[name] == 0; })) {
    seeds.push_back(seeds.back() + 1);
  }
}

void expect_no_violations(const WorkloadFactory& create_workload, uint64_t default_seed_count,
                          const std::string& progress_path,
                          std::initializer_list<const char*> required_paths, bool always_spills) {
  std::vector<uint64_t> seeds = list_seeds(default_seed_count);
  PathCounts totals;
  for (size_t index = 0; index < seeds.size(); ++index) {
    const uint64_t seed = seeds[index];
    fmt::print(stderr, "seed {}\n", seed);
    const bool spills = always_spills || (seed > default_seed_count && seed % 3 == 0);
    const bool changes_replica_count = seed > default_seed_count && seed % 8 == 2;
    const auto violations =
        run_seed(seed, create_workload, progress_path, spills, changes_replica_count, totals);
    EXPECT_TRUE(violations.empty())
        << fmt::format("{}\nreplay with TESSERA_FIRST_SEED={} TESSERA_SEED_COUNT=1",
                       fmt::join(violations, "\n"), seed);
    if (testing::Test::HasFailure() && GTEST_FLAG_GET(fail_fast)) return;
    if (index + 1 == seeds.size())
      add_seed_for_missing_path(seeds, default_seed_count, required_paths, totals);
  }
  for (const auto& [name, count] : totals) fmt::print("{:>9} {}\n", count, name);

  if (seeds.size() < default_seed_count) return;
  for (const char* name : required_paths) {
    EXPECT_GT(totals[name], 0) << "no seed took the path \"" << name << '"';
  }
}

}  // namespace tessera
