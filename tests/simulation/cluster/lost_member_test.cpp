// Shards that cannot get all their members back: clean stops, and the abandonment of workers.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "controller/controller_records.pb.h"
#include "simulation/cluster/lost_member_fixture.h"

namespace tessera {
namespace {

using testing::HasSubstr;

TEST_F(LostMember, CleanlyStoppedMajorityServes) {
  run_deposit();
  for (WorkerNode& worker : workers) stop_cleanly(worker);
  second.process.restart_process();
  simulator.run_for(1s);
  // It has had no chance to catch up.
  stop_cleanly(second);
  second.process.restart_process();
  survivor.process.restart_process();
  EXPECT_EQ(read_balance_once(), "1");
}

TEST_F(LostMember, CleanStopDoesNotVerifyAnOlderDisk) {
  stop_cleanly(second);
  const DiskImage image = save_disk(second);
  second.process.restart_process();
  simulator.run_for(1s);
  stop_cleanly(survivor);
  run_deposit();
  first.process.crash_process();
  for (const bool is_clean : {true, false}) {
    if (is_clean) stop_cleanly(second);
    restart_with_disk(second, image);
    start_process(survivor.process);
    EXPECT_EQ(read_balance_once(), "error 40001");
  }
  first.process.restart_process();
  EXPECT_EQ(read_balance_once(), "1");
}

TEST_F(LostMember, StartDeletesTheRecordOfACleanStop) {
  stop_cleanly(second);
  const DiskImage image = save_disk(second);
  second.process.restart_process();
  simulator.run_for(1s);
  stop_cleanly(survivor);
  run_deposit();
  first.process.crash_process();
  restart_with_disk(second, image);
  survivor.process.restart_process();
  EXPECT_EQ(read_balance_once(), "error 40001");
}

TEST_F(LostMember, CleanStopDoesNotVerifyAReplicaThatWasNotCurrent) {
  const DiskImage image = save_disk(second);
  stop_cleanly(survivor);
  run_deposit();
  first.process.crash_process();
  restart_with_disk(second, image);
  simulator.run_for(1s);
  stop_cleanly(second);
  second.process.restart_process();
  survivor.process.restart_process();
  EXPECT_EQ(read_balance_once(), "error 40001");
}

// Only `first` has the deposit, and the others return to a state in which both had stopped cleanly.
TEST_F(LostMember, RestoredRecordOfACleanStopVerifiesNothing) {
  for (WorkerNode& worker : workers) stop_cleanly(worker);
  const DiskImage image = save_disk(second);
  const MetadataRecords records = metadata.get_records();
  first.process.restart_process();
  second.process.restart_process();
  ASSERT_EQ(read_balance_once(), "0");
  run_deposit();
  simulator.crash_all_processes();
  metadata.restore_records(records);
  restart_with_disk(second, image);
  for (SimulatedProcess* process : list_processes()) {
    if (process != &first.process) start_process(*process);
  }
  EXPECT_EQ(read_balance_once(), "error 40001");
  first.process.restart_process();
  EXPECT_EQ(read_balance_once(), "1");
}

// The restored metadata ends with the paused leader's last write, so its next write succeeds.
TEST_F(LostMember, PausedLeaderForgetsACleanStop) {
  controllers[1]->crash_process();
  simulator.run_for(5s);
  for (WorkerNode& worker : workers) stop_cleanly(worker);
  const MetadataRecords earlier_records = metadata.get_records();
  ASSERT_TRUE(simulator.run_until([&] { return metadata.get_records() != earlier_records; }));
  simulator.run_for(50ms);
  controllers[0]->pause_process();
  const DiskImage image = save_disk(second);
  const DiskImage survivor_image = save_disk(survivor);
  const MetadataRecords records = metadata.get_records();
  for (SimulatedProcess* process :
       {controllers[1], &first.process, &second.process, &survivor.process}) {
    simulator.partition_processes(*process, *controllers[0]);
    process->restart_process();
  }
  simulator.run_for(5s);
  ASSERT_EQ(read_balance_once(), "0");
  run_deposit();
  // The two other disks are restored, so `first` must have logged the deposit.
  simulator.run_for(100ms);
  for (SimulatedProcess* process : list_processes()) {
    if (process != controllers[0]) process->crash_process();
  }
  metadata.restore_records(records);
  simulator.heal_partitions();
  controllers[0]->resume_process();
  simulator.run_for(5s);
  const DiskImage latest_image = save_disk(second);
  restart_with_disk(second, image);
  restart_with_disk(survivor, survivor_image);
  for (CoordinatorNode& coordinator : coordinators) coordinator.process.restart_process();
  EXPECT_EQ(read_balance_once(), "error 40001");
  // Its map shows that both disks are outdated, and they can have committed without it.
  first.process.restart_process();
  EXPECT_EQ(read_balance_once(), "error 40001");
  restart_with_disk(second, latest_image);
  EXPECT_EQ(read_balance_once(), "1");
}

// A follower that has missed any entry needs a copy.
class LostMemberWithoutRetention : public LostMember {
 protected:
  LostMemberWithoutRetention() : LostMember({.retained_entry_bytes = 0}) {}
};

TEST_F(LostMemberWithoutRetention, CopyAfterTheLogHasClosedKeepsTheStopRecord) {
  second.key_value_store.set_write_buffer_budget(64);
  second.process.crash_process();
  second.process.restart_process();
  simulator.run_for(10s);
  simulator.partition_processes(first.process, second.process);
  simulator.run_for(4s);
  for (int count = 0; count < 3; ++count) run_deposit();
  simulator.run_task(second.process.get_loop(0), second.role->prepare_exit(ShutdownMode::kFast));
  simulator.heal_partitions();
  simulator.run_for(10s);
  second.process.crash_process();
  first.process.crash_process();
  second.process.restart_process();
  EXPECT_EQ(read_balance_once(), "3");
}

TEST_F(LostMember, ClosedLogAcknowledgesNothing) {
  survivor.process.crash_process();
  simulator.run_for(1s);
  simulator.run_task(second.process.get_loop(0), second.role->prepare_exit(ShutdownMode::kFast));
  const Reply reply = start_query(open_client(*this), make_deposit(account));
  simulator.run_for(1s);
  EXPECT_NE(*reply, "");
}

TEST_F(LostMember, AbandonmentOfAMinorityLosesNothing) {
  survivor.process.crash_process();
  simulator.run_for(1s);
  const std::string id = run_deposit();
  for (WorkerNode& worker : workers) worker.process.crash_process({.is_power_loss = true});
  second.process.restart_process();
  survivor.process.restart_process();
  ASSERT_EQ(read_balance_once(), "error 40001");
  EXPECT_THAT(abandon_worker(second), HasSubstr("is running"));
  ASSERT_EQ(abandon_worker(first), "");
  EXPECT_EQ(read_balance_once(), "1");
  EXPECT_EQ(get_status(id), "committed");
}

TEST_F(LostMember, AbandonmentReportsLostCommitsAsUnknown) {
  const std::string kept_id = run_deposit();
  simulator.run_for(1s);
  const std::string lost_id = lose_deposit();
  ASSERT_EQ(abandon_worker(first), "");
  ASSERT_EQ(read_balance_once(), "error 40001");
  ASSERT_EQ(abandon_worker(second), "");
  ASSERT_EQ(read_balance_once(), "1");
  EXPECT_EQ(get_status(kept_id), "committed");
  EXPECT_EQ(get_status(lost_id), "");
  EXPECT_EQ(get_status(run_deposit("ROLLBACK")), "aborted");

  // The copies take the record of the loss with them.
  restart_with_disk(first, {});
  restart_with_disk(second, {});
  simulator.run_for(10s);
  survivor.process.crash_process();
  EXPECT_EQ(read_balance_once(), "1");
  EXPECT_EQ(get_status(lost_id), "");
}

TEST_F(LostMember, AbandonmentRevivesARunningPrimary) {
  run_deposit();
  second.process.crash_process();
  survivor.process.crash_process();
  simulator.run_for(1s);
  ASSERT_EQ(abandon_worker(second), "");
  ASSERT_EQ(abandon_worker(survivor), "");
  EXPECT_EQ(read_balance_once(), "1");
  first.process.crash_process();
  simulator.run_for(2s);
  EXPECT_THAT(abandon_worker(first), HasSubstr("last replica"));
}

TEST_F(LostMember, NewWorkersGetReplicasAfterAnAbandonmentUnderAnEarlierLeader) {
  lose_deposit();
  ASSERT_EQ(abandon_worker(first), "");
  ASSERT_EQ(abandon_worker(second), "");
  ASSERT_EQ(read_balance_once(), "0");
  for (SimulatedProcess* controller : controllers) controller->restart_process();
  add_worker();
  add_worker();
  simulator.run_for(30s);
  run_deposit();
  survivor.process.crash_process();
  EXPECT_EQ(read_balance_once(), "1");
}

TEST_F(LostMember, AbandonedDataCannotReturn) {
  lose_deposit();
  const DiskImage image = save_disk(first);
  ASSERT_EQ(abandon_worker(first), "");
  ASSERT_EQ(abandon_worker(second), "");
  for (const bool has_old_disk : {true, false, true}) {
    restart_with_disk(first, has_old_disk ? image : DiskImage());
    simulator.run_for(5s);
    EXPECT_EQ(first.process.is_running(), !has_old_disk);
  }
  restart_with_disk(first, {});
  EXPECT_EQ(read_balance_once(), "0");
}

TEST_F(LostMember, AbandonedProcessCannotResume) {
  first.process.pause_process();
  simulator.run_for(2s);
  ASSERT_EQ(abandon_worker(first), "");
  first.process.resume_process();
  simulator.run_for(2s);
  EXPECT_THAT(first.process.get_termination_reason(), HasSubstr("abandoned"));
}

TEST_F(LostMember, EmptyMajorityRefusesUntilItsDisksReturn) {
  const std::string id = lose_deposit();
  const DiskImage image = save_disk(first);
  for (const bool loses_metadata : {false, true}) {
    if (loses_metadata) metadata.restore_records({});
    restart_with_disk(first, {});
    restart_with_disk(second, {});
    simulator.run_for(5s);
    EXPECT_EQ(read_balance_once(), "error 40001");
  }
  restart_with_disk(first, image);
  EXPECT_EQ(read_balance_once(), "1");
  EXPECT_EQ(get_status(id), "committed");
}

TEST_F(LostMember, EmptyMajorityRefusesUntilAnAbandonment) {
  const std::string lost_id = lose_deposit();
  restart_with_disk(first, {});
  restart_with_disk(second, {});
  ASSERT_EQ(read_balance_once(), "error 40001");
  first.process.crash_process();
  simulator.run_for(2s);
  ASSERT_EQ(abandon_worker(first), "");
  EXPECT_EQ(read_balance_once(), "0");
  EXPECT_EQ(get_status(lost_id), "");
}

TEST_F(LostMember, EmptyReplicasDoNotStartANewShard) {
  run_deposit();
  for (WorkerNode& worker : workers) restart_with_disk(worker, {});
  EXPECT_EQ(read_balance_once(), "error 40001");
}

TEST_F(LostMember, EmptyMajorityRefusesAfterASimultaneousLossOfMetadata) {
  simulator.run_for(2s);
  simulator.crash_all_processes();
  metadata.restore_records({});
  restart_with_disk(first, {});
  restart_with_disk(second, {});
  heal_cluster();
  EXPECT_EQ(read_balance_once(), "error 40001");
}

TEST_F(LostMember, EmptyReplicasRefuseWithMetadataOfAnEarlierRelease) {
  simulator.crash_all_processes();
  MetadataRecords records = metadata.get_records();
  for (auto& [key, value] : records) {
    if (proto::ClusterHeaderRecord header;
        key.ends_with("/header") && header.ParseFromString(value)) {
      header.clear_term_token();
      header.clear_history();
      value = header.SerializeAsString();
    } else if (proto::ClusterRecordBucket bucket;
               key.find("/bucket/") != std::string::npos && bucket.ParseFromString(value)) {
      for (auto& shard : *bucket.mutable_shards()) shard.clear_is_initialized();
      value = bucket.SerializeAsString();
    }
  }
  metadata.restore_records(records);
  for (WorkerNode& worker : workers) restart_with_disk(worker, {});
  heal_cluster();
  EXPECT_EQ(read_balance_once(), "error 40001");
}

TEST_F(LostMember, AbandonmentDoesNotCountEmptyReplicas) {
  survivor.process.crash_process();
  restart_with_disk(first, {});
  restart_with_disk(second, {});
  simulator.run_for(2s);
  EXPECT_THAT(abandon_worker(survivor), HasSubstr("last replica"));
}

TEST_F(LostMember, AbandonmentDoesNotCountStoppedEmptyReplicasAfterAnElection) {
  simulator.run_for(2s);
  survivor.process.crash_process();
  for (WorkerNode* worker : {&first, &second}) restart_with_disk(*worker, {});
  simulator.run_for(2s);
  for (WorkerNode* worker : {&first, &second}) worker->process.crash_process();
  for (SimulatedProcess* controller : controllers) controller->restart_process();
  simulator.run_for(10s);
  EXPECT_THAT(abandon_worker(survivor), HasSubstr("last replica"));
}

class LostMemberWithSpares : public LostMember {
 protected:
  LostMemberWithSpares() : LostMember({.spare_worker_count = 3, .shard_count = 1}) {
    simulator.run_for(1s);
  }

  WorkerNode& spare_ = workers[3];
  const std::string move_query_ = "SELECT tessera_move_shard(0, 'worker3')";
};

TEST_F(LostMemberWithSpares, ForcedTakeoverSkipsARemovedWorker) {
  survivor.process.crash_process();
  run_with_retries(move_query_);
  for (const char* function : {"tessera_drain_worker", "tessera_remove_node"}) {
    run_with_retries(fmt::format("SELECT {}('{}')", function, first.process.get_name()));
  }
  ASSERT_EQ(run_with_retries("SELECT primary_worker FROM tessera_shards"), "worker3");
  simulator.run_for(1s);
  ASSERT_FALSE(first.process.is_running());
  second.process.crash_process();
  spare_.process.crash_process();
  survivor.process.restart_process();
  simulator.run_for(2s);
  ASSERT_EQ(abandon_worker(second), "");
  ASSERT_EQ(abandon_worker(spare_), "");
  EXPECT_EQ(read_balance_once(), "0");
}

TEST_F(LostMemberWithSpares, MoveEndsAfterItsFollowersAreAbandoned) {
  simulator.partition_processes(first.process, spare_.process);
  const Reply reply = start_query(open_client(*this), move_query_);
  simulator.run_for(1s);
  ASSERT_EQ(run_with_retries("SELECT phase FROM tessera_moves"), "copying");
  second.process.crash_process();
  survivor.process.crash_process();
  simulator.heal_partitions();
  simulator.run_for(2s);
  ASSERT_EQ(abandon_worker(second), "");
  ASSERT_EQ(abandon_worker(survivor), "");
  simulator.run_for(20s);
  EXPECT_EQ(run_with_retries("SELECT count(*) FROM tessera_moves WHERE finished_at IS NULL"), "0");
}

TEST_F(LostMember, AdditionToTwoMembersCommitsAfterOneIsAbandoned) {
  survivor.process.crash_process();
  first.process.restart_process();
  second.process.restart_process();
  simulator.run_for(2s);
  ASSERT_EQ(abandon_worker(survivor), "");
  ASSERT_EQ(read_balance_once(), "0");
  run_deposit();
  add_worker();
  for (WorkerNode* worker : {&first, &second})
    simulator.partition_processes(worker->process, workers.back().process);
  simulator.run_for(1s);
  ASSERT_NE(run_with_retries("SELECT count(*) FROM tessera_moves WHERE phase = 'copying'"), "0");
  second.process.crash_process();
  simulator.heal_partitions();
  simulator.run_for(5s);
  ASSERT_EQ(abandon_worker(second), "");
  simulator.run_for(10s);
  EXPECT_EQ(run_query(open_client(*this), "SELECT sum(balance) FROM accounts"), "1");
}

TEST_F(LostMember, SnapshotFromBeforeAnAbandonmentSeesNoLaterCommit) {
  survivor.process.crash_process();
  simulator.run_for(1s);
  first.process.shift_wall_clock(1h);
  second.process.shift_wall_clock(1h);
  SqlClient& reader = open_client(*this);
  ASSERT_EQ(
      run_query(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ;" + make_balance_query(account)),
      "0");
  simulator.run_for(1s);
  first.process.crash_process();
  second.process.crash_process();
  survivor.process.restart_process();
  coordinators.back().process.restart_process();
  simulator.run_for(2s);
  ASSERT_EQ(abandon_worker(first), "");
  ASSERT_EQ(abandon_worker(second), "");
  ASSERT_EQ(run_with_retries(make_deposit(account)), "");
  // The timestamp quorum has lost its majority too, which invalidates all earlier snapshots.
  EXPECT_EQ(run_query(reader, make_balance_query(account)), "error 40001");
}

// The timestamp quorum keeps its majority when two replicas of a shard are lost.
class LostMemberOfFive : public LostMember {
 protected:
  LostMemberOfFive() : LostMember({.worker_count = 5}) {}
};

TEST_F(LostMemberOfFive, SnapshotFromBeforeAnAbandonmentStaysReadable) {
  survivor.process.crash_process();
  simulator.run_for(1s);
  for (SimulatedProcess* process : list_processes()) process->shift_wall_clock(1h);
  simulator.run_for(1s);
  SqlClient& reader = open_client(*this);
  ASSERT_EQ(
      run_query(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ;" + make_balance_query(account)),
      "0");
  simulator.run_for(1s);
  first.process.crash_process();
  second.process.crash_process();
  for (SimulatedProcess* process : list_processes()) process->shift_wall_clock(-1h);
  survivor.process.restart_process();
  coordinators.back().process.restart_process();
  simulator.run_for(2s);
  ASSERT_EQ(abandon_worker(first), "");
  ASSERT_EQ(abandon_worker(second), "");
  ASSERT_EQ(run_with_retries(make_deposit(account)), "");
  EXPECT_EQ(run_query(reader, make_balance_query(account)), "0");
}

TEST_F(LostMember, RollbackNeedsNoQuorumAfterTheStableTimestampHasDecreased) {
  survivor.process.crash_process();
  simulator.run_for(1s);
  first.process.shift_wall_clock(1h);
  second.process.shift_wall_clock(1h);
  SqlClient& reader = open_client(*this);
  ASSERT_EQ(
      run_query(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ;" + make_balance_query(account)),
      "0");
  first.process.crash_process();
  second.process.crash_process();
  survivor.process.restart_process();
  coordinators.back().process.restart_process();
  simulator.run_for(2s);
  // The reader's coordinator learns of the recovery from the shards, but can finish no round.
  simulator.partition_processes(coordinators[0].process, survivor.process);
  ASSERT_EQ(abandon_worker(first), "");
  ASSERT_EQ(abandon_worker(second), "");
  simulator.run_for(5s);
  EXPECT_EQ(run_query(reader, "ROLLBACK"), "");
}

TEST_F(LostMember, UnreportedSnapshotFromBeforeAnAbandonmentFails) {
  const std::string begin = "BEGIN ISOLATION LEVEL REPEATABLE READ;";
  const auto read_exported_snapshot = [&](const std::string& id) {
    return run_query(open_client(*this, 1), fmt::format("{} SET TRANSACTION SNAPSHOT '{}'; {}",
                                                        begin, id, make_balance_query(account)));
  };
  SqlClient& reader = open_client(*this);
  SqlClient& exporter = open_client(*this);
  SqlClient& read_committed_reader = open_client(*this);
  survivor.process.crash_process();
  simulator.run_for(1s);
  for (SimulatedProcess* controller : controllers) controller->crash_process();
  first.process.shift_wall_clock(1h);
  second.process.shift_wall_clock(1h);
  ASSERT_EQ(run_query(reader, begin + make_balance_query(account)), "0");
  ASSERT_EQ(run_query(read_committed_reader, "BEGIN; SELECT sum(balance) FROM accounts"), "0");
  const std::string old_id = run_query(exporter, begin + "SELECT pg_export_snapshot()");
  first.process.crash_process();
  second.process.crash_process();
  survivor.process.restart_process();
  for (SimulatedProcess* controller : controllers) {
    simulator.partition_processes(*controller, coordinators[0].process);
    controller->restart_process();
  }
  coordinators[1].process.restart_process();
  simulator.run_for(3s);
  ASSERT_EQ(abandon_worker(first), "");
  ASSERT_EQ(abandon_worker(second), "");
  ASSERT_EQ(run_with_retries(make_deposit(account)), "");
  simulator.heal_partitions();
  simulator.run_for(5s);

  EXPECT_EQ(run_query(reader, make_balance_query(account)), "error 40001");
  EXPECT_EQ(read_exported_snapshot(old_id), "error 40001");
  EXPECT_EQ(run_query(read_committed_reader, "SELECT sum(balance) FROM accounts"), "1");
  ASSERT_EQ(run_query(exporter, "ROLLBACK"), "");
  EXPECT_EQ(read_exported_snapshot(run_query(exporter, begin + "SELECT pg_export_snapshot()")),
            "1");
}

TEST_F(LostMember, EmptyReplacementsDoNotHideTheLoss) {
  const std::string lost_id = lose_deposit();
  survivor.process.crash_process();
  for (WorkerNode* worker : {&first, &second}) {
    ASSERT_EQ(abandon_worker(*worker), "");
    restart_with_disk(*worker, {});
  }
  simulator.run_for(2s);
  survivor.process.restart_process();
  ASSERT_EQ(read_balance_once(), "0");
  EXPECT_EQ(get_status(lost_id), "");
}

}  // namespace
}  // namespace tessera
