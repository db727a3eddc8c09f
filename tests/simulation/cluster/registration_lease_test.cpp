// A majority confirms a shard only if none of its workers can have been abandoned.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "controller/controller.h"
#include "metadata/heartbeat.h"
#include "simulation/cluster/lost_member_fixture.h"

namespace tessera {
namespace {

class RegistrationLease : public LostMember {
 protected:
  RegistrationLease() : LostMember({.spare_worker_count = 1, .shard_count = 1}) {
    simulator.run_for(3s);
  }

  void crash_all_except(const std::vector<SimulatedProcess*>& surviving_processes) {
    for (SimulatedProcess* process : list_processes()) {
      if (std::ranges::count(surviving_processes, process) == 0) process->crash_process();
      simulator.reset_connections(*process);
    }
    simulator.heal_partitions();
  }
  void restart_coordinators() {
    for (CoordinatorNode& coordinator : coordinators) coordinator.process.restart_process();
  }
  // Cuts off `uninformed_processes`, abandons `first` and `second`, commits a deposit on `survivor`
  // alone, and then erases all knowledge of that outside the disk of `survivor`.
  void lose_abandonment(const std::vector<SimulatedProcess*>& uninformed_processes) {
    const MetadataRecords backup = metadata.get_records();
    for (SimulatedProcess* process : list_processes()) {
      if (std::ranges::count(uninformed_processes, process) > 0) continue;
      for (SimulatedProcess* peer : uninformed_processes)
        simulator.partition_processes(*process, *peer);
    }
    simulator.run_for(4s);
    ASSERT_EQ(abandon_worker(first), "");
    ASSERT_EQ(abandon_worker(second), "");
    ASSERT_EQ(run_with_retries(make_deposit(account)), "");
    crash_all_except(uninformed_processes);
    metadata.restore_records(backup);
    for (SimulatedProcess* controller : controllers) controller->restart_process();
    restart_coordinators();
  }
  void expect_refusal_until_survivor_returns() {
    EXPECT_EQ(read_balance_once(), "error 40001");
    EXPECT_EQ(run_query(open_client(*this), make_deposit(account)), "error 40001");
    survivor.process.restart_process();
    // After the abandonment, the spare worker can have become a member of the log.
    start_process(workers.back().process);
    simulator.run_for(5s);
    EXPECT_THAT(first.process.get_termination_reason(), testing::HasSubstr("abandoned"));
    ASSERT_EQ(abandon_worker(first), "");
    EXPECT_EQ(read_balance_once(), "1");
  }
  // The primary crashes while no controller runs.
  void interrupt_controllers(Duration duration) {
    run_deposit();
    for (SimulatedProcess* controller : controllers) controller->crash_process();
    first.process.crash_process();
    simulator.run_for(duration);
    for (SimulatedProcess* controller : controllers) controller->restart_process();
  }
};

TEST_F(RegistrationLease, IsolatedMajorityRefusesAfterALostAbandonment) {
  lose_abandonment({&first.process, &second.process});
  expect_refusal_until_survivor_returns();
}

TEST_F(RegistrationLease, AbandonedMajorityDoesNotReplaceTheSurvivor) {
  lose_abandonment({&first.process, &second.process, &workers.back().process});
  simulator.run_for(ControllerOptions().replacement_delay + 10s);
  expect_refusal_until_survivor_returns();
}

TEST_F(RegistrationLease, OutlastsAShortOutageOfAllControllers) {
  interrupt_controllers(kRegistrationLeaseDuration - 4s);
  restart_coordinators();
  EXPECT_EQ(read_balance_once(), "1");
}

TEST_F(RegistrationLease, FailoverAfterItsExpiryNeedsAnAbandonment) {
  interrupt_controllers(kRegistrationLeaseDuration);
  EXPECT_EQ(read_balance_once(), "error 40001");
  ASSERT_EQ(abandon_worker(first), "");
  EXPECT_EQ(read_balance_once(), "1");
}

TEST_F(RegistrationLease, ExpiryStopsNoRunningPrimaryOrCoordinator) {
  survivor.process.crash_process();
  for (SimulatedProcess* controller : controllers) controller->crash_process();
  simulator.run_for(2 * kRegistrationLeaseDuration);
  for (SimulatedProcess* controller : controllers) controller->restart_process();
  coordinators[1].process.restart_process();
  simulator.run_for(5s);
  run_deposit();
  EXPECT_EQ(run_query(open_client(*this, 1), make_balance_query(account)), "error 40001");
  survivor.process.restart_process();
  simulator.run_for(5s);
  EXPECT_EQ(run_query(open_client(*this, 1), make_balance_query(account)), "1");
}

TEST_F(RegistrationLease, UnconfirmedShardDoesNotFailBack) {
  first.process.pause_process();
  simulator.run_for(3s);
  for (SimulatedProcess* controller : controllers) controller->crash_process();
  first.process.resume_process();
  simulator.run_for(2s);
  survivor.process.crash_process();
  simulator.run_for(kRegistrationLeaseDuration);
  for (SimulatedProcess* controller : controllers) controller->restart_process();
  simulator.run_for(10s);
  EXPECT_EQ(read_balance_once(), "0");
}

TEST_F(RegistrationLease, IsNotNeededWhileAllControllersRun) {
  // The controllers' uptime must cover the possible clock drift during the outage.
  simulator.run_for(10s);
  run_deposit();
  metadata.set_available(false);
  first.process.crash_process();
  simulator.run_for(3 * kRegistrationLeaseDuration);
  metadata.set_available(true);
  EXPECT_EQ(read_balance_once(), "1");
}

}  // namespace
}  // namespace tessera
