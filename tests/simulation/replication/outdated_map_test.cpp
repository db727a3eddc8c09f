// Maps that a controller with restored metadata can publish.

#include <gtest/gtest.h>

#include "simulation/replication/replication_cluster.h"

namespace tessera {
namespace {

bool wait_until_serving(ReplicationCluster& cluster) {
  return cluster.poll_until([&] { return cluster.is_serving(); }, 5s);
}

TEST(OutdatedMap, UnconfirmedPlacementStartsNoTakeover) {
  ReplicationCluster cluster({.shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.appoint_primary(0, 2);
  for (const bool is_unconfirmed : {true, false}) {
    cluster.get_map().shards[0].is_unconfirmed = is_unconfirmed;
    cluster.publish_map();
    EXPECT_EQ(wait_until_serving(cluster), !is_unconfirmed);
  }
}

// Node 2 wins epoch 2 without node 3, which is then appointed in the same epoch.
TEST(OutdatedMap, ReplicaVotesOncePerEpoch) {
  ReplicationCluster cluster({.shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(1));
  ASSERT_TRUE(cluster.wait_for_convergence());
  cluster.get_simulator().partition_processes(cluster.get_process(2), cluster.get_process(3));
  cluster.set_receives_maps(3, false);
  cluster.appoint_primary(0, 2);
  cluster.publish_map();
  ASSERT_TRUE(cluster.commit_entries(1));

  for (const NodeId node_id : {1, 2, 3}) cluster.set_receives_maps(node_id, node_id == 3);
  cluster.get_map().shards[0].primary = 3;
  cluster.publish_map();
  EXPECT_FALSE(wait_until_serving(cluster));
  cluster.get_simulator().heal_partitions();
  EXPECT_TRUE(cluster.poll_until(
      [&] { return cluster.find_machine(3, 0)->get_applied_count() == 2; }, 10s));
}

TEST(OutdatedMap, RemovedReplicaRefusesAnOlderPlacement) {
  ReplicationCluster cluster({.worker_count = 6, .shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(1));
  const ShardPlacement old_placement = cluster.get_placement(0);
  cluster.get_process(3).crash_process();
  cluster.set_replicas(0, {1, 2, 4, 5, 6});
  cluster.publish_map();
  ASSERT_TRUE(cluster.wait_for_convergence());
  cluster.appoint_primary(0, 4);
  cluster.set_replicas(0, {4, 5, 6});
  cluster.publish_map();
  ASSERT_TRUE(cluster.commit_entries(1));
  ASSERT_TRUE(cluster.wait_for_convergence());

  for (const NodeId node_id : {1, 2, 4, 5, 6}) cluster.set_receives_maps(node_id, false);
  cluster.get_map().shards[0] = old_placement;
  cluster.appoint_primary(0, 3);
  cluster.restart_worker(3);
  EXPECT_FALSE(wait_until_serving(cluster));
}

}  // namespace
}  // namespace tessera
