// A worker crashes and restarts while another replica of its shards is down.

#include <gtest/gtest.h>

#include "replication/restart_proof.h"
#include "simulation/cluster/lost_member_fixture.h"

namespace tessera {
namespace {

void copy_restart_record(const RestartRecord& source, RestartRecord& target) {
  target.first_segment_id = source.first_segment_id.load();
  target.frame_count = source.frame_count.load();
  for (ShardId shard_id = 0; shard_id < kMaxShardCount; ++shard_id)
    target.record_sequences[shard_id] = source.record_sequences[shard_id].load();
}

class CrashDuringOutage : public LostMember {
 protected:
  CrashDuringOutage() { simulator.run_for(2s); }

  // Leaves a deposit whose only live copy is on `first`. `survivor` is current, but lacks it.
  void commit_deposit_without_survivor() {
    for (WorkerNode* worker : {&first, &second})
      simulator.partition_processes(worker->process, survivor.process);
    run_deposit();
    for (WorkerNode* worker : {&first, &second}) {
      simulator.reset_connections(worker->process);
      worker->process.crash_process();
    }
    simulator.heal_partitions();
  }
  void expect_immediate_refusal_until_second_returns() {
    simulator.run_for(3s);
    for (int count = 0; count < 20; ++count) {
      const Reply reply = start_query(open_client(*this), make_balance_query(account));
      simulator.run_for(50ms);
      ASSERT_EQ(reply->value_or("timeout"), "error 40001");
      simulator.run_for(400ms);
    }
    second.process.restart_process();
    EXPECT_EQ(read_balance_once(), "1");
  }
};

TEST_F(CrashDuringOutage, IntactDiskCountsAtOnce) {
  commit_deposit_without_survivor();
  for (WorkerNode* worker : {&first, &survivor, &first, &first}) {
    worker->process.restart_process();
    EXPECT_EQ(read_balance_once(), "1");
  }
  first.process.restart_process();
  survivor.process.restart_process();
  EXPECT_EQ(read_balance_once(), "1");
}

TEST_F(CrashDuringOutage, RebootLeavesNoProof) {
  commit_deposit_without_survivor();
  first.process.restart_process();
  first.process.crash_process({.is_power_loss = true});
  first.process.restart_process();
  expect_immediate_refusal_until_second_returns();
}

TEST_F(CrashDuringOutage, ImageThatNoWitnessCanDetectIsRefused) {
  SqlClient& client = open_client(*this);
  // Uses up the burst of notices to the witnesses.
  for (int count = 0; count < 40; ++count)
    ASSERT_EQ(
        run_query(client, fmt::format("UPDATE accounts SET balance = 0 WHERE id = {}", account.id)),
        "");
  const DiskImage image = save_disk(first);
  commit_deposit_without_survivor();
  restart_with_disk(first, image);
  expect_immediate_refusal_until_second_returns();
}

TEST_F(CrashDuringOutage, SecondCrashDoesNotMakeAnOldDiskCurrent) {
  const DiskImage image = save_disk(first);
  commit_deposit_without_survivor();
  restart_with_disk(first, image);
  simulator.run_for(3s);
  first.process.restart_process();
  EXPECT_EQ(read_balance_once(), "error 40001");
  second.process.restart_process();
  EXPECT_EQ(read_balance_once(), "1");
}

TEST_F(CrashDuringOutage, SnapshotWithMemoryIsRefused) {
  const DiskImage image = save_disk(first);
  const auto record_image = std::make_unique<RestartRecord>();
  copy_restart_record(*restart_records.at(&first), *record_image);
  commit_deposit_without_survivor();
  copy_restart_record(*record_image, *restart_records.at(&first));
  restart_with_disk(first, image);
  expect_immediate_refusal_until_second_returns();
}

TEST_F(CrashDuringOutage, CrashesDuringTheStartKeepTheProof) {
  commit_deposit_without_survivor();
  for (Duration uptime = 0ms; uptime < 800ms; uptime += 20ms) {
    first.process.restart_process();
    simulator.run_for(uptime);
  }
  first.process.restart_process();
  EXPECT_EQ(read_balance_once(), "1");
}

TEST_F(CrashDuringOutage, CrashDuringTheRecoveryAfterACleanStopKeepsTheProof) {
  run_deposit();
  second.process.crash_process();
  simulator.run_for(3s);
  stop_cleanly(first);
  first.process.restart_process();
  ASSERT_TRUE(
      simulator.run_until([&] { return restart_records.at(&first)->first_segment_id != 0; }));
  first.process.restart_process();
  EXPECT_EQ(read_balance_once(), "1");
}

TEST_F(CrashDuringOutage, EmptyDiskIsRefused) {
  commit_deposit_without_survivor();
  restart_with_disk(first, {});
  expect_immediate_refusal_until_second_returns();
}

}  // namespace
}  // namespace tessera
