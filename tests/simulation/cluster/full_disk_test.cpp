#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

class FullDisk : public testing::Test {
 protected:
  // Waits until the worker's peers and the controller have reacted.
  void set_full(const std::vector<SimulatedProcess*>& workers, bool is_full) {
    for (SimulatedProcess* worker : workers) {
      worker->get_disk().set_free_byte_count(is_full ? 1 << 20 : uint64_t{1} << 40);
    }
    cluster_.simulator.run_for(10s);
  }
  std::string run_query(const std::string& text) { return cluster_.run_with_retries(text); }
  void expect_only_deletions() {
    EXPECT_EQ(run_query(make_deposit(account_)), "error 53100");
    EXPECT_EQ(run_query(make_balance_query(account_)), "0");
    EXPECT_EQ(run_query("WITH d AS (DELETE FROM accounts WHERE id > 31 RETURNING id) "
                        "SELECT count(*) FROM d"),
              "32");
  }

  ScenarioCluster cluster_{{.spare_worker_count = 1}};
  const ScenarioCluster::Account& account_ = cluster_.accounts[0];
};

TEST_F(FullDisk, OnEveryReplicaRefusesWritesUntilSpaceIsFreed) {
  const std::vector workers{account_.primary, account_.followers[0], account_.followers[1]};
  set_full(workers, true);
  expect_only_deletions();
  EXPECT_EQ(run_query("CREATE TABLE numbers AS SELECT generate_series(1, 50000)"), "error 53100");
  EXPECT_EQ(run_query("VACUUM FULL accounts"), "");
  set_full(workers, false);
  run_query(make_deposit(account_));
  EXPECT_EQ(run_query(make_balance_query(account_)), "1");
  set_full(workers, true);
  EXPECT_EQ(run_query("TRUNCATE accounts"), "");
  EXPECT_EQ(run_query("DROP TABLE accounts"), "");
}

TEST_F(FullDisk, OnBothFollowersRefusesWrites) {
  set_full(account_.followers, true);
  expect_only_deletions();
}

TEST_F(FullDisk, OnOneReplicaStopsNothing) {
  for (SimulatedProcess* worker : {account_.primary, account_.followers[0]}) {
    set_full({worker}, true);
    run_query(make_deposit(account_));
    set_full({worker}, false);
  }
  EXPECT_EQ(run_query(make_balance_query(account_)), "2");
}

TEST_F(FullDisk, FailoverEndsTheWaitForAnOverloadedStore) {
  for (auto& worker : cluster_.workers) {
    worker.key_value_store.set_overloaded(&worker.process == account_.primary);
  }
  const auto reply = ScenarioCluster::start_query(open_client(cluster_), make_deposit(account_));
  cluster_.simulator.run_for(1s);
  ASSERT_EQ(*reply, std::nullopt);
  set_full({account_.primary}, true);
  ASSERT_NE(*reply, std::nullopt);
  EXPECT_EQ(run_query(make_balance_query(account_)), *reply == "" ? "1" : "0");
}

TEST_F(FullDisk, OnBothFollowersLetsOneReplaceAPartitionedPrimary) {
  set_full(account_.followers, true);
  for (SimulatedProcess* follower : account_.followers)
    cluster_.simulator.partition_processes(*account_.primary, *follower);
  cluster_.simulator.run_for(10s);
  expect_only_deletions();
}

TEST(DiskReserve, IncludesTheSecondCopyOfSpilledRows) {
  ScenarioCluster cluster({.shard_count = 1, .spill = {.shard_memory_size = 64 << 10}});
  SqlClient& client = open_client(cluster);
  ASSERT_EQ(cluster.run_query(client, "CREATE TABLE notes (body text)"), "");
  for (auto& worker : cluster.workers) {
    worker.key_value_store.set_write_buffer_budget(64 << 10);
    // About 2 MiB above the fixed reserve.
    worker.process.get_disk().set_free_byte_count(34 << 20);
    worker.process.restart_process();
  }
  cluster.simulator.run_for(10s);
  // Inserts 4 MB, and returns the first error.
  const auto insert_rows = [&] {
    std::string reply;
    for (int count = 0; count < 20 && reply.empty(); ++count) {
      reply = cluster.run_query(
          client, "INSERT INTO notes SELECT repeat('x', 1000) FROM generate_series(1, 200)");
      cluster.simulator.run_for(200ms);
    }
    return reply;
  };
  EXPECT_EQ(insert_rows(), "");
  ASSERT_EQ(cluster.run_query(client, "BEGIN"), "");
  EXPECT_EQ(insert_rows(), "error 53100");
}

TEST_F(FullDisk, OnEveryReplicaLetsShardsMoveToANewWorker) {
  set_full({account_.primary, account_.followers[0], account_.followers[1]}, true);
  const std::string target_name = cluster_.workers.back().process.get_name();
  EXPECT_EQ(
      run_query(fmt::format("SELECT tessera_move_shard({}, '{}')", account_.shard_id, target_name)),
      "");
  EXPECT_EQ(run_query(fmt::format("SELECT primary_worker FROM tessera_shards WHERE shard_id = {}",
                                  account_.shard_id)),
            target_name);
}

}  // namespace
}  // namespace tessera
