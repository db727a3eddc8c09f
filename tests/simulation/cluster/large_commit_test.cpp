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

}  // namespace
}  // namespace tessera
