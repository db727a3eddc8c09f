// A coordinator is removed while it still runs, or has no controller to confirm its membership.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

class MembershipLease : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster_.run_query(migration_,
                                 "CREATE TABLE pending AS SELECT 1 AS id;"
                                 "CREATE TABLE settled (id int)"),
              "");
    ASSERT_EQ(cluster_.run_query(reader_, "TABLE settled; TABLE pending"), "1");
  }

  // No worker learns of the removal of coordinator 1, and neither does that process.
  void remove_coordinator_without_workers() {
    for (SimulatedProcess* controller : cluster_.controllers)
      cluster_.simulator.partition_processes(*controller, removed_);
    cluster_.simulator.run_for(10s);
    for (SimulatedProcess* controller : cluster_.controllers) {
      for (auto& worker : cluster_.workers)
        cluster_.simulator.partition_processes(*controller, worker.process);
    }
    ASSERT_EQ(cluster_.run_query(migration_, "SELECT tessera_remove_node('coordinator1')"), "");
  }

  // Leaves coordinator 1 with only the primary of shard 0.
  void block_links_to_followers() {
    const auto& account =
        *std::ranges::find(cluster_.accounts, 0, &ScenarioCluster::Account::shard_id);
    for (SimulatedProcess* follower : account.followers)
      cluster_.simulator.partition_processes(*follower, removed_);
  }

  void crash_controllers() {
    for (SimulatedProcess* controller : cluster_.controllers) controller->crash_process();
  }

  // Returns a session of the new process of coordinator 0.
  SqlClient& restart_coordinator() {
    SimulatedProcess& process = cluster_.coordinators[0].process;
    process.crash_process();
    cluster_.start_process(process);
    cluster_.simulator.run_for(1s);
    return open_client(cluster_, 0);
  }

  ScenarioCluster cluster_;
  SimulatedProcess& removed_ = cluster_.coordinators[1].process;
  SqlClient& migration_ = open_client(cluster_, 0);
  SqlClient& reader_ = open_client(cluster_, 1);
};

TEST_F(MembershipLease, LockerWaitsUntilWorkersKnowOfARemoval) {
  ASSERT_EQ(cluster_.run_query(reader_, "BEGIN; TABLE pending"), "1");
  remove_coordinator_without_workers();
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(cluster_.run_query(migration_, "BEGIN; LOCK pending"), "error 40001");
  cluster_.simulator.heal_partitions();
  cluster_.simulator.run_for(15s);
  EXPECT_EQ(cluster_.run_query(migration_, "ROLLBACK; BEGIN; LOCK pending"), "");
}

TEST_F(MembershipLease, LockerThatStartsAfterARemovalWaitsForTheWorkers) {
  ASSERT_EQ(cluster_.run_query(reader_, "BEGIN; TABLE pending"), "1");
  remove_coordinator_without_workers();
  cluster_.simulator.run_for(10s);
  SqlClient& locker = restart_coordinator();
  ASSERT_EQ(cluster_.run_query(locker, "TABLE pending"), "1");
  EXPECT_EQ(cluster_.run_query(locker, "BEGIN; LOCK pending"), "error 40001");
  cluster_.simulator.heal_partitions();
  cluster_.simulator.run_for(15s);
  EXPECT_EQ(cluster_.run_query(locker, "ROLLBACK; BEGIN; LOCK pending"), "");
}

TEST_F(MembershipLease, RestartedLockerDoesNotWaitWithoutARecentRemoval) {
  remove_coordinator_without_workers();
  cluster_.simulator.heal_partitions();
  cluster_.simulator.run_for(15s);
  const auto reply = ScenarioCluster::start_query(restart_coordinator(), "BEGIN; LOCK pending");
  cluster_.simulator.run_for(500ms);
  EXPECT_EQ(*reply, "");
}

TEST_F(MembershipLease, NeedsAMajorityOfWorkersWithoutAController) {
  crash_controllers();
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(cluster_.run_query(reader_, "TABLE pending"), "1");
  block_links_to_followers();
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(cluster_.run_query(reader_, "TABLE pending"), "error 40001");
}

TEST_F(MembershipLease, NeedsOneWorkerWithAController) {
  block_links_to_followers();
  for (int count = 0; count < 10; ++count) {
    cluster_.simulator.run_for(5300ms);
    EXPECT_EQ(cluster_.run_query(reader_, "TABLE pending"), "1");
  }
}

TEST_F(MembershipLease, IsRequiredByRunningStatementsAndCommits) {
  ASSERT_EQ(cluster_.run_query(reader_, "BEGIN; INSERT INTO settled TABLE pending"), "");
  const auto read = ScenarioCluster::start_query(
      open_client(cluster_, 1), "SELECT id FROM pending, (SELECT pg_sleep(5)) AS pause");
  const auto write = ScenarioCluster::start_query(
      open_client(cluster_, 1),
      "TABLE pending; INSERT INTO settled VALUES (length(pg_sleep(5)::text))");
  cluster_.simulator.run_for(100ms);
  crash_controllers();
  block_links_to_followers();
  EXPECT_EQ(cluster_.wait_for_reply(read), "error 40001");
  EXPECT_EQ(cluster_.wait_for_reply(write), "error 40001");
  EXPECT_EQ(cluster_.run_query(reader_, "COMMIT"), "error 40001");
  EXPECT_EQ(cluster_.run_query(migration_, "SELECT count(*) FROM settled"), "0");
}

}  // namespace
}  // namespace tessera
