// What an open transaction needs of the cluster besides the shards of its rows.

#include <gtest/gtest.h>

#include "metadata/heartbeat.pb.h"
#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

TEST(TransactionResources, EarlyIdNeedsNoUnavailableShard) {
  ScenarioCluster cluster({.worker_count = 5, .shard_count = 20});
  const ScenarioCluster::Account& account =
      *std::ranges::find(cluster.accounts, 0, &ScenarioCluster::Account::shard_id);
  for (auto& worker : cluster.workers) {
    if (&worker.process != account.primary &&
        std::ranges::count(account.followers, &worker.process) == 0) {
      worker.process.crash_process();
    }
  }
  cluster.simulator.run_for(5s);
  SqlClient& client = open_client(cluster);
  ASSERT_EQ(cluster.run_query(client, "SELECT count(*) FROM accounts"), "error 40001");
  for (int count = 0; count < 50; ++count) {
    ASSERT_EQ(cluster.run_query(client, "BEGIN; SELECT txid_current() > 0"), "t");
    ASSERT_EQ(cluster.run_query(client, make_deposit(account) + "COMMIT"), "");
  }
}

TEST(TransactionResources, IdleTransactionKeepsGarbageOnlyForASnapshot) {
  ScenarioCluster cluster;
  SqlClient& client = open_client(cluster);
  Timestamp oldest_snapshot = 0;
  cluster.tap.add_listener([&](const TappedFrame& frame) {
    const auto heartbeat = frame.parse_request<proto::NodeHeartbeatRequest>();
    if (heartbeat && &frame.source == &cluster.coordinators[0].process)
      oldest_snapshot = heartbeat->oldest_snapshot();
  });
  const auto reports_snapshot = [&] {
    // A SqlClient's session becomes idle only before its next query.
    EXPECT_EQ(cluster.run_query(client, "SHOW lock_timeout"), "0");
    EXPECT_EQ(cluster.run_with_retries("UPDATE accounts SET balance = balance + 1"), "");
    cluster.simulator.run_for(20s);
    return oldest_snapshot != kMaxTimestamp;
  };
  ASSERT_EQ(cluster.run_query(client, "BEGIN; SELECT count(*) FROM accounts"), "64");
  EXPECT_FALSE(reports_snapshot());
  ASSERT_EQ(cluster.run_query(client, "DECLARE rows CURSOR FOR SELECT balance FROM accounts"), "");
  EXPECT_TRUE(reports_snapshot());
  EXPECT_EQ(cluster.run_query(client, "FETCH rows"), "1");
  ASSERT_EQ(cluster.run_query(client, "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"),
            "1");
  EXPECT_TRUE(reports_snapshot());
}

}  // namespace
}  // namespace tessera
