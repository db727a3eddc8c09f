// The metadata store is restored or emptied while the controllers reach only some of the nodes.

#include <gtest/gtest.h>

#include "simulation/cluster/lost_member_fixture.h"

namespace tessera {
namespace {

class RestoredMetadata : public LostMember {
 protected:
  RestoredMetadata() : LostMember({.spare_worker_count = 3, .shard_count = 1}) {
    simulator.run_for(3s);
    backup_ = metadata.get_records();
  }

  // Restores `records`, and partitions the controllers from all nodes but `reachable_processes`.
  void restore_metadata(const MetadataRecords& records,
                        const std::vector<SimulatedProcess*>& reachable_processes) {
    for (SimulatedProcess* controller : controllers) {
      for (SimulatedProcess* process : list_processes()) {
        if (process == controller || std::ranges::count(reachable_processes, process) > 0) continue;
        simulator.partition_processes(*controller, *process);
      }
      controller->restart_process();
    }
    metadata.restore_records(records);
  }
  void move_to_spare_workers() {
    for (const WorkerNode* worker : {&first, &second, &survivor}) {
      ASSERT_FALSE(run_with_retries(
                       fmt::format("SELECT tessera_drain_worker('{}')", worker->process.get_name()))
                       .starts_with("error"));
    }
    simulator.run_for(3s);
  }
  void expect_balance_after_healing(const std::string& expected_balance) {
    heal_cluster();
    simulator.run_for(10s);
    EXPECT_EQ(read_balance_once(), expected_balance);
    EXPECT_EQ(run_with_retries(make_balance_query(account)), expected_balance);
    EXPECT_TRUE(unexpected_terminations.empty());
  }

  MetadataRecords backup_;
  // The one that read_balance_once uses.
  SimulatedProcess& coordinator_ = coordinators[0].process;
};

TEST_F(RestoredMetadata, RestartedPrimaryDoesNotRepeatAnEpoch) {
  first.process.crash_process();
  simulator.run_for(1s);
  run_deposit();
  restore_metadata(backup_, {&first.process});
  simulator.run_for(3s);
  first.process.restart_process();
  simulator.run_for(3s);
  run_deposit();
  expect_balance_after_healing("2");
}

TEST_F(RestoredMetadata, FormerReplicaDoesNotReviveAMovedShard) {
  first.process.crash_process();
  move_to_spare_workers();
  run_deposit();
  restore_metadata({}, {&first.process, &coordinator_});
  first.process.restart_process();
  coordinator_.restart_process();
  EXPECT_EQ(read_balance_once(), "error 40001");
  expect_balance_after_healing("1");
}

TEST_F(RestoredMetadata, EmptyFormerReplicaDoesNotRestartAMovedShard) {
  move_to_spare_workers();
  run_deposit();
  restore_metadata(backup_, {&first.process, &coordinator_});
  restart_with_disk(first, {});
  coordinator_.restart_process();
  EXPECT_EQ(read_balance_once(), "error 40001");
  expect_balance_after_healing("1");
}

// The controller reaches a majority, but none that remembers the failover.
TEST_F(RestoredMetadata, EmptyReplicaDoesNotFollowADeposedPrimary) {
  simulator.isolate_process(first.process);
  simulator.run_for(10s);
  run_deposit();
  survivor.process.crash_process();
  restart_with_disk(second, {});
  coordinator_.restart_process();
  for (SimulatedProcess* controller : controllers) controller->crash_process();
  simulator.reset_connections(first.process);
  simulator.heal_partitions();
  restore_metadata(backup_, {&first.process, &second.process, &coordinator_});
  EXPECT_EQ(read_balance_once(), "error 40001");
  // Another leader must not trust the empty replica either.
  for (SimulatedProcess* controller : controllers) controller->restart_process();
  EXPECT_EQ(read_balance_once(), "error 40001");
  expect_balance_after_healing("1");
}

TEST_F(RestoredMetadata, IsDetectedAfterItsCountersHaveCaughtUp) {
  move_to_spare_workers();
  run_deposit();
  restore_metadata(backup_, {&first.process});
  restart_with_disk(first, {});
  for (int restart_count = 0; restart_count < 100; ++restart_count) {
    simulator.run_for(300ms);
    first.process.restart_process();
  }
  coordinator_.restart_process();
  expect_balance_after_healing("1");
}

TEST_F(RestoredMetadata, KeepsACoordinatorThatHasNotReported) {
  restore_metadata({}, {&first.process, &second.process, &survivor.process});
  simulator.run_for(8s);
  EXPECT_EQ(run_with_retries("SELECT count(*) FROM tessera_nodes WHERE role = 'coordinator'"), "2");
}

// No process that remains after the restore knows of the successor of `survivor`.
// The repair of tables and the invalidation of slots depend on it. A snapshot's id ends with it.
TEST_F(RestoredMetadata, KeepsTheAbandonmentVersionOfARemovedWorker) {
  const std::string version_query =
      "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;"
      "SELECT split_part(pg_export_snapshot(), '-', 3)::bigint > 0";
  first.process.crash_process();
  simulator.run_for(2s);
  ASSERT_EQ(abandon_worker(first), "");
  for (const char* function : {"tessera_drain_worker", "tessera_remove_node"}) {
    ASSERT_FALSE(
        run_with_retries(fmt::format("SELECT {}('{}')", function, first.process.get_name()))
            .starts_with("error"));
  }
  simulator.run_for(3s);
  ASSERT_EQ(run_with_retries(version_query), "t");

  simulator.crash_all_processes();
  metadata.restore_records({});
  for (SimulatedProcess* process : list_processes()) {
    if (process != &first.process) process->restart_process();
  }
  simulator.run_for(30s);
  EXPECT_EQ(run_with_retries(version_query), "t");
  EXPECT_EQ(run_with_retries("SELECT count(*) FROM tessera_nodes WHERE is_abandoned"), "0");
}

TEST_F(LostMember, ReplacedProcessAndUninformedReplicaMissNoCommit) {
  const MetadataRecords records = metadata.get_records();
  for (WorkerNode* worker : {&second, &survivor}) simulator.isolate_process(worker->process);
  simulator.run_for(5s);
  add_worker(survivor.process.get_name());
  for (WorkerNode* worker : {&second, &survivor}) simulator.isolate_process(worker->process);
  simulator.run_for(5s);
  const bool is_acknowledged = run_query(open_client(*this), make_deposit(account)).empty();
  for (SimulatedProcess* process : list_processes()) {
    if (process != &second.process && process != &survivor.process) process->crash_process();
    simulator.reset_connections(*process);
  }
  metadata.restore_records(records);
  simulator.heal_partitions();
  for (SimulatedProcess* controller : controllers) controller->restart_process();
  for (CoordinatorNode& coordinator : coordinators) coordinator.process.restart_process();
  simulator.run_for(5s);
  EXPECT_EQ(read_balance_once(), is_acknowledged ? "1" : "0");
}

TEST_F(LostMember, SuccessorAtAnotherAddressCountsOnceAllReplicasKnowIt) {
  survivor.process.crash_process();
  add_worker(survivor.process.get_name());
  simulator.run_for(5s);
  run_deposit();
  first.process.crash_process();
  EXPECT_EQ(read_balance_once(), "1");
}

TEST_F(LostMember, ReplacementEndsAfterItsTargetHasChangedItsAddress) {
  survivor.process.crash_process();
  add_worker();
  SimulatedProcess& target = workers.back().process;
  for (WorkerNode* worker : {&first, &second})
    simulator.partition_processes(worker->process, target);
  simulator.run_for(2s);
  const Reply reply =
      start_query(open_client(*this),
                  fmt::format("SELECT tessera_drain_worker('{}')", survivor.process.get_name()));
  simulator.run_for(1s);
  ASSERT_NE(run_with_retries("SELECT count(*) FROM tessera_moves WHERE phase = 'copying'"), "0");
  target.crash_process();
  add_worker(target.get_name());
  EXPECT_EQ(wait_for_reply(reply), "");
}

TEST_F(LostMember, RestartedFollowerRestoresTheMajorityAfterAMetadataOutage) {
  survivor.process.crash_process();
  simulator.run_for(5s);
  // Each controller misses one election.
  for (SimulatedProcess* controller : controllers) {
    metadata.set_available(false);
    second.process.crash_process();
    controller->pause_process();
    simulator.run_for(3s);
    metadata.set_available(true);
    second.process.restart_process();
    simulator.run_for(3s);
    controller->resume_process();
    EXPECT_EQ(read_balance_once(), "0");
  }
}

// The restored metadata ends with the last write of the paused leader, which had confirmed the
// shard. Only the other controller has published the failover.
class PausedLeader : public LostMember, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(HasDiskImage, PausedLeader, testing::Bool());

TEST_P(PausedLeader, InheritsNoConfirmationAfterARestore) {
  controllers[1]->crash_process();
  simulator.run_for(5s);
  controllers[1]->restart_process();
  simulator.run_for(20s);
  const MetadataRecords earlier_records = metadata.get_records();
  ASSERT_TRUE(simulator.run_until([&] { return metadata.get_records() != earlier_records; }));
  simulator.run_for(50ms);
  controllers[0]->pause_process();
  const MetadataRecords records = metadata.get_records();
  const auto image = GetParam() ? save_disk(second) : decltype(save_disk(second))();
  simulator.isolate_process(*controllers[0]);
  simulator.isolate_process(first.process);
  simulator.run_for(10s);
  run_deposit();
  controllers[1]->pause_process();
  survivor.process.crash_process();
  restart_with_disk(second, image);
  for (CoordinatorNode& coordinator : coordinators) coordinator.process.restart_process();
  metadata.restore_records(records);
  for (SimulatedProcess* process : list_processes()) simulator.reset_connections(*process);
  simulator.heal_partitions();
  controllers[0]->resume_process();
  EXPECT_EQ(read_balance_once(), "error 40001");
  controllers[1]->resume_process();
  EXPECT_EQ(read_balance_once(), "error 40001");
  controllers[1]->restart_process();
  EXPECT_EQ(read_balance_once(), "error 40001");
  survivor.process.restart_process();
  simulator.run_for(5s);
  EXPECT_EQ(read_balance_once(), "1");
}

TEST_F(LostMember, RestoredMetadataDoesNotRepeatAnAbandonment) {
  lose_deposit();
  ASSERT_EQ(abandon_worker(first), "");
  ASSERT_EQ(abandon_worker(second), "");
  const MetadataRecords records = metadata.get_records();
  restart_with_disk(first, {});
  restart_with_disk(second, {});
  simulator.run_for(20s);
  simulator.partition_processes(survivor.process, first.process);
  simulator.partition_processes(survivor.process, second.process);
  run_deposit();
  metadata.restore_records(records);
  simulator.run_for(10s);
  simulator.heal_partitions();
  EXPECT_EQ(read_balance_once(), "1");
}

// A second leader's term, a commit and both restores would fit into the first leader's lease.
TEST_F(LostMember, NewLeaderRegistersNoStoppedWorkerWithinTheOldLease) {
  controllers[1]->crash_process();
  simulator.run_for(5s);
  controllers[1]->restart_process();
  simulator.run_for(3s);
  for (WorkerNode* worker : {&second, &survivor}) {
    simulator.run_task(worker->process.get_loop(0),
                       worker->role->prepare_exit(ShutdownMode::kFast));
  }
  const DiskImage image = save_disk(second);
  const MetadataRecords earlier_records = metadata.get_records();
  ASSERT_TRUE(simulator.run_until([&] { return metadata.get_records() != earlier_records; }));
  simulator.run_for(10ms);
  controllers[0]->pause_process();
  const Duration resume_time = simulator.get_elapsed_time() + 1950ms;
  const MetadataRecords records = metadata.get_records();
  ASSERT_TRUE(simulator.run_until([&] { return metadata.get_records() != records; }));
  simulator.isolate_process(*controllers[0]);
  simulator.run_for(50ms);
  survivor.process.crash_process();
  second.process.restart_process();
  const Reply reply = start_query(open_client(*this), make_deposit(account));
  simulator.run_for(resume_time - simulator.get_elapsed_time());
  // A commit whose result is lost gets 08007.
  const bool can_have_committed = *reply == "" || *reply == "error 08007";

  for (SimulatedProcess* process : list_processes()) {
    if (process != controllers[0]) process->crash_process();
  }
  metadata.restore_records(records);
  simulator.reset_connections(*controllers[0]);
  simulator.heal_partitions();
  controllers[0]->resume_process();
  restart_with_disk(second, image);
  survivor.process.restart_process();
  for (CoordinatorNode& coordinator : coordinators) coordinator.process.restart_process();
  EXPECT_EQ(read_balance_once(), can_have_committed ? "error 40001" : "0");
}

}  // namespace
}  // namespace tessera
