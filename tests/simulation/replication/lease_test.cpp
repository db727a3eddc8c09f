#include "replication/consensus/lease.h"

#include <gtest/gtest.h>

#include "simulation/replication/replication_cluster.h"

namespace tessera {
namespace {

bool wait_for_read(ReplicationCluster& cluster, NodeId node_id, Duration timeout) {
  return cluster.poll_until(
      [&] {
        CheckedStateMachine* machine = cluster.find_machine(node_id, 0);
        return machine != nullptr && machine->serve_read();
      },
      timeout);
}

TEST(Lease, ShorterRenewalKeepsTheEarlierExpiry) {
  LeaseSession session;
  proto::ReplicationRequest request;
  request.set_lease_milliseconds(1000);
  session.renew_lease(request, TimePoint(0ms));
  request.set_lease_milliseconds(150);
  session.renew_lease(request, TimePoint(100ms));
  EXPECT_EQ(session.get_expiry(), TimePoint(1s));
  session.renew_lease(request, TimePoint(900ms));
  EXPECT_EQ(session.get_expiry(), TimePoint(1050ms));
}

// Release 0.1 granted leases of 1 s, and this one does on a slow network.
TEST(Lease, RestartedGrantorAssumesTheLongestLease) {
  ReplicationCluster cluster({.shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(1));
  for (const NodeId node_id : {1, 2, 3}) cluster.restart_worker(node_id);
  EXPECT_FALSE(wait_for_read(cluster, 1, 1s));
  EXPECT_TRUE(wait_for_read(cluster, 1, 300ms));
}

TEST(Lease, SuccessorOfAnIsolatedPrimaryServesWithin200Milliseconds) {
  ReplicationCluster cluster({.shard_count = 1});
  cluster.get_simulator().run_for(2s);
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.get_simulator().isolate_process(cluster.get_process(1));
  cluster.set_receives_maps(1, false);
  cluster.appoint_primary(0, 2);
  cluster.publish_map();
  EXPECT_TRUE(wait_for_read(cluster, 2, 200ms));
}

TEST(Lease, GrowsWithTheRoundTrip) {
  ReplicationCluster cluster({.shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(1));
  // The first read raises the ceiling to the wall time.
  ASSERT_TRUE(wait_for_read(cluster, 1, 200ms));
  cluster.get_process(1).set_delays({.network = 250ms});
  cluster.get_simulator().run_for(2s);
  for (int read_count = 0; read_count < 200; ++read_count) {
    ASSERT_TRUE(cluster.find_machine(1, 0)->serve_read()) << "read_count=" << read_count;
    cluster.get_simulator().run_for(10ms);
  }
}

}  // namespace
}  // namespace tessera
