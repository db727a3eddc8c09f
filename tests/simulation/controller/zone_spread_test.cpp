#include <gtest/gtest.h>

#include <set>

#include "simulation/controller/controller_test_cluster.h"

namespace tessera {
namespace {

constexpr uint32_t kShardCount = 96;

size_t count_shards_in_three_zones(const ClusterMap& map) {
  return std::ranges::count_if(map.shards, [&](const ShardPlacement& shard) {
    std::set<std::string> zones;
    for (const NodeId id : shard.replicas) zones.insert(map.nodes.at(id).zone);
    return zones.size() == 3 && shard.replicas.size() == 3;
  });
}

TEST(ZoneSpread, IsRestoredAfterALongOutageAndReportedUntilThen) {
  ControllerTestCluster cluster(1, {.worker_count = 6, .shard_count = kShardCount});
  cluster.allows_moves = true;
  for (size_t index = 0; index < cluster.workers.size(); ++index) {
    cluster.workers[index]->zone = std::to_string(index / 2);
    cluster.workers[index]->process->restart_process();
  }
  ASSERT_TRUE(cluster.wait_until_ready());
  ASSERT_EQ(count_shards_in_three_zones(cluster.get_map()), kShardCount);
  const std::vector<TestNode*> zone_workers = {cluster.workers[0], cluster.workers[1]};
  for (TestNode* worker : zone_workers) worker->process->crash_process();
  cluster.simulator.run_for(ControllerOptions().replacement_delay + 30s);
  ASSERT_EQ(count_shards_in_three_zones(cluster.get_map()), 0);

  for (TestNode* worker : zone_workers) {
    worker->process->restart_process();
    cluster.simulator.run_for(2s);
    EXPECT_EQ(cluster.fetch_status().concentrated_shard_count(), kShardCount);
  }
  cluster.simulator.run_for(30s);
  EXPECT_EQ(count_shards_in_three_zones(cluster.get_map()), kShardCount);
  EXPECT_EQ(cluster.fetch_status().concentrated_shard_count(), 0);
  const auto has_replica = [&](const ShardPlacement& shard) {
    return std::ranges::count(shard.replicas, zone_workers[0]->get_id()) > 0;
  };
  EXPECT_NEAR(std::ranges::count_if(cluster.get_map().shards, has_replica), kShardCount / 2.0, 4);
}

}  // namespace
}  // namespace tessera
