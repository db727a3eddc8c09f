// Copies and deletions must survive a power loss without a flush. Each shard has one replica, so no
// other worker can repair a loss. Shards 0 and 2 start on node 1, and shards 1 and 3 on node 2.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/replication/replication_cluster.h"
#include "storage/key_format.h"

namespace tessera {
namespace {

constexpr size_t kPayloadSize = 64 << 10;
constexpr size_t kWriteBufferBudget = size_t{32} << 20;
// With that budget, the part of a copy beyond 2 MiB bypasses the write buffer.
constexpr size_t kLargeEntryCount = 48;
constexpr size_t kSmallEntryCount = 4;

class CopyDurability : public testing::Test {
 protected:
  void SetUp() override {
    // This postpones the flushes that would only free space.
    for (const NodeId node_id : {1, 2}) cluster_.get_store(node_id).set_compaction_backlog(true);
    restart_workers(kWriteBufferBudget);
    ASSERT_TRUE(cluster_.wait_for_convergence());
  }

  void restart_workers(size_t write_buffer_budget) {
    for (const NodeId node_id : {1, 2}) {
      cluster_.get_process(node_id).crash_process({.is_power_loss = true});
      cluster_.get_store(node_id).set_write_buffer_budget(write_buffer_budget);
    }
    for (const NodeId node_id : {1, 2}) cluster_.restart_worker(node_id, /*loop_count=*/1);
  }
  void verify_after_power_loss() {
    for (int count = 0; count < 2; ++count) {
      restart_workers(kWriteBufferBudget);
      ASSERT_TRUE(cluster_.wait_for_convergence());
    }
  }
  void append_entries(ShardId shard_id, size_t entry_count) {
    for (size_t count = 0; count < entry_count; ++count)
      cluster_.submit_entry(shard_id, kPayloadSize);
    ASSERT_TRUE(cluster_.wait_for_convergence());
  }
  void set_replicas(ShardId shard_id, const std::vector<NodeId>& replicas) {
    cluster_.set_replicas(shard_id, replicas);
    if (cluster_.get_placement(shard_id).primary != replicas[0])
      cluster_.appoint_primary(shard_id, replicas[0]);
    cluster_.publish_map();
  }
  void move_shard(ShardId shard_id, NodeId source, NodeId target) {
    for (const std::vector<NodeId>& replicas :
         {std::vector{source, target}, {target, source}, {target}}) {
      set_replicas(shard_id, replicas);
      ASSERT_TRUE(cluster_.wait_for_convergence());
    }
  }
  // A process flushes once before its first large import.
  void import_first_large_shard() {
    append_entries(3, kLargeEntryCount);
    move_shard(3, 2, 1);
  }
  uint64_t get_stored_size(NodeId node_id, ShardId shard_id) {
    const std::string prefix = make_shard_prefix(shard_id);
    return cluster_.get_store(node_id).estimate_size(prefix, get_prefix_end(prefix));
  }
  // Stands for a row that node 1 had flushed before the shard left, and that has been deleted
  // since.
  void store_outdated_row() {
    std::string key;
    assign_version_key(key, {kFirstUserRelationId, 0}, "outdated", 1);
    const auto batch = cluster_.get_store(1).create_batch(0);
    batch->write_entry(key, std::string(1, kValueTag));
    batch->commit_batch();
  }
  // Restarts node 1 with its current log and with `store`.
  void expect_corruption_with_store(const SimulatedKeyValueStore& store) {
    cluster_.get_process(1).crash_process();
    cluster_.get_store(1) = store;
    cluster_.restart_worker(1);
    cluster_.get_simulator().run_for(3s);
    EXPECT_THAT(cluster_.get_process(1).get_termination_reason(),
                testing::HasSubstr("shard 3 is corrupt"));
    EXPECT_FALSE(cluster_.is_serving());
  }

  ReplicationCluster cluster_{{.worker_count = 2,
                               .replica_count = 1,
                               .replication = {.segment_size = size_t{1} << 20,
                                               .checkpoint_interval_bytes = size_t{1} << 30}}};
};

TEST_F(CopyDurability, SmallCopySurvivesWithoutAFlush) {
  append_entries(0, kSmallEntryCount);
  move_shard(0, 1, 2);
  append_entries(0, 1);
  for (const NodeId node_id : {1, 2})
    EXPECT_EQ(cluster_.get_store(node_id).estimate_size("", kKeySpaceEnd), 0);
  verify_after_power_loss();
}

TEST_F(CopyDurability, DeletionSurvivesWithoutAFlush) {
  import_first_large_shard();
  append_entries(0, kSmallEntryCount);
  move_shard(0, 1, 2);
  store_outdated_row();
  verify_after_power_loss();
}

TEST_F(CopyDurability, ReturningShardDoesNotRegainOldRows) {
  import_first_large_shard();
  append_entries(0, kSmallEntryCount);
  move_shard(0, 1, 2);
  store_outdated_row();
  move_shard(0, 2, 1);
  verify_after_power_loss();
}

TEST_F(CopyDurability, LargeCopyIsNotErasedByTheReplayOfAnEarlierDeletion) {
  import_first_large_shard();
  append_entries(2, kSmallEntryCount);
  move_shard(0, 1, 2);
  append_entries(0, kLargeEntryCount);
  move_shard(0, 2, 1);
  EXPECT_GT(get_stored_size(1, 0), 0);
  EXPECT_EQ(get_stored_size(1, 2), 0);
  verify_after_power_loss();
}

TEST_F(CopyDurability, LargeCopyIsNotErasedByABufferedDeletion) {
  import_first_large_shard();
  append_entries(0, kSmallEntryCount);
  move_shard(0, 1, 2);
  append_entries(0, kLargeEntryCount);
  move_shard(0, 2, 1);
  verify_after_power_loss();
}

TEST_F(CopyDurability, LargeCopyIsNotRecoveredFromAnEmptyStore) {
  import_first_large_shard();
  expect_corruption_with_store(SimulatedKeyValueStore(0));
}

TEST_F(CopyDurability, LargeCopyIsNotRecoveredFromAStoreWithAnEarlierCopy) {
  import_first_large_shard();
  const SimulatedKeyValueStore old_store = cluster_.save_disk(1).store;
  move_shard(3, 1, 2);
  append_entries(3, kSmallEntryCount);
  move_shard(3, 2, 1);
  expect_corruption_with_store(old_store);
}

TEST_F(CopyDurability, ReplicaIsInvalidBeforeItsFilesAreDiscarded) {
  restart_workers(kPayloadSize);
  ASSERT_TRUE(cluster_.wait_for_convergence());
  append_entries(0, kLargeEntryCount);
  set_replicas(0, {1, 2});
  ASSERT_TRUE(cluster_.wait_for_convergence());
  const uint64_t stored_size = get_stored_size(2, 0);
  set_replicas(0, {1});
  ASSERT_TRUE(
      cluster_.get_simulator().run_until([&] { return get_stored_size(2, 0) < stored_size; }));
  restart_workers(kPayloadSize);
  cluster_.get_process(1).crash_process();
  cluster_.get_simulator().run_for(1s);
  EXPECT_EQ(cluster_.find_machine(2, 0)->get_applied_count(), 0);
}

}  // namespace
}  // namespace tessera
