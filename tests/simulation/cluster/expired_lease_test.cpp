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

}  // namespace
}  // namespace tessera
