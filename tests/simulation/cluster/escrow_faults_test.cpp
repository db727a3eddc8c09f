// TESSERA_FIRST_SEED and TESSERA_SEED_COUNT select the seeds. SPDLOG_LEVEL=info shows the events.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "simulation/cluster/escrow_workload.h"
#include "simulation/cluster/fault_injector.h"
#include "simulation/cluster/move_workload.h"
#include "simulation/environment.h"

namespace tessera {
namespace {

constexpr uint64_t kDefaultSeedCount = 40;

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

// Heals the cluster, and returns the violations once it has recovered.
std::vector<std::string> check_recovery(SimulatedCluster& cluster, EscrowWorkload& workload) {
  Simulator& simulator = cluster.simulator;
  cluster.heal_cluster();
  const auto& commit_count = workload.get_path_counts()["acknowledged transfer"];
  const auto expected_count = commit_count + 5;
  if (!simulator.run_until([&] { return commit_count >= expected_count; }, kRecoveryTimeout)) {
    return {"transfers did not resume within kRecoveryTimeout"};
  }
  workload.stop_clients();
  if (!simulator.run_until([&] { return workload.get_running_client_count() == 0; },
                           kRecoveryTimeout)) {
    return {"a client is still waiting after kRecoveryTimeout"};
  }
  SqlClient& client = open_client(cluster);
  return simulator.run_task(client.get_loop(), workload.check_final_state(client),
                            kRecoveryTimeout);
}

std::vector<std::string> run_seed(uint64_t seed, PathCounts& totals) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  std::mt19937_64 random(seed);
  ClusterShape shape = draw_shape(random);
  const bool has_moves = seed % 2 == 0;
  if (has_moves) shape.spare_worker_count = 1 + seed / 2 % 2;
  SimulatedCluster cluster(seed, shape);
  Simulator& simulator = cluster.simulator;
  const int account_count = static_cast<int>(2 + random() % 6);
  EscrowWorkload workload(cluster, account_count, /*has_large_rows=*/random() % 16 == 0);
  MessageTap tap(simulator);
  const TrafficMonitor monitor(tap);
  FaultInjector faults(cluster, tap);
  MoveWorkload moves(cluster, tap);

  std::vector<std::string> violations;
  try {
    SqlClient& setup_client = open_client(cluster);
    simulator.run_task(setup_client.get_loop(), workload.create_table(setup_client));
    workload.start_clients(static_cast<int>(2 + random() % 4));
    if (has_moves) moves.start_clients();
    // Garbage collection starts after 12 s.
    faults.run_with_faults(random() % 4 == 0 ? 30s : 15s);
    moves.stop_clients();
    violations = check_recovery(cluster, workload);
    if (has_moves && violations.empty()) violations = moves.check_final_state();
    if (violations.empty()) violations = find_leaks(cluster, monitor);
  } catch (const std::exception& error) {
    violations.emplace_back(error.what());
  }
  for (const PathCounts& counts :
       {monitor.get_path_counts(), workload.get_path_counts(), moves.get_outcome_counts()}) {
    for (const auto& [name, count] : counts) totals[name] += count;
  }
  simulator.crash_all_processes();
  return violations;
}

TEST(EscrowFaults, EveryIncrementCountsOnceInEverySnapshot) {
  const uint64_t first_seed = read_variable("TESSERA_FIRST_SEED", 1);
  const uint64_t seed_count = read_variable("TESSERA_SEED_COUNT", kDefaultSeedCount);
  PathCounts totals;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    fmt::print(stderr, "seed {}\n", seed);
    EXPECT_THAT(run_seed(seed, totals), testing::IsEmpty())
        << "replay with TESSERA_FIRST_SEED=" << seed << " TESSERA_SEED_COUNT=1";
    if (HasFailure() && GTEST_FLAG_GET(fail_fast)) return;
  }
  for (const auto& [name, count] : totals) fmt::print("{:>9} {}\n", count, name);

  if (seed_count < kDefaultSeedCount) return;
  for (const char* name : {"error 23514", "error 40P01", "restored and committed",
                           "restored and aborted", "shard copy", "move for request: done"}) {
    EXPECT_GT(totals[name], 0) << "no seed took the path \"" << name << '"';
  }
}

}  // namespace
}  // namespace tessera
