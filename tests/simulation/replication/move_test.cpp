// Times in these tests are simulated. Shard 0 starts on nodes 1 to 3, and moves to node 4.

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/environment.h"
#include "simulation/replication/replication_cluster.h"

namespace tessera {
namespace {

constexpr NodeId kSource = 1;
constexpr NodeId kTarget = 4;
constexpr size_t kPayloadSize = 2000;
// The load offers one entry per step, which is 1 MB/s.
constexpr Duration kStep = 2ms;

class MoveRun {
 public:
  // The shard starts with `entry_count` entries, which no log retains.
  MoveRun(uint64_t seed, size_t entry_count, ReplicationOptions options,
          bool has_dead_member = false)
      : cluster({.seed = seed,
                 .worker_count = 4,
                 .shard_count = 1,
                 .max_map_delay = 1ms,
                 .replication = complete_options(options)}) {
    // Keeps the number of simulated batches, each of which copies the store, low.
    for (NodeId node_id = 1; node_id <= kTarget; ++node_id) {
      cluster.get_store(node_id).set_write_buffer_budget(size_t{32} << 20);
      cluster.restart_worker(node_id);
    }
    EXPECT_TRUE(cluster.commit_entries(entry_count, kPayloadSize));
    EXPECT_TRUE(cluster.wait_for_convergence());
    if (has_dead_member) {
      cluster.get_process(3).crash_process();
      EXPECT_TRUE(cluster.commit_entries(80, kPayloadSize));
    }
    cluster.set_replicas(0, {1, 2, 3, kTarget});
    cluster.set_transfer_target(0, kTarget);
    cluster.publish_map();
  }

  // Offers the load for `duration`, or until the target serves. Returns true in the second case.
  bool run_load(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kStep) {
      const size_t entry_count = cluster.get_history(0).entries.size();
      cluster.submit_entry(0, kPayloadSize);
      cluster.get_simulator().run_for(kStep);
      if (has_controller) cluster.appoint_drained_targets();
      const size_t new_count = cluster.get_history(0).entries.size() - entry_count;
      pause_ = new_count == 0 ? pause_ + kStep : Duration::zero();
      longest_pause = std::max(longest_pause, pause_);
      offered_count += 1;
      committed_count += new_count;
      if (cluster.get_placement(0).primary == kTarget && cluster.is_serving()) return true;
    }
    return false;
  }

  uint64_t get_copied_byte_count() {
    return cluster.get_report(kSource).shard_progress.at(0).copied_byte_count;
  }
  size_t get_copy_count() { return cluster.find_machine(kTarget, 0)->get_copy_count(); }

  ReplicationCluster cluster;
  bool has_controller = true;
  Duration longest_pause{};
  size_t offered_count = 0;
  size_t committed_count = 0;

 private:
  static ReplicationOptions complete_options(ReplicationOptions options) {
    options.segment_size = size_t{1} << 20;
    options.checkpoint_interval_bytes = size_t{64} << 20;
    options.retained_entry_bytes = size_t{256} << 10;
    return options;
  }

  Duration pause_{};
};

TEST(Move, RetainsTheLogDuringARateLimitedCopyWithoutSlowingWriters) {
  for (const uint64_t seed : list_seeds(3)) {
    MoveRun run(seed, 4000, {.copy_bytes_per_second = 2 << 20});
    EXPECT_FALSE(run.run_load(3s));
    ASSERT_TRUE(run.run_load(3s));
    EXPECT_EQ(run.get_copy_count(), 1);
    EXPECT_LT(run.longest_pause, 30ms);
    EXPECT_GT(run.committed_count, run.offered_count - 30);
    run.cluster.set_replicas(0, {kTarget, 2, 3});
    run.cluster.publish_map();
    EXPECT_TRUE(run.cluster.wait_for_convergence());
  }
}

TEST(Move, SlowsWritersWhoseBacklogWouldExceedTheMemoryLimit) {
  MoveRun run(1, 4000, {.catch_up_entry_bytes = 2 << 20, .copy_bytes_per_second = 1 << 20});
  ASSERT_TRUE(run.run_load(15s));
  EXPECT_EQ(run.get_copy_count(), 1);
  EXPECT_LT(run.longest_pause, 500ms);
  EXPECT_GT(run.committed_count * kPayloadSize, 1 << 20);
  EXPECT_TRUE(run.cluster.wait_for_convergence());
}

// The backlog grows to several times `catch_up_entry_bytes`, because delays do not slow this load.
TEST(Move, SpillsTheBacklogOfWritersThatCannotBeSlowed) {
  for (const uint64_t seed : list_seeds(2)) {
    MoveRun run(seed, 2000, {.catch_up_entry_bytes = 1 << 19, .copy_bytes_per_second = 1 << 20});
    for (int count = 0; !run.run_load(50ms); ++count) {
      ASSERT_LT(count, 300);
      CheckedStateMachine* machine = run.cluster.find_machine(kSource, 0);
      machine->get_loop().post_callback([machine, count] {
        if (machine->is_primary() && !machine->is_draining())
          machine->append_entry(fmt::format("batch {:<30000}", count));
      });
    }
    EXPECT_EQ(run.get_copy_count(), 1);
    EXPECT_TRUE(run.cluster.wait_for_convergence());
  }
}

// Those entries alone exceed twice `catch_up_entry_bytes`.
TEST(Move, DropsTheEntriesForADeadMemberBeforeThoseForItsTarget) {
  MoveRun run(1, 1000, {.catch_up_entry_bytes = 64 << 10, .copy_bytes_per_second = 1 << 20},
              /*has_dead_member=*/true);
  ASSERT_TRUE(run.run_load(15s));
  EXPECT_EQ(run.get_copy_count(), 1);
}

TEST(Move, ResumesACopyAfterBrokenConnections) {
  for (const uint64_t seed : list_seeds(3)) {
    MoveRun run(seed, 4000, {.copy_bytes_per_second = 2 << 20});
    uint64_t copied_byte_count = 0;
    for (int count = 0; !run.run_load(330ms); ++count) {
      ASSERT_LT(count, 100);
      ASSERT_GE(run.get_copied_byte_count(), copied_byte_count);
      copied_byte_count = run.get_copied_byte_count();
      run.cluster.get_simulator().reset_connections(run.cluster.get_process(kTarget));
    }
    EXPECT_GT(copied_byte_count, 4000 * kPayloadSize / 2);
    EXPECT_TRUE(run.cluster.wait_for_convergence());
  }
}

TEST(Move, CancellationStopsTheCopyAndDeletesIt) {
  MoveRun run(1, 4000, {.copy_bytes_per_second = 1 << 19});
  ASSERT_FALSE(run.run_load(5s));
  run.cluster.set_replicas(0, {1, 2, 3});
  run.cluster.set_transfer_target(0, 0);
  run.cluster.publish_map();
  run.cluster.get_simulator().run_for(6s);
  EXPECT_TRUE(run.cluster.wait_for_convergence());
  EXPECT_EQ(run.get_copy_count(), 0);
  EXPECT_LT(run.cluster.get_store(kTarget).estimate_size("", "\xff"), 1000);
}

TEST(Move, ResumesWritesIfNoPrimaryIsAppointed) {
  MoveRun run(1, 10, {});
  run.has_controller = false;
  ASSERT_FALSE(run.run_load(20s));
  EXPECT_GT(run.longest_pause, 500ms);
  EXPECT_LT(run.longest_pause, 1100ms);
  EXPECT_GT(run.committed_count, run.offered_count * 3 / 4);
  run.has_controller = true;
  EXPECT_TRUE(run.run_load(20s));
}

TEST(Move, WaitsUntilTheTargetHasAppliedItsBacklog) {
  MoveRun run(1, 10, {});
  run.cluster.set_transfer_target(0, 0);
  run.cluster.publish_map();
  ASSERT_FALSE(run.run_load(1s));
  run.cluster.get_store(kTarget).set_overloaded(true);
  ASSERT_FALSE(run.run_load(3s));
  run.cluster.set_transfer_target(0, kTarget);
  run.cluster.publish_map();
  EXPECT_FALSE(run.run_load(2s));
  run.cluster.get_store(kTarget).set_overloaded(false);
  EXPECT_TRUE(run.run_load(1s));
}

}  // namespace
}  // namespace tessera
