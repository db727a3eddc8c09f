// How soon a worker's shards are served again after each kind of fault, and when they must stay.

#include <absl/strings/ascii.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "simulation/environment.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

using Account = ScenarioCluster::Account;

constexpr size_t kClientCount = 4;

// Each coordinator has clients that keep updating two accounts per transaction.
class LoadedCluster : public ScenarioCluster {
 public:
  explicit LoadedCluster(uint64_t seed = 1, Duration think_time = 30ms,
                         const ClusterShape& cluster_shape = {.worker_count = 4})
      : ScenarioCluster(cluster_shape, seed), think_time_(think_time) {
    for (size_t index = 0; index < kClientCount; ++index) {
      SqlClient& client = open_client(*this, index % coordinators.size());
      client.get_loop().spawn_task(repeat_transaction(client, 2 * index));
    }
    simulator.run_for(1500ms);
  }

  // Returns the duration of the slowest transaction so far, with its retries.
  Duration measure_max_latency(Duration duration) {
    simulator.run_for(duration);
    for (const auto& [client, start_time] : start_times_) {
      max_latency_ = std::max(max_latency_, simulator.get_elapsed_time() - start_time);
    }
    return std::exchange(max_latency_, 0ms);
  }
  // measure_max_latency then ignores the clients of coordinator 0.
  void crash_first_coordinator(const CrashOptions& options) {
    std::erase_if(start_times_, [this](const auto& entry) {
      return &entry.first->get_loop() == &coordinators[0].process.get_loop(0);
    });
    coordinators[0].process.crash_process(options);
  }
  std::string count_primaries() {
    return run_with_retries(fmt::format(
        "SELECT count(*) FROM tessera_shards WHERE primary_worker = '{}'", worker.get_name()));
  }
  std::string find_max_epoch() { return run_with_retries("SELECT max(epoch) FROM tessera_shards"); }
  void pause_worker(Duration duration) {
    worker.pause_process();
    simulator.run_for(duration);
    worker.resume_process();
  }

  SimulatedProcess& worker = *accounts[0].primary;

 private:
  Task<> repeat_transaction(SqlClient& client, size_t account_index) {
    for (;; account_index = (account_index + 2 * kClientCount) % accounts.size()) {
      const std::string text =
          make_deposit(accounts[account_index]) + make_deposit(accounts[account_index + 1]);
      start_times_[&client] = simulator.get_elapsed_time();
      for (bool has_committed = false; !has_committed;) {
        std::string unknown_id;
        try {
          co_await client.execute_query(text);
          has_committed = true;
        } catch (const SqlError& error) {
          if (error.sqlstate == SqlState::kTransactionResolutionUnknown) {
            std::ranges::copy_if(error.message, std::back_inserter(unknown_id),
                                 absl::ascii_isdigit);
          }
          EXPECT_TRUE(error.sqlstate == SqlState::kSerializationFailure || !unknown_id.empty())
              << error.message;
        }
        if (unknown_id.empty()) continue;
        // On a single shard, the last statement also commits. 08007 is right only if it has done
        // so, and its result was lost with the primary.
        EXPECT_EQ(accounts[account_index].shard_id, accounts[account_index + 1].shard_id);
        const std::string lookup = fmt::format("SELECT txid_status({})", unknown_id);
        const TextRows status = co_await client.execute_query(lookup);
        EXPECT_EQ(status[0][0], "committed");
        has_committed = true;
      }
      max_latency_ = std::max(max_latency_, simulator.get_elapsed_time() - start_times_[&client]);
      start_times_.erase(&client);
      co_await client.get_loop().sleep_for(think_time_);
    }
  }

  Duration think_time_;
  std::map<SqlClient*, Duration> start_times_;
  Duration max_latency_{};
};

void expect_max_latency(Duration limit, const std::function<void(LoadedCluster&)>& inject_fault,
                        Duration think_time = 30ms) {
  for (const uint64_t seed : list_seeds(3)) {
    LoadedCluster cluster(seed, think_time);
    cluster.simulator.run_for(cluster.simulator.generate_duration(0ms, 200ms));
    inject_fault(cluster);
    const Duration latency = cluster.measure_max_latency(2s);
    fmt::print("seed {}: the slowest transaction took {} ms\n", seed, latency / 1ms);
    EXPECT_LT(latency / 1ms, limit / 1ms) << "seed=" << seed;
  }
}

TEST(Failover, FollowsAKillWithin250Milliseconds) {
  expect_max_latency(250ms, [](LoadedCluster& cluster) { cluster.worker.crash_process(); });
}

TEST(Failover, FollowsAPowerLossOrPauseWithin300Milliseconds) {
  expect_max_latency(300ms, [](LoadedCluster& cluster) { cluster.worker.pause_process(); });
  expect_max_latency(300ms, [](LoadedCluster& cluster) {
    cluster.worker.crash_process({.is_power_loss = true, .is_silent = true});
  });
}

TEST(Failover, OfBusyWorkersFollowsAKillWithin150Milliseconds) {
  expect_max_latency(150ms, [](LoadedCluster& cluster) { cluster.worker.crash_process(); }, 1ms);
}

TEST(Failover, OfBusyWorkersFollowsAPauseWithin250Milliseconds) {
  expect_max_latency(250ms, [](LoadedCluster& cluster) { cluster.worker.pause_process(); }, 1ms);
}

TEST(Failover, DemotesAWorkerThatIsStoppedMostOfTheTime) {
  for (const uint64_t seed : list_seeds(3)) {
    LoadedCluster cluster(seed);
    cluster.simulator.run_for(cluster.simulator.generate_duration(0ms, 100ms));
    for (int count = 0; count < 150; ++count) {
      if (count == 100) cluster.measure_max_latency(0s);
      cluster.pause_worker(80ms);
      cluster.simulator.run_for(20ms);
    }
    EXPECT_LT(cluster.measure_max_latency(0s) / 1ms, 30) << "seed=" << seed;
    EXPECT_EQ(cluster.count_primaries(), "0") << "seed=" << seed;
  }
}

TEST(Failover, StopsWhenOneWorkerAfterAnotherStallsBriefly) {
  LoadedCluster cluster;
  const auto stall_workers = [&] {
    for (auto& worker : cluster.workers) {
      worker.process.pause_process();
      cluster.simulator.run_for(500ms);
      worker.process.resume_process();
      cluster.simulator.run_for(8s);
    }
    return cluster.find_max_epoch();
  };
  // Two failovers and their failbacks.
  EXPECT_LE(std::stoi(stall_workers()), 7);
  const std::string epoch = cluster.find_max_epoch();
  EXPECT_EQ(stall_workers(), epoch);
}

TEST(Failover, FollowsTheLossOfAWorkerAndAControllerWithinTwoSeconds) {
  for (const bool is_silent : {false, true}) {
    for (const size_t controller_index : {0, 1}) {
      LoadedCluster cluster;
      cluster.simulator.run_for(1s);
      cluster.controllers[controller_index]->crash_process({.is_silent = is_silent});
      cluster.worker.crash_process({.is_silent = is_silent});
      const Duration latency = cluster.measure_max_latency(2500ms);
      EXPECT_LT(latency / 1ms, is_silent ? 1800 : 300);
    }
  }
}

// The lost coordinator holds a row lock that a client of the other one needs.
TEST(Failover, FollowsTheLossOfAZoneWithinTwoSeconds) {
  for (const bool is_silent : {false, true}) {
    for (const size_t controller_index : {0, 1}) {
      SCOPED_TRACE(fmt::format("is_silent={}, controller {}", is_silent, controller_index));
      LoadedCluster cluster(1, 30ms, {.worker_count = 7, .shard_count = 16, .zone_count = 3});
      const Account& account =
          *std::ranges::find(cluster.accounts, &cluster.workers[1].process, &Account::primary);
      cluster.simulator.run_for(1s);
      ASSERT_EQ(cluster.run_query(open_client(cluster, 0), "BEGIN;" + make_deposit(account)), "");
      const CrashOptions options{.is_silent = is_silent};
      cluster.controllers[controller_index]->crash_process(options);
      cluster.crash_first_coordinator(options);
      for (const size_t index : {0, 3, 6}) cluster.workers[index].process.crash_process(options);
      const Duration start_time = cluster.simulator.get_elapsed_time();
      EXPECT_EQ(cluster.run_with_retries(make_deposit(account)), "");
      const Duration lock_wait = cluster.simulator.get_elapsed_time() - start_time;
      const Duration latency = std::max(lock_wait, cluster.measure_max_latency(3s));
      fmt::print("the slowest transaction took {} ms\n", latency / 1ms);
      EXPECT_LT(latency / 1ms, is_silent ? 2000 : 600);
    }
  }
}

TEST(Failover, KeepsTheWorkersOfAZoneThatOnlyTheControllersHaveLost) {
  LoadedCluster cluster(1, 30ms, {.worker_count = 6, .zone_count = 3});
  for (SimulatedProcess* controller : cluster.controllers) {
    for (const size_t index : {2, 5})
      cluster.simulator.partition_processes(*controller, cluster.workers[index].process);
  }
  cluster.simulator.run_for(1s);
  EXPECT_EQ(cluster.find_max_epoch(), "1");
}

TEST(Failover, KeepsTheIdleTransactionOfAZoneThatOnlyTheControllersHaveLost) {
  ScenarioCluster cluster({.zone_count = 3});
  const Account& account =
      *std::ranges::find(cluster.accounts, &cluster.workers[1].process, &Account::primary);
  SqlClient& client = open_client(cluster, 0);
  ASSERT_EQ(cluster.run_query(client, "BEGIN;" + make_deposit(account)), "");
  for (SimulatedProcess* controller : cluster.controllers) {
    cluster.simulator.partition_processes(*controller, cluster.coordinators[0].process);
    cluster.simulator.partition_processes(*controller, cluster.workers[0].process);
  }
  cluster.simulator.run_for(8s);
  EXPECT_EQ(cluster.run_query(client, "COMMIT"), "");
}

TEST(Failover, FollowsAPartialPartitionWithinASecond) {
  for (const std::string role : {"coordinator", "worker"}) {
    expect_max_latency(1s, [&role](LoadedCluster& cluster) {
      for (SimulatedProcess* peer : cluster.list_processes()) {
        if (peer != &cluster.worker && peer->get_name().starts_with(role)) {
          cluster.simulator.block_link(*peer, cluster.worker);
        }
      }
    });
  }
}

TEST(Failover, DemotesASlowWorkerUntilItRecovers) {
  const std::vector<std::pair<Duration, Duration>> network_and_log_delays = {
      {60ms, 0ms}, {150ms, 0ms}, {0ms, 400ms}, {0ms, 1h}};
  for (const auto& [network_delay, log_delay] : network_and_log_delays) {
    SCOPED_TRACE(fmt::format("network {} ms, log {} ms", network_delay / 1ms, log_delay / 1ms));
    LoadedCluster cluster;
    cluster.worker.set_delays({network_delay, log_delay});
    cluster.measure_max_latency(2900ms);
    EXPECT_EQ(cluster.count_primaries(), "0");
    EXPECT_LT(cluster.measure_max_latency(6s) / 1ms, 30);
    EXPECT_EQ(cluster.find_max_epoch(), "2");
    cluster.worker.set_delays({});
    cluster.simulator.run_for(6s);
    EXPECT_EQ(cluster.count_primaries(), "2");
  }
}

TEST(Failover, DemotesNoWorkerThatIsAsSlowAsTheOthers) {
  LoadedCluster cluster;
  for (const ProcessDelays delays : {ProcessDelays{.network = 150ms}, ProcessDelays{.log = 3s}}) {
    for (auto& worker : cluster.workers) worker.process.set_delays(delays);
    cluster.simulator.run_for(8s);
    cluster.heal_cluster();
    cluster.simulator.run_for(1s);
  }
  EXPECT_EQ(cluster.find_max_epoch(), "1");
}

TEST(Failover, DemotesNoWorkerAfterAPauseOfAllProcesses) {
  LoadedCluster cluster;
  for (SimulatedProcess* process : cluster.list_processes()) process->pause_process();
  cluster.simulator.run_for(1s);
  for (SimulatedProcess* process : cluster.list_processes()) {
    process->resume_process();
    cluster.simulator.run_for(10ms);
  }
  cluster.simulator.run_for(1s);
  EXPECT_EQ(cluster.find_max_epoch(), "1");
}

TEST(Failover, DemotesNoWorkerThatOnlyOneCoordinatorSuspects) {
  LoadedCluster cluster;
  cluster.simulator.partition_processes(cluster.worker, cluster.coordinators[0].process);
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.find_max_epoch(), "1");
}

TEST(Failover, HungDiskHasPriorityOverABrokenLink) {
  for (const uint64_t seed : list_seeds(3)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    LoadedCluster cluster(seed);
    const std::string query = "SELECT name FROM tessera_nodes WHERE is_suspected";
    SimulatedProcess& unreachable_worker = *cluster.accounts[0].followers[0];
    cluster.simulator.partition_processes(unreachable_worker, cluster.coordinators[0].process);
    cluster.simulator.run_for(8s);
    ASSERT_EQ(cluster.run_with_retries(query), unreachable_worker.get_name());
    cluster.worker.set_delays({.log = 1h});
    cluster.simulator.run_for(6s);
    EXPECT_EQ(cluster.run_with_retries(query), cluster.worker.get_name());
    EXPECT_EQ(cluster.count_primaries(), "0");
  }
}

TEST(Failover, WorkerWithABrokenLinkAcceptsReplicas) {
  LoadedCluster cluster;
  cluster.simulator.partition_processes(*cluster.accounts[0].followers[0],
                                        cluster.coordinators[0].process);
  cluster.simulator.run_for(17s);
  const auto reply = ScenarioCluster::start_query(
      open_client(cluster, 1),
      fmt::format("SELECT tessera_drain_worker('{}')", cluster.worker.get_name()));
  for (Duration elapsed{}; elapsed < 60s && !reply->has_value(); elapsed += 1s) {
    cluster.simulator.run_for(1s);
  }
  EXPECT_EQ(reply->value_or("timeout"), "");
  EXPECT_EQ(cluster.count_primaries(), "0");
  EXPECT_EQ(cluster.run_with_retries(fmt::format(
                "SELECT count(*) FROM tessera_shards WHERE replica_workers::text LIKE '%{}%'",
                cluster.worker.get_name())),
            "0");
}

TEST(Failover, SuspectsNoWorkerWhoseFirstHandshakesAreSlow) {
  LoadedCluster cluster;
  cluster.worker.crash_process();
  cluster.simulator.run_for(500ms);
  cluster.worker.set_delays({.network = 400ms});
  cluster.worker.restart_process();
  for (int check_count = 0; check_count < 8; ++check_count) {
    cluster.simulator.run_for(500ms);
    EXPECT_EQ(cluster.run_with_retries("SELECT name FROM tessera_nodes WHERE is_suspected"), "");
  }
}

TEST(Failover, ReturnsThePrimariesOfAFlappingWorkerEverLater) {
  LoadedCluster cluster;
  Duration previous_delay{};
  for (int pause_count = 0; pause_count < 3; ++pause_count) {
    cluster.pause_worker(500ms);
    Duration delay{};
    for (; delay < 30s && cluster.count_primaries() == "0"; delay += 500ms) {
      cluster.simulator.run_for(500ms);
    }
    EXPECT_GT(delay, std::exchange(previous_delay, delay) + 1s);
  }
}

TEST(Failover, DoesNotResendAnAbandonedWrite) {
  ScenarioCluster cluster;
  const Account& account = cluster.accounts[0];
  SqlClient& client = open_client(cluster);
  ASSERT_EQ(cluster.run_query(client, make_deposit(account)), "");
  for (auto& coordinator : cluster.coordinators) {
    cluster.simulator.block_link(*account.primary, coordinator.process);
  }
  const auto reply = ScenarioCluster::start_query(client, make_deposit(account));
  cluster.simulator.run_for(1500ms);
  EXPECT_EQ(reply->value_or("timeout"), "error 08007");
  EXPECT_EQ(cluster.run_with_retries(make_balance_query(account)), "2");
}

// One delay per failed call would add up to more than the timeout of an unavailable shard.
TEST(Failover, RetriesTheCallsOfAStatementTogether) {
  ScenarioCluster cluster({.worker_count = 20, .shard_count = 512, .loop_count = 8});
  SqlClient& client = open_client(cluster);
  const std::string query = "SELECT count(*) FROM accounts";
  ASSERT_EQ(cluster.run_query(client, query), "64");
  // The coordinators also read the catalog in the background.
  cluster.tap.add_listener([&, has_reset = false](const TappedFrame& frame) mutable {
    const auto request = frame.parse_request<proto::ExecuteRequest>();
    if (!request || request->relation_id() < kFirstUserRelationId || std::exchange(has_reset, true))
      return;
    cluster.simulator.schedule_event(
        0ms, [&] { cluster.simulator.reset_connections(cluster.coordinators[0].process); });
  });
  const Duration start_time = cluster.simulator.get_elapsed_time();
  EXPECT_EQ(cluster.run_query(client, query), "64");
  EXPECT_LT(cluster.simulator.get_elapsed_time() - start_time, 100ms);
}

TEST(Failover, CoordinatorLearnsPlacementsFromWorkers) {
  ScenarioCluster cluster;
  const Account& account = cluster.accounts[0];
  for (SimulatedProcess* controller : cluster.controllers) {
    cluster.simulator.partition_processes(*controller, cluster.coordinators.back().process);
  }
  account.primary->crash_process({.is_silent = true});
  cluster.simulator.run_for(3s);
  EXPECT_EQ(cluster.run_with_retries(make_deposit(account)), "");
}

TEST(Failover, ReplacedViewIsNotUsedWhileTheCatalogIsUnavailable) {
  ScenarioCluster cluster;
  SqlClient& migration = open_client(cluster, 0);
  SqlClient& reader = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(migration, "CREATE VIEW revision AS SELECT 1"), "");
  ASSERT_EQ(cluster.run_query(reader, "TABLE public.revision"), "1");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  ASSERT_EQ(cluster.run_query(migration, "CREATE OR REPLACE VIEW revision AS SELECT 2"), "");
  for (SimulatedProcess* worker :
       std::ranges::find(cluster.accounts, 0, &Account::shard_id)->followers)
    worker->crash_process();
  cluster.simulator.run_for(7s);
  EXPECT_EQ(cluster.run_query(reader, "TABLE public.revision"), "error 40001");
}

TEST(Failover, ShardWithoutAMajorityRefusesAtOnceAndDelaysNoOther) {
  for (const bool is_primary_lost : {false, true}) {
    ScenarioCluster cluster({.worker_count = 5});
    const Account& lost = *std::ranges::find(cluster.accounts, 0, &Account::shard_id);
    const std::vector lost_workers{lost.followers[0],
                                   is_primary_lost ? lost.primary : lost.followers[1]};
    const Account& healthy = *std::ranges::find_if(cluster.accounts, [&](const Account& account) {
      return std::ranges::any_of(lost_workers, [&](SimulatedProcess* worker) {
        return account.primary != worker && std::ranges::count(account.followers, worker) == 0;
      });
    });
    SqlClient& clerk = open_client(cluster, 1);
    ASSERT_EQ(cluster.run_query(clerk, "CREATE ROLE clerk; GRANT SELECT ON accounts TO clerk"), "");
    ASSERT_EQ(cluster.run_query(clerk, "SET ROLE clerk;" + make_balance_query(healthy)), "0");
    cluster.simulator.run_for(2s);
    for (SimulatedProcess* worker : lost_workers) worker->crash_process({.is_silent = true});
    cluster.simulator.run_for(7s);
    for (const auto& [query, expected] : std::vector<std::pair<std::string, std::string>>{
             {make_deposit(lost), "error 40001"},
             {make_deposit(healthy), ""},
             {"BEGIN ISOLATION LEVEL REPEATABLE READ;" + make_balance_query(healthy), "1"}}) {
      const auto reply = ScenarioCluster::start_query(open_client(cluster, 1), query);
      cluster.simulator.run_for(50ms);
      EXPECT_EQ(reply->value_or("timeout"), expected) << query;
    }
    EXPECT_EQ(cluster.run_query(clerk, make_balance_query(healthy)), "1");
    EXPECT_EQ(cluster.run_query(clerk, make_deposit(healthy)), "error 42501");
  }
}

// With `verification_delay`, the clerk's coordinator verifies its roles that long after REVOKE
// starts.
void expect_revocation_outlasts_outage(Duration outage_delay, Duration verification_delay = 0s) {
  ScenarioCluster cluster({.worker_count = 5});
  const Account& lost = *std::ranges::find(cluster.accounts, 0, &Account::shard_id);
  const Account& healthy = *std::ranges::find_if(cluster.accounts, [&](const Account& account) {
    return std::ranges::any_of(lost.followers, [&](SimulatedProcess* worker) {
      return account.primary != worker && std::ranges::count(account.followers, worker) == 0;
    });
  });
  SqlClient& owner = open_client(cluster, 0);
  SqlClient& clerk = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(owner, "CREATE ROLE clerk; GRANT SELECT ON accounts TO clerk"), "");
  ASSERT_EQ(cluster.run_query(clerk, "SET ROLE clerk;" + make_balance_query(healthy)), "0");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  const auto revocation =
      ScenarioCluster::start_query(owner, "REVOKE SELECT ON accounts FROM clerk");
  if (verification_delay > 0s) {
    cluster.simulator.run_for(verification_delay);
    cluster.run_query(clerk, make_balance_query(healthy));
  }
  ASSERT_EQ(cluster.wait_for_reply(revocation), "");
  ASSERT_EQ(cluster.run_query(owner, make_balance_query(healthy)), "0");
  cluster.simulator.run_for(outage_delay);
  for (SimulatedProcess* worker : lost.followers) worker->crash_process({.is_silent = true});
  cluster.simulator.run_for(7s);
  // The shard and the timestamp quorum serve, so only the privilege can cause the clerk's error.
  ASSERT_EQ(cluster.run_query(owner, make_balance_query(healthy)), "0");
  // The SQLSTATE depends on whether its coordinator has read the new definition before the outage.
  EXPECT_THAT(cluster.run_query(clerk, make_balance_query(healthy)),
              testing::AnyOf("error 40001", "error 42501"));
}

// The partition begins before the announcement of the commit, between its steps, or after them.
TEST(Failover, RevocationAppliesWithinOneSecondOfPartition) {
  ScenarioCluster cluster({});
  SqlClient& owner = open_client(cluster, 0);
  SqlClient& clerk = open_client(cluster, 1);
  const std::string query = make_balance_query(cluster.accounts.front());
  ASSERT_EQ(cluster.run_query(owner, "CREATE ROLE clerk"), "");
  ASSERT_EQ(cluster.run_query(clerk, "SET ROLE clerk"), "");
  const auto get_time = [&] { return cluster.coordinators[0].process.get_loop(0).get_time(); };
  constexpr int kStepCount = 16;
  for (int step = 0; step <= kStepCount; ++step) {
    const TimePoint start_time = get_time();
    ASSERT_EQ(cluster.run_query(owner, "GRANT SELECT ON accounts TO clerk"), "");
    const Duration duration = get_time() - start_time;
    ASSERT_EQ(cluster.run_query(clerk, query), "0");
    cluster.simulator.schedule_event(duration * step / kStepCount, [&] {
      cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                            cluster.coordinators[1].process);
    });
    ASSERT_EQ(cluster.run_query(owner, "REVOKE SELECT ON accounts FROM clerk"), "");
    cluster.simulator.run_for(1s);
    EXPECT_EQ(cluster.run_query(clerk, query), "error 42501") << step;
    cluster.simulator.heal_partitions();
    cluster.simulator.run_for(5s);
  }
}

TEST(Failover, CatalogOutageRevivesNoRevokedPrivilege) {
  expect_revocation_outlasts_outage(60s);
  expect_revocation_outlasts_outage(0s);
  for (const Duration verification_delay : {1500ms, 2500ms})
    expect_revocation_outlasts_outage(0s, verification_delay);
}

}  // namespace
}  // namespace tessera
