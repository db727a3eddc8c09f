#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/sql_error.h"
#include "simulation/controller/controller_test_cluster.h"

namespace tessera {
namespace {

using testing::HasSubstr;

constexpr VersionRange kOldRange;
constexpr VersionRange kNewRange = get_simulated_versions();

// Every process has the new binary, and the cluster has the old version.
class Upgrade : public testing::Test {
 protected:
  void SetUp() override {
    restart_all_processes(kOldRange);
    restart_all_processes(kNewRange);
    ASSERT_EQ(cluster_.get_map().cluster_version, kOldRange.max);
  }

  void restart_all_processes(VersionRange range) {
    cluster_.supported_versions = range;
    for (SimulatedProcess* controller : cluster_.controllers) controller->restart_process();
    for (TestNode& node : cluster_.nodes) node.process->restart_process();
    ASSERT_TRUE(cluster_.wait_until_ready());
  }
  void restart_with_old_binary(SimulatedProcess& process) {
    cluster_.supported_versions = kOldRange;
    process.restart_process();
    simulator_.run_for(5s);
    cluster_.supported_versions = kNewRange;
  }
  auto start_finalization() {
    return cluster_.start_request(proto::AdminRequest::FINALIZE_UPGRADE);
  }
  std::string finalize_upgrade() { return cluster_.wait_for_outcome(start_finalization()); }

  ControllerTestCluster cluster_{1};
  Simulator& simulator_ = cluster_.simulator;
  SimulatedProcess& worker_ = *cluster_.workers[0]->process;
  SimulatedProcess& coordinator_ = *cluster_.coordinator->process;
};

TEST_F(Upgrade, FinalizationNeedsEveryNode) {
  restart_with_old_binary(coordinator_);
  coordinator_.pause_process();
  worker_.crash_process();
  simulator_.run_for(5s);
  EXPECT_THAT(finalize_upgrade(),
              AllOf(HasSubstr("coordinator-1 has an older binary"), HasSubstr("worker-1 is down")));
  restart_all_processes(kOldRange);
  EXPECT_EQ(finalize_upgrade(), "");
  EXPECT_EQ(cluster_.get_map().required_version, kOldRange.max);
}

TEST_F(Upgrade, NewFormatsWaitUntilEveryWorkerHasSavedTheVersion) {
  worker_.pause_process();
  const auto outcome = start_finalization();
  simulator_.run_for(10s);
  ASSERT_EQ(cluster_.get_map().required_version, kNewRange.max);
  cluster_.controllers[cluster_.find_leader()]->crash_process();
  restart_with_old_binary(coordinator_);
  simulator_.run_for(2s);
  EXPECT_THAT(coordinator_.get_termination_reason(), HasSubstr("too old"));
  EXPECT_EQ(cluster_.get_map().cluster_version, kOldRange.max);
  const auto use_new_feature = [&] {
    require_cluster_version(cluster_.get_map().cluster_version, kNewRange.max, "a new feature");
  };
  EXPECT_THROW(use_new_feature(), SqlError);
  worker_.resume_process();
  EXPECT_EQ(cluster_.wait_for_outcome(outcome), "");
  simulator_.run_for(1s);
  EXPECT_EQ(cluster_.get_map().cluster_version, kNewRange.max);
  EXPECT_NO_THROW(use_new_feature());
}

TEST_F(Upgrade, LostMetadataNeitherFinalizesNorRollsBack) {
  cluster_.metadata.restore_records({});
  restart_all_processes(kNewRange);
  EXPECT_EQ(cluster_.get_map().required_version, kOldRange.max);

  const MetadataRecords backup = cluster_.metadata.get_records();
  ASSERT_EQ(finalize_upgrade(), "");
  simulator_.run_for(1s);
  for (SimulatedProcess* controller : cluster_.controllers) controller->crash_process();
  cluster_.metadata.restore_records(backup);
  restart_with_old_binary(*cluster_.controllers[0]);
  EXPECT_THAT(cluster_.controllers[0]->get_termination_reason(), HasSubstr("too old"));
  restart_all_processes(kNewRange);
  EXPECT_EQ(cluster_.get_map().cluster_version, kNewRange.max);
}

}  // namespace
}  // namespace tessera
