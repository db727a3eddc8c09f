// Workers return with directories that lack entries which they have acknowledged.

#include <gtest/gtest.h>

#include "simulation/cluster/lost_member_fixture.h"

namespace tessera {
namespace {

class OutdatedDirectory : public LostMember {
 protected:
  OutdatedDirectory() { simulator.run_for(2s); }

  void save_disks() {
    first_image_ = save_disk(first);
    second_image_ = save_disk(second);
  }
  void restore_disks() {
    restart_with_disk(first, first_image_);
    restart_with_disk(second, second_image_);
  }
  // Requires that only `first` and `second` have one deposit, which the saved disks lack.
  void expect_refusal_until_latest_disk_returns() {
    const DiskImage latest_image = save_disk(second);
    restore_disks();
    heal_cluster();
    EXPECT_EQ(read_balance_once(), "error 40001");
    for (SimulatedProcess* process : list_processes()) process->restart_process();
    EXPECT_EQ(read_balance_once(), "error 40001");
    restart_with_disk(second, latest_image);
    EXPECT_EQ(read_balance_once(), "1");
  }

  DiskImage first_image_;
  DiskImage second_image_;
};

TEST_F(OutdatedDirectory, OriginalDirectoriesOfRebuiltReplicasAreRefused) {
  for (WorkerNode* worker : {&first, &second}) {
    worker->process.crash_process();
    (worker == &first ? first_image_ : second_image_) = save_disk(*worker);
    restart_with_disk(*worker, {});
    simulator.run_for(10s);
  }
  lose_deposit();
  expect_refusal_until_latest_disk_returns();
}

TEST_F(OutdatedDirectory, CopiesOfEarlierProcessesAreRefusedAfterALossOfMetadata) {
  save_disks();
  for (WorkerNode& worker : workers) worker.process.restart_process();
  simulator.run_for(5s);
  lose_deposit();
  simulator.crash_all_processes();
  metadata.restore_records({});
  expect_refusal_until_latest_disk_returns();
}

TEST_F(OutdatedDirectory, CopiesAreRefusedIfTheOnlyNewerMapIsReportedLate) {
  save_disks();
  for (WorkerNode& worker : workers) worker.process.restart_process();
  simulator.run_for(5s);
  lose_deposit();
  simulator.crash_all_processes();
  metadata.restore_records({});
  restore_disks();
  controllers[0]->restart_process();
  simulator.run_for(5s);
  heal_cluster();
  EXPECT_EQ(read_balance_once(), "error 40001");
}

TEST_F(OutdatedDirectory, CopiesOfRunningProcessesAreRefused) {
  save_disks();
  lose_deposit();
  expect_refusal_until_latest_disk_returns();
}

TEST_F(OutdatedDirectory, CopiesFromAnOutageAreRefusedAfterACrashOfAllProcesses) {
  survivor.process.crash_process();
  simulator.run_for(3s);
  save_disks();
  run_deposit();
  simulator.run_for(5s);
  simulator.crash_all_processes();
  expect_refusal_until_latest_disk_returns();
}

TEST_F(OutdatedDirectory, CopiesAreRefusedIfOnlyAWitnessKnowsOfALaterFrame) {
  for (SimulatedProcess* controller : controllers) controller->crash_process();
  survivor.process.crash_process();
  save_disks();
  run_deposit();
  first.process.crash_process();
  second.process.crash_process();
  expect_refusal_until_latest_disk_returns();
}

TEST_F(OutdatedDirectory, AbandonmentAcceptsOnlyEarlierLosses) {
  save_disks();
  const std::string lost_id = lose_deposit();
  restore_disks();
  ASSERT_EQ(read_balance_once(), "error 40001");
  survivor.process.crash_process();
  simulator.run_for(2s);
  EXPECT_NE(abandon_worker(survivor).find("an older copy"), std::string::npos);
  ASSERT_EQ(abandon_worker(survivor, /*accepts_table_loss=*/true), "");
  ASSERT_EQ(read_balance_once(), "0");
  EXPECT_EQ(get_status(lost_id), "");

  run_deposit();
  restore_disks();
  EXPECT_EQ(read_balance_once(), "error 40001");
}

// Otherwise the controller would accept the original directory, which lacks that commit.
TEST_F(OutdatedDirectory, RebuiltReplicaCommitsNothingUntilTheControllerKnows) {
  survivor.process.crash_process();
  simulator.partition_processes(first.process, second.process);
  restart_with_disk(second, {});
  simulator.run_for(1s);
  for (SimulatedProcess* controller : controllers) controller->pause_process();
  simulator.heal_partitions();
  simulator.run_for(5s);
  EXPECT_EQ(run_query(open_client(*this), make_deposit(account)), "error 40001");
  for (SimulatedProcess* controller : controllers) controller->resume_process();
  EXPECT_EQ(read_balance_once(), "0");
}

}  // namespace
}  // namespace tessera
