// SERIALIZABLE, foreign keys and advisory locks under random faults and moves.
// TESSERA_FIRST_SEED and TESSERA_SEED_COUNT select the seeds.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/cluster/constraint_workload.h"
#include "simulation/cluster/fault_injector.h"
#include "simulation/cluster/move_workload.h"
#include "simulation/environment.h"

namespace tessera {
namespace {

constexpr uint64_t kDefaultSeedCount = 16;

std::vector<std::string> run_seed(uint64_t seed, PathCounts& totals) {
  spdlog::set_level(spdlog::level::off);
  const bool has_moves = seed % 2 == 0;
  SimulatedCluster cluster(seed,
                           {.worker_count = static_cast<uint32_t>(3 + seed % 3),
                            .spare_worker_count = has_moves ? 1U : 0U,
                            .shard_count = static_cast<uint32_t>(2 + seed % 7),
                            .simulator = {.max_network_latency = seed % 3 == 0 ? 3000us : 300us,
                                          .max_wall_clock_skew = seed % 4 < 2 ? 0ms : 10000ms}});
  Simulator& simulator = cluster.simulator;
  ConstraintWorkload workload(cluster);
  MessageTap tap(simulator);
  const TrafficMonitor monitor(tap);
  FaultInjector faults(cluster, tap);
  MoveWorkload moves(cluster, tap);

  std::vector<std::string> violations;
  try {
    SqlClient& setup_client = open_client(cluster);
    simulator.run_task(setup_client.get_loop(), ConstraintWorkload::create_tables(setup_client));
    workload.start_clients();
    if (has_moves) moves.start_clients();
    faults.run_with_faults(10s);
    moves.stop_clients();
    cluster.heal_cluster();
    workload.stop_clients();
    if (!simulator.run_until([&] { return workload.has_stopped(); }, kRecoveryTimeout)) {
      throw std::runtime_error("a client is still waiting after kRecoveryTimeout");
    }
    SqlClient& client = open_client(cluster);
    violations =
        simulator.run_task(client.get_loop(), workload.check_final_state(client), kRecoveryTimeout);
    if (has_moves && violations.empty()) violations = moves.check_final_state();
    if (violations.empty()) violations = find_leaks(cluster, monitor);
  } catch (const std::exception& error) {
    violations.emplace_back(error.what());
  }
  for (const auto& [name, count] : workload.get_path_counts()) totals[name] += count;
  simulator.crash_all_processes();
  return violations;
}

TEST(ConstraintFaults, KeepEveryInvariant) {
  const std::vector<uint64_t> seeds = list_seeds(kDefaultSeedCount);
  PathCounts totals;
  for (const uint64_t seed : seeds) {
    EXPECT_THAT(run_seed(seed, totals), testing::IsEmpty())
        << "replay with TESSERA_FIRST_SEED=" << seed << " TESSERA_SEED_COUNT=1";
    if (HasFailure() && GTEST_FLAG_GET(fail_fast)) return;
  }
  for (const auto& [name, count] : totals) fmt::print("{:>9} {}\n", count, name);
  if (seeds.size() < kDefaultSeedCount) return;
  for (const char* name : {"phantom", "write skew", "escrow", "advisory lock", "receipt", "report",
                           "insert child", "delete parent", "error 23503", "error 40001"}) {
    EXPECT_GT(totals[name], 0) << "no seed took the path \"" << name << '"';
  }
}

}  // namespace
}  // namespace tessera
