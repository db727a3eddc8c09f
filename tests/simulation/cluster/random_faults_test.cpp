// TESSERA_FIRST_SEED and TESSERA_SEED_COUNT select the seeds. SPDLOG_LEVEL=info shows the events.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/metrics.h"
#include "simulation/cluster/append_workload.h"
#include "simulation/cluster/fault_injector.h"
#include "simulation/cluster/faulted_workload.h"
#include "simulation/cluster/move_workload.h"
#include "simulation/cluster/recovery_check.h"
#include "simulation/environment.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

// Short enough that decisions expire while participants are down.
constexpr Duration kShortRetention = 200ms;
constexpr uint64_t kDefaultSeedCount = 100;
constexpr uint64_t kDefaultTableSeedCount = 16;
constexpr char kResetOptions[] =
    "ALTER TABLE lists RESET (speculative_increments);"
    "ALTER TABLE counters RESET (speculative_increments);"
    "ALTER TABLE tokens RESET (speculative_increments)";

struct RunResult {
  std::vector<std::string> violations;
  uint64_t trace_hash = 0;
  PathCounts path_counts;
  size_t receipt_count = 0;
  // From the end of the last fault to the end of the check of all verdicts.
  Duration recovery_time{};
};

ClusterShape draw_shape(std::mt19937_64& random) {
  constexpr std::array<uint32_t, 8> kReplicaCounts = {1, 2, 3, 3, 3, 3, 3, 5};
  const uint32_t replica_count = kReplicaCounts[random() % kReplicaCounts.size()];
  const bool has_short_retention = random() % 4 == 0;
  // Decisions expire in batches of one shard, so few shards make that frequent.
  return {.worker_count = std::max(replica_count, static_cast<uint32_t>(3 + random() % 3)),
          .shard_count = static_cast<uint32_t>(2 + random() % (has_short_retention ? 2 : 10)),
          .replica_count = replica_count,
          .loop_count = static_cast<uint32_t>(1 + random() % 2),
          .decision_retention = has_short_retention ? kShortRetention : 24h,
          .retained_entry_bytes = size_t{1} << (random() % 2 == 0 ? 12 : 29),
          .simulator = {.max_network_latency = random() % 3 == 0 ? 3000us : 300us,
                        .max_blocking_delay = random() % 3 == 0 ? 5ms : 1ms,
                        .max_wall_clock_skew = random() % 2 == 0 ? 0ms : 10000ms}};
}

size_t count_commits(const History& history) {
  return std::ranges::count(history.appends, AppendRecord::Outcome::kCommitted,
                            &AppendRecord::outcome);
}

void add_counts(const PathCounts& counts, const std::string& prefix, PathCounts& totals) {
  for (const auto& [name, count] : counts) totals[prefix + name] += count;
}

// Counts the crashes of workers whose next start reads a checkpoint or a collected store.
void count_restart_paths(SimulatedCluster& cluster, PathCounts& counts) {
  for (auto& worker : cluster.workers) {
    worker.process.add_crash_handler([&store = worker.key_value_store, &counts](const auto&) {
      if (store.get_horizon() != 0) ++counts["crash after garbage collection"];
      const auto cursor = store.open_cursor({});
      for (cursor->seek_key(""); cursor->is_valid(); cursor->move_next()) {
        if (!cursor->get_key().ends_with("checkpoint")) continue;
        ++counts["crash after checkpoint"];
        break;
      }
    });
  }
}

// Heals the cluster, and returns the violations once it has recovered.
std::vector<std::string> check_recovery(SimulatedCluster& cluster, AppendWorkload& workload) {
  Simulator& simulator = cluster.simulator;
  cluster.heal_cluster();
  const Duration deadline = simulator.get_elapsed_time() + kRecoveryTimeout;
  const auto get_remaining_time = [&] { return deadline - simulator.get_elapsed_time(); };
  const size_t commit_count = count_commits(workload.get_history());
  while (count_commits(workload.get_history()) < commit_count + 5) {
    if (get_remaining_time() < 0s) return {"writes did not resume within kRecoveryTimeout"};
    simulator.run_for(100ms);
  }
  workload.stop_clients();
  if (!simulator.run_until([&] { return workload.get_running_client_count() == 0; },
                           get_remaining_time())) {
    return {"a client is still waiting after kRecoveryTimeout"};
  }
  SqlClient& client = open_client(cluster);
  return simulator.run_task(client.get_loop(), workload.check_final_state(client),
                            get_remaining_time());
}

struct RunOptions {
  bool has_moves = false;
  bool has_default_tables = false;
};

RunResult run_seed(uint64_t seed, RunOptions options = {}) {
  const auto [has_moves, has_default_tables] = options;
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  RunResult result;
  std::mt19937_64 random(seed);
  ClusterShape shape = draw_shape(random);
  if (has_moves) {
    shape.spare_worker_count = 1 + random() % 3;
    if (random() % 2 == 0) shape.replacement_delay = 3s;
  }
  SimulatedCluster cluster(seed, shape);
  Simulator& simulator = cluster.simulator;
  AppendWorkload workload(cluster, static_cast<int>(3 + random() % 12));
  MessageTap tap(simulator);
  const TrafficMonitor monitor(tap);
  FaultInjector faults(cluster, tap);
  MoveWorkload moves(cluster, tap);
  PathCounts restart_counts;
  count_restart_paths(cluster, restart_counts);

  try {
    SqlClient& setup_client = open_client(cluster);
    simulator.run_task(setup_client.get_loop(), workload.create_tables(setup_client));
    if (has_default_tables) {
      simulator.run_task(setup_client.get_loop(), setup_client.execute_with_retries(kResetOptions));
      tap.add_listener([&](const TappedFrame& frame) {
        if (frame.is_request<proto::Receipt>()) ++result.receipt_count;
      });
    }
    workload.start_clients(static_cast<int>(2 + random() % 3));
    if (has_moves) moves.start_clients();
    // Garbage collection starts after 12 s.
    faults.run_with_faults(random() % 4 == 0 ? 40s : 20s);
    moves.stop_clients();
    const Duration heal_time = simulator.get_elapsed_time();
    result.violations = check_recovery(cluster, workload);
    result.recovery_time = simulator.get_elapsed_time() - heal_time;
    if (has_moves && result.violations.empty()) result.violations = moves.check_final_state();
    if (result.violations.empty()) result.violations = find_leaks(cluster, monitor);
  } catch (const std::exception& error) {
    result.violations.emplace_back(error.what());
  }
  result.trace_hash = simulator.get_trace_hash();
  result.path_counts = monitor.get_path_counts();
  result.path_counts["acknowledged append"] = count_commits(workload.get_history());
  add_counts(moves.get_outcome_counts(), "", result.path_counts);
  add_counts(restart_counts, "", result.path_counts);
  add_counts(workload.get_error_counts(), "error ", result.path_counts);
  add_counts(faults.get_fault_counts(), "fault: ", result.path_counts);
  simulator.crash_all_processes();
  return result;
}

// The default number of seeds, or more, must take each of `expected_paths`.
void run_seeds(bool has_moves, std::initializer_list<const char*> expected_paths) {
  std::vector<uint64_t> seeds = list_seeds(kDefaultSeedCount);
  PathCounts totals;
  Duration max_recovery_time{};
  for (size_t index = 0; index < seeds.size(); ++index) {
    const uint64_t seed = seeds[index];
    fmt::print(stderr, "seed {}\n", seed);
    const RunResult result = run_seed(seed, {.has_moves = has_moves});
    EXPECT_THAT(result.violations, testing::IsEmpty())
        << "replay with TESSERA_FIRST_SEED=" << seed << " TESSERA_SEED_COUNT=1";
    if (testing::Test::HasFailure() && GTEST_FLAG_GET(fail_fast)) return;
    add_counts(result.path_counts, "", totals);
    max_recovery_time = std::max(max_recovery_time, result.recovery_time);
    if (index + 1 == seeds.size())
      add_seed_for_missing_path(seeds, kDefaultSeedCount, expected_paths, totals);
  }
  fmt::print("{} seeds, longest recovery {} ms\n", seeds.size(), max_recovery_time / 1ms);
  for (const auto& [name, count] : totals) fmt::print("{:>9} {}\n", count, name);

  if (seeds.size() < kDefaultSeedCount) return;
  for (const char* name : expected_paths) {
    EXPECT_GT(totals[name], 0) << "no seed took the path \"" << name << '"';
  }
}

TEST(RandomFaults, KeepEveryPromise) {
  run_seeds(
      /*has_moves=*/false,
      {"error 08007", "error 40P01", "fence", "restored and committed", "restored and aborted",
       "chunked commit", "shard copy", "expired decisions", "crash after checkpoint",
       "crash after garbage collection", "home shard asks for a vote", "conditional vote"});
}

TEST(RandomFaults, KeepEveryPromiseWhileShardsMove) {
  run_seeds(/*has_moves=*/true,
            {"move for request: done", "move for request: canceled", "move for rebalance: done",
             "move for drain: done", "move for replacement: done", "tessera_remove_node 00000"});
}

TEST(RandomFaults, KeepEveryPromiseWithReceipts) {
  size_t receipt_count = 0;
  for (const uint64_t seed : list_seeds(kDefaultTableSeedCount)) {
    const RunResult result =
        run_seed(seed, {.has_moves = seed % 2 == 0, .has_default_tables = true});
    EXPECT_THAT(result.violations, testing::IsEmpty())
        << "replay with TESSERA_FIRST_SEED=" << seed << " TESSERA_SEED_COUNT=1";
    receipt_count += result.receipt_count;
  }
  EXPECT_GT(receipt_count, 0);
}

TEST(RandomFaults, RepeatExactlyFromTheSeed) {
  const uint64_t first_hash = run_seed(1).trace_hash;
  EXPECT_NE(run_seed(2).trace_hash, first_hash);
  EXPECT_EQ(run_seed(1).trace_hash, first_hash);
  EXPECT_EQ(run_seed(1, {.has_moves = true}).trace_hash,
            run_seed(1, {.has_moves = true}).trace_hash);
}

}  // namespace
}  // namespace tessera
