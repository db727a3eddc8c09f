// A healthy primary's lease expires while it is idle or briefly delayed. Clients must not notice.
// A valid lease, in turn, does not prove that the primary is current.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/metrics.h"
#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

using Account = ScenarioCluster::Account;

TEST(ExpiredLease, IdleHomeShardReportsTheStatusWhileTheControllerHasLostItsFollowers) {
  ScenarioCluster cluster({.worker_count = 5});
  const Account& home = cluster.accounts[0];
  SqlClient& writer = open_client(cluster);
  SqlClient& observer = open_client(cluster);
  ASSERT_EQ(cluster.run_query(writer, "BEGIN;" + make_deposit(home)), "");
  const std::string status_query =
      fmt::format("SELECT txid_status({})", cluster.run_query(writer, "SELECT txid_current()"));
  ASSERT_EQ(cluster.run_query(observer, status_query), "in progress");
  for (SimulatedProcess* controller : cluster.controllers) {
    for (SimulatedProcess* follower : home.followers) {
      cluster.simulator.partition_processes(*controller, *follower);
    }
  }
  for (int count = 0; count < 3; ++count) {
    cluster.simulator.run_for(12200ms);
    EXPECT_EQ(cluster.run_query(observer, status_query), "in progress");
  }
}

// A primary whose clocks have stopped during a pause cannot tell its state from this one.
TEST(ValidLease, PrimaryAnswersNoReadWithoutAFollower) {
  ScenarioCluster cluster;
  SqlClient& client = open_client(cluster);
  const std::string id = cluster.run_query(
      open_client(cluster), "BEGIN;" + make_deposit(cluster.accounts[1]) + "SELECT txid_current()");
  const std::vector<std::pair<std::string, std::string>> queries_and_results = {
      {"SELECT balance FROM accounts WHERE id = 0", "0"},
      {"SELECT sum(balance) FROM accounts", "0"},
      {"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT balance FROM accounts WHERE id = 0", "0"},
      {"SELECT balance FROM accounts WHERE id = 0 FOR UPDATE", "0"},
      {"BEGIN; SELECT balance FROM accounts WHERE id = 0 FOR SHARE", "0"},
      {"DELETE FROM accounts WHERE id = 0 AND balance = 1", ""},
      {"BEGIN; UPDATE accounts SET balance = 1 WHERE id = 0 RETURNING balance", "1"},
      {"BEGIN; DELETE FROM accounts WHERE id = 0", ""},
      {"BEGIN; INSERT INTO accounts VALUES (1000, 0)", ""},
      {"INSERT INTO accounts VALUES (0, 0)", "error 23505"},
      {fmt::format("SELECT txid_status({})", id), "in progress"}};
  for (const auto& [query, result] : queries_and_results) {
    SCOPED_TRACE(query);
    ASSERT_EQ(cluster.run_query(client, query), result);
    ASSERT_EQ(cluster.run_query(client, "ROLLBACK"), "");
    for (auto& first : cluster.workers) {
      for (auto& second : cluster.workers) {
        if (&first != &second) cluster.simulator.block_link(first.process, second.process);
      }
    }
    const auto reply = ScenarioCluster::start_query(client, query);
    cluster.simulator.run_for(10ms);
    EXPECT_FALSE(reply->has_value());
    cluster.simulator.heal_partitions();
    EXPECT_EQ(cluster.wait_for_reply(reply), result);
    ASSERT_EQ(cluster.run_query(client, "ROLLBACK"), "");
    cluster.simulator.run_for(1s);
  }
}

// The other shards of the primary still reach a follower.
TEST(ValidLease, SnapshotNeedsAQuorumOfEveryShard) {
  ScenarioCluster cluster({.worker_count = 5, .shard_count = 64});
  SqlClient& client = open_client(cluster);
  const std::string query = "SELECT sum(balance) FROM accounts";
  for (const Account& account : cluster.accounts) {
    SCOPED_TRACE(account.shard_id);
    ASSERT_EQ(cluster.run_query(client, query), "0");
    for (SimulatedProcess* follower : account.followers)
      cluster.simulator.block_link(*account.primary, *follower);
    const auto reply = ScenarioCluster::start_query(client, query);
    cluster.simulator.run_for(10ms);
    EXPECT_FALSE(reply->has_value());
    cluster.simulator.heal_partitions();
    EXPECT_EQ(cluster.wait_for_reply(reply), "0");
    cluster.simulator.run_for(1s);
  }
}

TEST(ValidLease, SnapshotOfAllShardsDoesNotCheckEachShard) {
  constexpr int kShardCount = 64;
  constexpr int kQueryCount = 40;
  ScenarioCluster cluster({.worker_count = 5, .shard_count = kShardCount});
  SqlClient& client = open_client(cluster);
  const auto& shard_checks = get_counter("snapshot_shard_checks_total", "");
  const double initial_count = shard_checks.Value();
  for (int count = 0; count < kQueryCount; ++count)
    ASSERT_EQ(cluster.run_query(client, "SELECT sum(balance) FROM accounts"), "0");
  // The renewal of an expired lease can need single checks.
  EXPECT_LT(shard_checks.Value() - initial_count, kShardCount * kQueryCount / 4);
}

TEST(ValidLease, PausedFollowerDelaysReadsOnlyBriefly) {
  ScenarioCluster cluster;
  const Account& account = cluster.accounts[0];
  SqlClient& client = open_client(cluster);
  for (SimulatedProcess* follower : account.followers) {
    ASSERT_EQ(cluster.run_query(client, make_balance_query(account)), "0");
    follower->pause_process();
    const TimePoint start_time = client.get_loop().get_time();
    EXPECT_EQ(cluster.run_query(client, make_balance_query(account)), "0");
    EXPECT_LT(client.get_loop().get_time() - start_time, 5ms);
    follower->resume_process();
  }
}

}  // namespace
}  // namespace tessera
