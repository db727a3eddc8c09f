// The chunks of a COPY, which each shard inserts in order.

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/cluster/scenario_cluster.h"
#include "simulation/session/recording_client.h"

namespace tessera {
namespace {

// The first chunk is refused, and then sent to a worker whose results of the second chunk wait for
// the coordinator's fetch.
TEST(CopyChunks, RefusedChunkDoesNotWaitForALaterOne) {
  ScenarioCluster cluster;
  // Shard 0 has the catalog.
  const ScenarioCluster::Account& moved = cluster.find_remote_account(
      *std::ranges::find(cluster.accounts, 0, &ScenarioCluster::Account::shard_id));
  auto& node = cluster.coordinators[0];
  auto& client =
      node.process.own_object(std::make_unique<RecordingClient>(cluster.simulator, node));
  const std::string tag(500, 'x');
  client.run_query(
      fmt::format("CREATE TABLE tags (tag text PRIMARY KEY); INSERT INTO tags VALUES ('{}');"
                  "CREATE TABLE notes (id int, tag text REFERENCES tags);"
                  "SELECT create_distributed_table('notes', 'id')",
                  tag));
  const auto add_rows = [&](const ScenarioCluster::Account& account, size_t row_count) {
    client.copy_input.insert(client.copy_input.end(), row_count,
                             fmt::format("{}\t{}\n", account.id, tag));
  };
  add_rows(moved, 8500);
  for (const ScenarioCluster::Account& account : cluster.accounts) {
    if (account.primary != moved.primary) add_rows(account, 100);
  }
  const size_t row_count = client.copy_input.size();

  // The coordinator misses the move, and gets the refusal after it has sent both chunks.
  for (SimulatedProcess* controller : cluster.controllers)
    cluster.simulator.partition_processes(node.process, *controller);
  ASSERT_EQ(cluster.run_with_retries(fmt::format("SELECT tessera_move_shard({}, '{}')",
                                                 moved.shard_id, moved.followers[0]->get_name())),
            "");
  moved.primary->pause_process();
  client.start_query("COPY notes FROM STDIN");
  cluster.simulator.run_for(30ms);
  moved.primary->resume_process();
  cluster.simulator.heal_partitions();
  cluster.simulator.run_for(10s);
  EXPECT_EQ(client.transcript, fmt::format("G C(COPY {}) Z(I)", row_count));
}

}  // namespace
}  // namespace tessera
