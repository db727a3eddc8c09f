// Failures of the source and the target while a shard with one replica moves.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replication/replication.pb.h"
#include "simulation/cluster/lost_member_fixture.h"

namespace tessera {
namespace {

// The only shard has a committed deposit.
class SingleReplicaMove : public WorkerLossFixture {
 protected:
  SingleReplicaMove()
      : WorkerLossFixture(
            {.worker_count = 1, .spare_worker_count = 1, .shard_count = 1, .replica_count = 1}) {
    run_deposit();
  }

  void start_move() {
    start_query(open_client(*this),
                fmt::format("SELECT tessera_move_shard(0, '{}')", target.process.get_name()));
    simulator.run_for(2s);
  }
  // The open transaction of `writer` delays the cutover.
  void start_transfer() {
    EXPECT_EQ(run_query(writer, "BEGIN;" + make_deposit(account)), "");
    start_move();
    EXPECT_EQ(get_move_phase(), "transferring");
  }
  std::string get_move_phase() { return run_with_retries("SELECT phase FROM tessera_moves"); }
  void expect_final_state(const WorkerNode& owner, const std::string& expected_phase) {
    simulator.run_for(15s);
    EXPECT_EQ(run_with_retries(make_deposit(account)), "");
    EXPECT_EQ(run_with_retries(make_balance_query(account)), "2");
    EXPECT_EQ(get_move_phase(), expected_phase);
    EXPECT_EQ(run_with_retries("SELECT replica_workers FROM tessera_shards"),
              fmt::format("{{{}}}", owner.process.get_name()));
  }

  WorkerNode& source = workers[0];
  WorkerNode& target = workers[1];
  SqlClient& writer = open_client(*this);
};

TEST_F(SingleReplicaMove, CompletesAfterTheSourceIsAbandoned) {
  start_transfer();
  source.process.crash_process();
  simulator.run_for(2s);
  ASSERT_EQ(abandon_worker(source), "");
  expect_final_state(target, "done");
}

TEST_F(SingleReplicaMove, EndsItsRollbackAfterTheSourceIsAbandoned) {
  start_transfer();
  source.process.crash_process();
  target.process.crash_process();
  simulator.run_for(15s);
  EXPECT_THAT(abandon_worker(source), testing::HasSubstr("last replica"));
  target.process.restart_process();
  simulator.run_for(3s);
  ASSERT_EQ(abandon_worker(source), "");
  expect_final_state(target, "done");
}

TEST_F(SingleReplicaMove, RefusesToAbandonTheSourceOfAnIncompleteCopy) {
  simulator.partition_processes(source.process, target.process);
  start_move();
  source.process.crash_process();
  simulator.run_for(2s);
  EXPECT_THAT(abandon_worker(source), testing::HasSubstr("last replica"));
}

TEST_F(SingleReplicaMove, KeepsADeadTargetWhileTheSourceIsEmpty) {
  start_transfer();
  target.process.crash_process();
  restart_with_disk(source, {});
  simulator.run_for(30s);
  target.process.restart_process();
  expect_final_state(source, "failed");
}

TEST_F(SingleReplicaMove, RestartedSourceServesWithoutTheTarget) {
  start_transfer();
  target.process.crash_process();
  source.process.restart_process();
  expect_final_state(source, "failed");
}

TEST_F(SingleReplicaMove, RebootedSourceServesAfterTheTargetIsAbandoned) {
  start_transfer();
  target.process.crash_process();
  source.process.crash_process({.is_power_loss = true});
  source.process.restart_process();
  simulator.run_for(15s);
  ASSERT_EQ(abandon_worker(target), "");
  expect_final_state(source, "failed");
}

TEST_F(SingleReplicaMove, TargetWithAFullDiskStopsItsCopy) {
  // Makes the copy larger than the log that the source retains.
  ASSERT_EQ(run_with_retries("UPDATE accounts SET note = repeat(md5(id::text), 2000)"), "");
  simulator.run_for(15s);
  simulator.partition_processes(source.process, target.process);
  start_move();
  for (SimulatedProcess* controller : controllers) controller->crash_process();
  target.process.get_disk().set_free_byte_count(1 << 20);
  simulator.run_for(2s);
  const auto request_count = std::make_shared<int>(0);
  tap.add_listener([request_count](const TappedFrame& frame) {
    if (frame.is_request<proto::ShardCopyRequest>()) ++*request_count;
  });
  simulator.heal_partitions();
  simulator.run_for(5s);
  EXPECT_EQ(*request_count, 1);
  for (SimulatedProcess* controller : controllers) controller->restart_process();
  expect_final_state(source, "failed");
}

// The parameter is the time in milliseconds from the start of the cutover to the source's
// isolation.
class SingleReplicaCutover : public SingleReplicaMove, public testing::WithParamInterface<int> {};

// The restored metadata rolls back a move that the target can have finished alone.
TEST_P(SingleReplicaCutover, RestoredMetadataLosesNoCommitOfTheTarget) {
  start_transfer();
  const MetadataRecords old_records = metadata.get_records();
  start_query(writer, "ROLLBACK");
  simulator.run_for(std::chrono::milliseconds(GetParam()));
  // The source acknowledges the target's takeover, and misses the final placement and membership.
  for (SimulatedProcess* controller : controllers) controller->pause_process();
  simulator.run_for(20ms);
  simulator.partition_processes(source.process, target.process);
  for (auto& coordinator : coordinators)
    simulator.partition_processes(source.process, coordinator.process);
  for (SimulatedProcess* controller : controllers) {
    simulator.partition_processes(source.process, *controller);
    controller->resume_process();
  }
  simulator.run_for(3s);
  const bool has_committed = run_query(open_client(*this), make_deposit(account)).empty();
  target.process.crash_process();
  for (auto& coordinator : coordinators) coordinator.process.crash_process();
  for (SimulatedProcess* controller : controllers) controller->crash_process();
  metadata.restore_records(old_records);
  for (SimulatedProcess* controller : controllers) controller->restart_process();
  for (auto& coordinator : coordinators) coordinator.process.restart_process();
  simulator.heal_partitions();
  simulator.run_for(40s);
  const std::string expected_balance = has_committed ? "2" : "1";
  const std::string result = read_balance_once();
  EXPECT_THAT(result, testing::AnyOf(expected_balance, "error 40001"));
}

INSTANTIATE_TEST_SUITE_P(CrashTimes, SingleReplicaCutover, testing::Range(0, 30));

}  // namespace
}  // namespace tessera
