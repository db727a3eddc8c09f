// Times in these tests are simulated.

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/replication/replication_cluster.h"

namespace tessera {
namespace {

size_t get_log_byte_count(ReplicationCluster& cluster, NodeId node_id) {
  size_t byte_count = 0;
  for (const auto& [path, contents] : cluster.save_disk(node_id).files.files) {
    byte_count += contents.size();
  }
  return byte_count;
}

void appoint_primary(ReplicationCluster& cluster, NodeId node_id) {
  cluster.appoint_primary(0, node_id);
  cluster.publish_map();
}

bool wait_until_serving(ReplicationCluster& cluster, Duration timeout) {
  return cluster.poll_until([&] { return cluster.is_serving(); }, timeout);
}

void replace_disk(ReplicationCluster& cluster, NodeId node_id,
                  const ReplicationCluster::DiskImage& image) {
  cluster.get_process(node_id).crash_process();
  cluster.restore_disk(node_id, image);
  cluster.restart_worker(node_id);
}

TEST(Replication, StartsWithoutLeaseWaitForEveryReplicaCount) {
  for (const uint32_t replica_count : {1, 2, 3, 5}) {
    ReplicationCluster cluster({.worker_count = 5, .replica_count = replica_count});
    EXPECT_TRUE(wait_until_serving(cluster, 400ms)) << "replica_count=" << replica_count;
    EXPECT_TRUE(cluster.commit_entries(10));
    EXPECT_TRUE(cluster.wait_for_convergence());
  }
}

// CheckedStateMachine::apply_entry checks the order.
TEST(Replication, DeferredEntryCommitsWithTheNextEntryOrATick) {
  ReplicationCluster cluster({.shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(1));
  const CheckedStateMachine& primary = *cluster.find_machine(1, 0);
  cluster.submit_entry(0, 16, /*is_deferred=*/true);
  cluster.submit_entry(0);
  EXPECT_TRUE(cluster.poll_until([&] { return primary.get_applied_count() == 3; }, 30ms));
  cluster.submit_entry(0, 16, /*is_deferred=*/true);
  EXPECT_TRUE(cluster.poll_until([&] { return primary.get_applied_count() == 4; }, 130ms));
}

TEST(Replication, PacesACatchUpUnlessCommitsWaitForIt) {
  constexpr uint32_t kShardCount = 96;
  for (const bool loses_other_follower : {false, true}) {
    ReplicationCluster cluster({.shard_count = kShardCount, .replication = {}});
    ASSERT_TRUE(cluster.commit_entries(1));
    cluster.get_process(3).crash_process();
    for (ShardId id = 0; id < kShardCount; ++id) cluster.appoint_primary(id, 1);
    cluster.publish_map();
    ASSERT_TRUE(cluster.commit_entries(16, 16 << 10));
    cluster.restart_worker(3);
    cluster.get_simulator().run_for(500ms);
    EXPECT_GT(cluster.get_report(3).lagging_shards.size(), kShardCount / 2);
    if (loses_other_follower) {
      cluster.get_process(2).pause_process();
      EXPECT_TRUE(cluster.commit_entries(1, 16, 500ms));
    } else {
      // A primary with one loop has one paced link, which needs 3 s. Convergence adds 1.5 s.
      const bool has_one_link = cluster.get_process(1).get_loop_count() == 1;
      EXPECT_TRUE(cluster.wait_for_convergence(has_one_link ? 5s : 4s));
    }
  }
}

TEST(Replication, FailsOver2048ShardsInFewRoundTrips) {
  ReplicationCluster cluster({.shard_count = 2048, .replication = {}});
  ASSERT_TRUE(cluster.commit_entries(2));
  cluster.get_process(1).crash_process({.is_power_loss = true, .is_silent = true});
  cluster.get_simulator().run_for(1500ms);
  for (ShardId shard_id = 0; shard_id < 2048; shard_id += 3) cluster.appoint_primary(shard_id, 2);
  cluster.publish_map();
  EXPECT_TRUE(wait_until_serving(cluster, 30ms));
  EXPECT_TRUE(cluster.commit_entries(1));
}

TEST(Replication, TransfersPrimaryWithoutLeaseWaitOrClockJump) {
  ReplicationCluster cluster({.shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(2));
  for (const NodeId node_id : {2, 3, 1, 2}) {
    cluster.submit_read(0);
    appoint_primary(cluster, node_id);
    ASSERT_TRUE(wait_until_serving(cluster, 30ms));
    CheckedStateMachine& primary = *cluster.find_machine(node_id, 0);
    EXPECT_LT(primary.get_clock().generate_timestamp(),
              primary.get_loop().get_wall_time() + Duration(1ms).count());
  }
}

// CheckedStateMachine::start_primary checks the paused primary's lease and its served timestamps.
TEST(Replication, SuccessorOfPausedPrimaryWaitsForItsLeaseAndCeiling) {
  ReplicationCluster cluster({.shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.get_process(1).shift_wall_clock(1h);
  CheckedStateMachine& old_primary = *cluster.find_machine(1, 0);
  EXPECT_FALSE(old_primary.serve_read());
  EXPECT_TRUE(cluster.poll_until([&] { return old_primary.serve_read(); }, 10ms));

  cluster.get_process(1).pause_process();
  cluster.set_receives_maps(1, false);
  appoint_primary(cluster, 2);
  ASSERT_TRUE(wait_until_serving(cluster, 1300ms));
  cluster.get_process(1).resume_process();
  EXPECT_FALSE(old_primary.serve_read());
  EXPECT_TRUE(cluster.poll_until([&] { return !old_primary.is_primary(); }, 300ms));
}

// The timestamp is below the ceiling on the disks, which only a restarted voter would report.
TEST(Replication, LeaseCeilingIsRaisedBeforeAReadAboveIt) {
  ReplicationCluster cluster({.shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(1));
  CheckedStateMachine& old_primary = *cluster.find_machine(1, 0);
  ASSERT_TRUE(cluster.poll_until([&] { return old_primary.serve_read(); }, 10ms));
  cluster.get_process(1).shift_wall_clock(800ms);
  EXPECT_FALSE(old_primary.serve_read());
  EXPECT_TRUE(cluster.poll_until([&] { return old_primary.serve_read(); }, 2ms));

  cluster.get_process(1).pause_process();
  appoint_primary(cluster, 2);
  EXPECT_TRUE(wait_until_serving(cluster, 1300ms));
}

TEST(Replication, LeaseRenewalRevokesFencedIdleShard) {
  ReplicationCluster cluster({.shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(1));
  ASSERT_TRUE(cluster.wait_for_convergence());
  cluster.get_simulator().partition_processes(cluster.get_process(1), cluster.get_process(2));
  cluster.set_receives_maps(1, false);
  appoint_primary(cluster, 2);
  ASSERT_TRUE(wait_until_serving(cluster, 1300ms));
  EXPECT_FALSE(cluster.find_machine(1, 0)->is_primary());
}

TEST(Replication, PrimaryStopsWithoutMajorityAndResumesInTheSameEpoch) {
  ReplicationCluster cluster({.shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.get_simulator().isolate_process(cluster.get_process(1));
  cluster.submit_entry(0);
  EXPECT_TRUE(cluster.poll_until([&] { return !cluster.is_serving(); }, 2200ms));
  EXPECT_EQ(cluster.get_history(0).entries.size(), 1);
  cluster.get_simulator().heal_partitions();
  EXPECT_TRUE(wait_until_serving(cluster, 5s));
  EXPECT_EQ(cluster.get_history(0).entries.size(), 2);
}

TEST(Replication, EmptyDiskDoesNotCountTowardFencing) {
  ReplicationCluster cluster({.shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.get_simulator().partition_processes(cluster.get_process(1), cluster.get_process(3));
  ASSERT_TRUE(cluster.commit_entries(5));
  cluster.get_process(1).crash_process();
  replace_disk(cluster, 2, {});
  appoint_primary(cluster, 3);
  EXPECT_FALSE(wait_until_serving(cluster, 10s));

  cluster.get_simulator().heal_partitions();
  cluster.restart_worker(1);
  EXPECT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(cluster.find_machine(2, 0)->get_applied_count(), 6);
}

TEST(Replication, ThirdMemberDoesNotCommitBeforeTheSecondKnowsOfIt) {
  ReplicationCluster cluster({.shard_count = 1, .replica_count = 2});
  ASSERT_TRUE(cluster.commit_entries(1));
  ASSERT_TRUE(cluster.wait_for_convergence());
  cluster.get_process(2).pause_process();
  cluster.set_replicas(0, {1, 2, 3});
  cluster.publish_map();
  cluster.get_simulator().run_for(600ms);
  // Only workers 1 and 3 would have the entry, and only worker 1 would know where to look for it.
  EXPECT_FALSE(cluster.commit_entries(1, 16, 1s));
  cluster.get_process(2).resume_process();
  EXPECT_TRUE(cluster.wait_for_convergence());
}

TEST(Replication, PartlyCaughtUpReplicaDoesNotCountTowardFencing) {
  ReplicationCluster cluster({.shard_count = 1, .replication = {}});
  ASSERT_TRUE(cluster.commit_entries(1));
  ASSERT_TRUE(cluster.wait_for_convergence());
  const ReplicationCluster::DiskImage old_disk = cluster.save_disk(2);
  cluster.get_simulator().partition_processes(cluster.get_process(1), cluster.get_process(3));
  ASSERT_TRUE(cluster.commit_entries(20, 1 << 20));
  replace_disk(cluster, 2, old_disk);
  ASSERT_TRUE(cluster.get_simulator().run_until([&] {
    const CheckedStateMachine* machine = cluster.find_machine(2, 0);
    return machine != nullptr && machine->get_applied_count() > 1;
  }));
  cluster.get_process(1).crash_process();
  appoint_primary(cluster, 3);
  EXPECT_FALSE(wait_until_serving(cluster, 10s));
}

TEST(Replication, OldDiskDoesNotFollowDeposedPrimary) {
  ReplicationCluster cluster({.shard_count = 1});
  Simulator& simulator = cluster.get_simulator();
  ASSERT_TRUE(cluster.commit_entries(1));
  const ReplicationCluster::DiskImage old_disk = cluster.save_disk(3);
  simulator.isolate_process(cluster.get_process(1));
  cluster.set_receives_maps(1, false);
  cluster.submit_entry(0);
  appoint_primary(cluster, 2);
  ASSERT_TRUE(cluster.commit_entries(3));

  simulator.partition_processes(cluster.get_process(2), cluster.get_process(3));
  replace_disk(cluster, 3, old_disk);
  simulator.unblock_link(cluster.get_process(1), cluster.get_process(3));
  simulator.unblock_link(cluster.get_process(3), cluster.get_process(1));
  simulator.run_for(10s);
  EXPECT_FALSE(cluster.find_machine(1, 0)->is_primary());
  EXPECT_EQ(cluster.get_report(3).lagging_shards.size(), 1);
}

TEST(Replication, CatchesUpFromRetainedLogElseByCopy) {
  for (const size_t retained_entry_bytes : {0, 64 << 20}) {
    ReplicationCluster cluster(
        {.shard_count = 1, .replication = {.retained_entry_bytes = retained_entry_bytes}});
    ASSERT_TRUE(cluster.commit_entries(1));
    ASSERT_TRUE(cluster.wait_for_convergence());
    cluster.get_process(3).crash_process();
    ASSERT_TRUE(cluster.commit_entries(30, 100'000));
    cluster.restart_worker(3);
    ASSERT_TRUE(cluster.wait_for_convergence());
    EXPECT_EQ(cluster.find_machine(3, 0)->get_copy_count(), retained_entry_bytes == 0 ? 1 : 0);
  }
}

// The missed entries are six times the memory for them, and smaller than the shard.
TEST(Replication, CatchesUpFromAFileBeyondTheRetainedLog) {
  ReplicationCluster cluster({.shard_count = 1, .replication = {.retained_entry_bytes = 1 << 20}});
  cluster.restart_worker(1, /*loop_count=*/1);
  ASSERT_TRUE(cluster.commit_entries(30, 100'000));
  ASSERT_TRUE(cluster.wait_for_convergence());
  cluster.get_process(3).crash_process();
  for (int count = 0; count < 300; ++count) {
    cluster.submit_entry(0, 20'000);
    cluster.get_simulator().run_for(10ms);
  }
  cluster.restart_worker(3);
  ASSERT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(cluster.find_machine(3, 0)->get_copy_count(), 0);
}

TEST(Replication, AppointedPrimaryCopiesTheShardIfItIsBehind) {
  ReplicationCluster cluster({.shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(30, 100'000));
  ASSERT_TRUE(cluster.wait_for_convergence());
  replace_disk(cluster, 1, {});
  ASSERT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(cluster.find_machine(1, 0)->get_copy_count(), 1);
}

// Shard 0 is on nodes 1, 2 and 3, and shard 3 on nodes 4, 1 and 2.
void check_copies_after_dead_replica(bool has_space_for_log_spill, Duration log_delay) {
  ReplicationCluster cluster({.worker_count = 4, .replication = {.retained_entry_bytes = 1 << 20}});
  cluster.restart_worker(1, /*loop_count=*/1);
  cluster.appoint_primary(3, 1);
  cluster.publish_map();
  ASSERT_TRUE(cluster.wait_for_convergence());
  const size_t copy_count = cluster.find_machine(3, 0)->get_copy_count();
  if (!has_space_for_log_spill) cluster.get_process(1).get_disk().set_free_byte_count(512 << 20);
  cluster.get_process(4).crash_process();
  cluster.get_process(3).set_delays({.log = log_delay});
  for (int count = 0; count < 2000; ++count) {
    cluster.submit_entry(0, 1000);
    cluster.submit_entry(3, 1000);
    cluster.get_simulator().run_for(2ms);
  }
  cluster.restart_worker(4);
  ASSERT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(cluster.find_machine(3, 0)->get_copy_count(), copy_count);
  EXPECT_EQ(cluster.find_machine(4, 3)->get_copy_count(), has_space_for_log_spill ? 0 : 1);
}

TEST(Replication, DeadReplicaCausesNoCopyOfOtherShards) {
  check_copies_after_dead_replica(/*has_space_for_log_spill=*/false, 20ms);
  check_copies_after_dead_replica(/*has_space_for_log_spill=*/false, 100ms);
}

TEST(Replication, DeadReplicaWithALogSpillCausesNoCopy) {
  check_copies_after_dead_replica(/*has_space_for_log_spill=*/true, 20ms);
}

TEST(Replication, IdleShardAndDeadReplicaDoNotPinSegments) {
  ReplicationCluster cluster({.shard_count = 2});
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.get_process(3).crash_process();
  for (int count = 0; count < 1000; ++count) {
    cluster.submit_entry(0, 10'000);
    cluster.get_simulator().run_for(2ms);
  }
  EXPECT_LT(get_log_byte_count(cluster, 1), 1 << 20);
  for (const NodeId node_id : {1, 2, 3}) {
    cluster.get_process(node_id).crash_process({.is_power_loss = true});
    cluster.restart_worker(node_id);
  }
  EXPECT_TRUE(cluster.wait_for_convergence());
}

TEST(Replication, IdleClusterDoesNotSync) {
  ReplicationCluster cluster({});
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.get_simulator().run_for(15s);
  const uint64_t sync_count = cluster.get_process(1).get_disk().get_sync_count();
  cluster.get_simulator().run_for(60s);
  EXPECT_EQ(cluster.get_process(1).get_disk().get_sync_count(), sync_count);
  EXPECT_TRUE(cluster.poll_until([&] { return cluster.find_machine(1, 0)->serve_read(); }, 10ms));
}

TEST(Replication, FailedSyncTerminatesWithoutAcknowledgement) {
  ReplicationCluster cluster({.worker_count = 2, .shard_count = 1, .replica_count = 2});
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.get_process(2).get_disk().set_sync_failure_probability(1);
  EXPECT_FALSE(cluster.commit_entries(1));
  EXPECT_TRUE(cluster.get_process(2).get_termination_reason().starts_with("could not write"));
}

// A second sync would succeed without making the frame durable.
TEST(Replication, FailedSyncIsNotRetried) {
  ReplicationCluster cluster({.worker_count = 2, .shard_count = 1, .replica_count = 2});
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.get_process(2).get_disk().fail_next_sync();
  EXPECT_FALSE(cluster.commit_entries(1));
  EXPECT_TRUE(cluster.get_process(2).get_termination_reason().starts_with("could not write"));
}

TEST(Replication, OverloadedFollowerPausesApplyAndThenRefusesEntries) {
  ReplicationCluster cluster({.shard_count = 1, .replication = {}});
  ASSERT_TRUE(wait_until_serving(cluster, 1s));
  cluster.get_store(2).set_overloaded(true);
  cluster.get_store(3).set_overloaded(true);
  EXPECT_FALSE(cluster.commit_entries(100, 1 << 20, 3s));
  EXPECT_GT(cluster.get_history(0).entries.size(), 50);
  EXPECT_EQ(cluster.find_machine(2, 0)->get_applied_count(), 0);
  EXPECT_TRUE(cluster.is_serving());
  cluster.get_store(2).set_overloaded(false);
  EXPECT_TRUE(cluster.poll_until(
      [&] { return cluster.find_machine(2, 0)->get_applied_count() == 100; }, 10s));
}

TEST(Replication, ReplacesDeadReplicaAndRestartsWithoutIt) {
  ReplicationCluster cluster({.worker_count = 4, .shard_count = 1});
  ASSERT_TRUE(cluster.commit_entries(10));
  cluster.get_process(3).crash_process();
  cluster.set_replicas(0, {1, 2, 4});
  cluster.publish_map();
  ASSERT_TRUE(cluster.wait_for_convergence());
  for (const NodeId node_id : {1, 2, 4}) cluster.get_process(node_id).crash_process();
  for (const NodeId node_id : {1, 2, 4}) cluster.restart_worker(node_id);
  EXPECT_TRUE(cluster.commit_entries(1));

  cluster.restart_worker(3);
  ASSERT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(cluster.find_machine(3, 0)->get_applied_count(), 0);
}

// Node 2 logs the removal of node 1, which never commits. Nodes 1 and 3 then commit without node 2.
TEST(Replication, TakeoverConsultsMemberWhoseRemovalIsUncommitted) {
  ReplicationCluster cluster({.shard_count = 1});
  Simulator& simulator = cluster.get_simulator();
  appoint_primary(cluster, 2);
  ASSERT_TRUE(cluster.commit_entries(1));
  simulator.isolate_process(cluster.get_process(2));
  cluster.set_replicas(0, {2, 3});
  cluster.publish_map();
  simulator.run_for(300ms);
  cluster.set_replicas(0, {1, 2, 3});
  appoint_primary(cluster, 3);
  ASSERT_TRUE(cluster.commit_entries(5));

  cluster.get_process(1).crash_process();
  cluster.get_process(3).crash_process();
  cluster.set_replicas(0, {2, 3});
  replace_disk(cluster, 3, {});
  simulator.heal_partitions();
  EXPECT_FALSE(wait_until_serving(cluster, 10s));
  cluster.restart_worker(1);
  ASSERT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(cluster.find_machine(3, 0)->get_applied_count(), 6);
}

// Node 3 is the only replica of the placement that knows of node 2, which has the only copy.
TEST(Replication, RemovesAnAbandonedMemberBeforeASurplusOne) {
  ReplicationCluster cluster({.worker_count = 3, .shard_count = 1, .replica_count = 2});
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.set_replicas(0, {1, 2, 3});
  cluster.publish_map();
  ASSERT_TRUE(cluster.wait_for_convergence());
  cluster.get_process(3).crash_process();
  cluster.get_map().nodes.at(3).is_abandoned = true;
  cluster.set_replicas(0, {3, 2});
  cluster.appoint_primary(0, 2);
  cluster.publish_map();
  cluster.get_simulator().run_for(5s);
  EXPECT_TRUE(cluster.commit_entries(1));
}

TEST(Replication, ReplicaRemembersMembershipAfterCrashDuringCopy) {
  ReplicationCluster cluster(
      {.worker_count = 4, .shard_count = 1, .replication = {.retained_entry_bytes = 0}});
  ASSERT_TRUE(cluster.commit_entries(1));
  ASSERT_TRUE(cluster.wait_for_convergence());
  cluster.get_process(3).crash_process();
  ASSERT_TRUE(cluster.commit_entries(5));
  // An overloaded store pauses the copy after the replica has discarded its state.
  cluster.get_store(3).set_overloaded(true);
  cluster.restart_worker(3);
  cluster.get_simulator().run_for(1s);
  ASSERT_EQ(cluster.find_machine(3, 0)->get_applied_count(), 0);

  cluster.get_process(1).crash_process();
  cluster.get_store(3).set_overloaded(false);
  cluster.set_replicas(0, {1, 3, 4});
  cluster.restart_worker(3);
  replace_disk(cluster, 1, {});
  ASSERT_TRUE(cluster.wait_for_convergence());
  EXPECT_EQ(cluster.find_machine(4, 0)->get_applied_count(), 6);
}

TEST(Replication, SameSeedGivesSameTrace) {
  const auto compute_trace_hash = [] {
    ReplicationCluster cluster({.seed = 5});
    EXPECT_TRUE(cluster.commit_entries(20));
    replace_disk(cluster, 1, {});
    EXPECT_TRUE(cluster.wait_for_convergence());
    return cluster.get_simulator().get_trace_hash();
  };
  EXPECT_EQ(compute_trace_hash(), compute_trace_hash());
}

}  // namespace
}  // namespace tessera
