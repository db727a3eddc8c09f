// A healthy primary's lease expires while it is idle or briefly delayed. Clients must not notice.

#include <fmt/core.h>
#include <gtest/gtest.h>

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

TEST(ValidLease, ReadsAndLocksNeedNoFollower) {
  ScenarioCluster cluster;
  SqlClient& client = open_client(cluster);
  const std::string query =
      "BEGIN; SELECT balance FROM accounts WHERE id = 0 FOR SHARE;"
      "UPDATE accounts SET balance = 1 WHERE id = 0; SELECT sum(balance) FROM accounts; ROLLBACK";
  ASSERT_EQ(cluster.run_query(client, query), "0");
  for (auto& first : cluster.workers) {
    for (auto& second : cluster.workers) {
      if (&first != &second) cluster.simulator.block_link(first.process, second.process);
    }
  }
  EXPECT_EQ(cluster.run_query(client, query), "0");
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
