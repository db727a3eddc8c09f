// TESSERA_FIRST_SEED and TESSERA_SEED_COUNT select the seeds. SPDLOG_LEVEL=info shows the events.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "simulation/cluster/append_workload.h"
#include "simulation/cluster/fault_injector.h"

namespace tessera {
namespace {

// Short enough that decisions expire while participants are down.
constexpr Duration kShortRetention = 200ms;

struct RunResult {
  std::vector<std::string> violations;
  uint64_t trace_hash = 0;
  size_t commit_count = 0;
};

uint64_t read_variable(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? default_value : std::stoull(text);
}

ClusterShape draw_shape(std::mt19937_64& random) {
  return {.worker_count = static_cast<uint32_t>(3 + random() % 3),
          .shard_count = static_cast<uint32_t>(2 + random() % 10),
          .loop_count = static_cast<uint32_t>(1 + random() % 2),
          .decision_retention = random() % 4 == 0 ? kShortRetention : 24h,
          .simulator = {.max_network_latency = random() % 3 == 0 ? 3000us : 300us,
                        .max_blocking_delay = random() % 3 == 0 ? 5ms : 1ms,
                        .max_wall_clock_skew = random() % 2 == 0 ? 0ms : 10000ms}};
}

size_t count_commits(const History& history) {
  return std::ranges::count(history.appends, AppendRecord::Outcome::kCommitted,
                            &AppendRecord::outcome);
}

RunResult run_seed(uint64_t seed) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  std::mt19937_64 random(seed);
  const ClusterShape shape = draw_shape(random);
  SimulatedCluster cluster(seed, shape);
  Simulator& simulator = cluster.simulator;
  AppendWorkload workload(cluster, static_cast<int>(3 + random() % 12),
                          /*can_verdicts_expire=*/shape.decision_retention == kShortRetention);
  FaultInjector faults(cluster);
  const auto open_client = [&cluster]() -> SqlClient& {
    auto& node = cluster.coordinators.front();
    return node.process.own_object(std::make_unique<SqlClient>(node));
  };

  RunResult result;
  try {
    SqlClient& setup_client = open_client();
    simulator.run_task(setup_client.get_loop(), workload.create_tables(setup_client));
    workload.start_clients(static_cast<int>(2 + random() % 3));
    faults.run_with_faults(20s);

    cluster.heal_cluster();
    const size_t commit_count = count_commits(workload.get_history());
    for (int second = 0; count_commits(workload.get_history()) < commit_count + 5; ++second) {
      if (second == 30) throw std::runtime_error("no progress for 30 s after healing");
      simulator.run_for(1s);
    }
    workload.stop_clients();
    if (!simulator.run_until([&] { return workload.get_running_client_count() == 0; }, 30s)) {
      throw std::runtime_error("a client is still waiting 30 s after healing");
    }
    SqlClient& final_client = open_client();
    result.violations =
        simulator.run_task(final_client.get_loop(), workload.check_final_state(final_client), 30s);
  } catch (const std::exception& error) {
    result.violations.emplace_back(error.what());
  }
  result.trace_hash = simulator.get_trace_hash();
  result.commit_count = count_commits(workload.get_history());
  simulator.crash_all_processes();
  return result;
}

TEST(RandomFaults, KeepEveryPromise) {
  const uint64_t first_seed = read_variable("TESSERA_FIRST_SEED", 1);
  const uint64_t seed_count = read_variable("TESSERA_SEED_COUNT", 40);
  size_t commit_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    fmt::print(stderr, "seed {}\n", seed);
    const RunResult result = run_seed(seed);
    EXPECT_THAT(result.violations, testing::IsEmpty())
        << "replay with TESSERA_FIRST_SEED=" << seed << " TESSERA_SEED_COUNT=1";
    commit_count += result.commit_count;
  }
  fmt::print("{} seeds, {} acknowledged commits\n", seed_count, commit_count);
}

TEST(RandomFaults, RepeatExactlyFromTheSeed) {
  const uint64_t first_hash = run_seed(1).trace_hash;
  EXPECT_NE(run_seed(2).trace_hash, first_hash);
  EXPECT_EQ(run_seed(1).trace_hash, first_hash);
}

}  // namespace
}  // namespace tessera
