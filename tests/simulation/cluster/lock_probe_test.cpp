// SKIP LOCKED and NOWAIT beside holders that are not open transactions of clients.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

// The participant has voted and misses the outcome, and the home shard is down.
TEST(LockProbe, DoesNotSkipARestoredLockOfAnAcknowledgedCommit) {
  ScenarioCluster cluster({.worker_count = 4, .replica_count = 1});
  const auto find_account = [&](ShardId shard_id) {
    return std::ranges::find(cluster.accounts, shard_id, &ScenarioCluster::Account::shard_id);
  };
  const auto& home = *find_account(1);
  const auto& participant = *find_account(2);
  const std::string lock_query =
      fmt::format("SELECT id FROM jobs WHERE id = {} FOR UPDATE", participant.id);
  SqlClient& writer = open_client(cluster);
  ASSERT_EQ(
      cluster.run_query(
          writer,
          "CREATE TABLE jobs (id int PRIMARY KEY); SELECT create_distributed_table('jobs', 'id');"
          "INSERT INTO jobs SELECT id FROM accounts"),
      "");
  ASSERT_EQ(cluster.run_with_retries(lock_query), std::to_string(participant.id));
  cluster.run_query(writer, "BEGIN;" + make_deposit(home) + make_deposit(participant) + lock_query);
  cluster.intercept_request<proto::FinishRequest>([&] {
    participant.primary->pause_process();
    home.primary->pause_process();
  });
  ASSERT_EQ(cluster.run_query(writer, "COMMIT"), "");
  cluster.coordinators[0].process.crash_process();
  home.primary->crash_process();
  participant.primary->restart_process();

  ASSERT_EQ(
      cluster.run_with_retries(fmt::format("SELECT id FROM jobs WHERE id = {}", participant.id)),
      std::to_string(participant.id));
  EXPECT_EQ(cluster.run_query(open_client(cluster, 1), lock_query + " SKIP LOCKED"), "error 40001");
}

// The build has locked the last row, and waits for the writer's duplicate in the global index.
TEST(LockProbe, AbortsTheBatchOfABlockedIndexBuild) {
  ScenarioCluster cluster;
  SqlClient& writer = open_client(cluster);
  ASSERT_EQ(
      cluster.run_query(writer,
                        "CREATE TABLE jobs (id int PRIMARY KEY, code int);"
                        "SELECT create_distributed_table('jobs', 'id');"
                        "INSERT INTO jobs SELECT id, id FROM generate_series(1, 20000) AS id"),
      "");
  const auto build = ScenarioCluster::start_query(
      open_client(cluster), "CREATE UNIQUE INDEX CONCURRENTLY ON jobs (code)");
  while (cluster.run_query(writer,
                           "SELECT count(*) FROM tessera_progress WHERE phase ~ 'scanning'") == "0")
    ASSERT_EQ(*build, std::nullopt);
  ASSERT_EQ(cluster.run_query(writer, "BEGIN; INSERT INTO jobs VALUES (0, 20000)"), "");
  for (int count = 0; cluster.run_query(writer, "SELECT count(*) FROM tessera_lock_waits") == "0";
       ++count) {
    ASSERT_LT(count, 1000) << "the build does not wait for the writer";
    cluster.simulator.run_for(10ms);
  }

  EXPECT_EQ(cluster.run_query(open_client(cluster, 1),
                              "SET statement_timeout = '3s'; SELECT id FROM jobs WHERE id = 20000 "
                              "FOR UPDATE SKIP LOCKED"),
            "20000");
  ASSERT_EQ(cluster.run_query(writer, "ROLLBACK"), "");
  EXPECT_EQ(cluster.wait_for_reply(build), "");
}

}  // namespace
}  // namespace tessera
