// What other statements see of a commit that takes many steps. Times are simulated.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "simulation/runtime/simulated_loop.h"

namespace tessera {
namespace {

// The second phase and the release of the locks have 20 steps each.
TEST(LargeCommit, IsNotThrottledWhileAStatementWaitsForIt) {
  for (const char* query : {"UPDATE items SET value = 1 WHERE id = 10000 RETURNING id",
                            "SELECT id FROM items WHERE id = 10000"}) {
    ScenarioCluster cluster;
    SqlClient& client = open_client(cluster);
    ASSERT_EQ(cluster.run_query(client, "CREATE TABLE items (id int PRIMARY KEY, value int)"), "");
    ASSERT_EQ(
        cluster.run_query(
            client, "BEGIN; INSERT INTO items SELECT id, 0 FROM generate_series(1, 20000) AS id"),
        "");
    for (SimulatedCluster::WorkerNode& worker : cluster.workers)
      dynamic_cast<SimulatedLoop&>(worker.process.get_loop(0)).set_long_task_delay(50ms);
    ASSERT_EQ(cluster.run_query(client, "COMMIT"), "");
    const Duration start_time = cluster.simulator.get_elapsed_time();
    EXPECT_EQ(cluster.run_query(client, query), "10000");
    EXPECT_LT((cluster.simulator.get_elapsed_time() - start_time) / 1ms, 300) << query;
  }
}

// Returns the reply to `query`, which starts while the second phase of an acknowledged insertion of
// 5,000 rows is stalled for longer than any timeout of a wait for a commit in doubt.
std::string run_beside_stalled_second_phase(const std::string& query) {
  ScenarioCluster cluster;
  const auto set_long_task_delay = [&](Duration delay) {
    for (SimulatedCluster::WorkerNode& worker : cluster.workers)
      dynamic_cast<SimulatedLoop&>(worker.process.get_loop(0)).set_long_task_delay(delay);
  };
  SqlClient& client = open_client(cluster);
  EXPECT_EQ(cluster.run_query(client, "CREATE TABLE items (id int PRIMARY KEY)"), "");
  EXPECT_EQ(cluster.run_query(client, "BEGIN; INSERT INTO items SELECT generate_series(1, 5000)"),
            "");
  set_long_task_delay(50ms);
  EXPECT_EQ(cluster.run_query(client, "COMMIT"), "");
  set_long_task_delay(12s);
  cluster.simulator.run_for(100ms);
  set_long_task_delay(0s);
  const ScenarioCluster::Reply reply = ScenarioCluster::start_query(client, query);
  cluster.simulator.run_for(11s);
  EXPECT_EQ(*reply, std::nullopt);
  return cluster.wait_for_reply(reply);
}

TEST(LargeCommit, IsAwaitedByNowait) {
  EXPECT_EQ(
      run_beside_stalled_second_phase("SELECT id FROM items WHERE id = 5000 FOR UPDATE NOWAIT"),
      "5000");
}

TEST(LargeCommit, IsAwaitedByAnalyze) {
  EXPECT_NEAR(std::stod(run_beside_stalled_second_phase(
                  "ANALYZE items; SELECT reltuples FROM pg_class WHERE relname = 'items'")),
              5000, 500);
}

}  // namespace
}  // namespace tessera
