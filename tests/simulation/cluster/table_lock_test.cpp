// ACCESS EXCLUSIVE when coordinators are partitioned or restart.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

constexpr const char* kRead = "BEGIN; SELECT balance FROM accounts WHERE id = 0";
constexpr const char* kLock = "BEGIN; LOCK accounts; UPDATE accounts SET balance = 10 WHERE id = 0";

TEST(TableLock, LockerDoesNotPassAnUnreachableReader) {
  ScenarioCluster cluster;
  SqlClient& locker = open_client(cluster, 0);
  SqlClient& reader = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(locker, "CREATE TABLE audits (balance bigint)"), "");
  ASSERT_EQ(cluster.run_query(reader, kRead), "0");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  EXPECT_EQ(cluster.run_query(locker, kLock), "error 40001");
  EXPECT_EQ(cluster.run_query(reader, "INSERT INTO audits VALUES (0); COMMIT"), "");
}

TEST(TableLock, RestartedCoordinatorFindsTheLockOfAnUnreachableOne) {
  ScenarioCluster cluster;
  SqlClient& locker = open_client(cluster, 0);
  ASSERT_EQ(cluster.run_query(locker, kLock), "");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  cluster.coordinators[1].process.restart_process();
  cluster.simulator.run_for(5s);
  const auto reply = ScenarioCluster::start_query(open_client(cluster, 1), kRead);
  cluster.simulator.run_for(1s);
  ASSERT_EQ(cluster.run_query(locker, "COMMIT"), "");
  EXPECT_EQ(cluster.wait_for_reply(reply), "10");
}

// The stale map cannot tell the locker whether the new coordinator has another address.
TEST(TableLock, LockerNeedsAMapWithEveryStartedCoordinator) {
  ScenarioCluster cluster;
  SqlClient& locker = open_client(cluster, 0);
  for (SimulatedProcess* controller : cluster.controllers) {
    cluster.simulator.partition_processes(cluster.coordinators[0].process, *controller);
    // Workers would relay the map.
    for (auto& worker : cluster.workers)
      cluster.simulator.partition_processes(worker.process, *controller);
  }
  cluster.coordinators[1].process.restart_process();
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.run_query(locker, kLock), "error 40001");
  cluster.simulator.heal_partitions();
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.run_query(locker, std::string("ROLLBACK; ") + kLock), "");
}

TEST(TableLock, DdlRepeatsACanceledAnnouncement) {
  ScenarioCluster cluster;
  SqlClient& migration = open_client(cluster, 0);
  SqlClient& reader = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(reader, kRead), "0");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  ASSERT_EQ(cluster.run_query(migration, "BEGIN; SAVEPOINT s; SET LOCAL statement_timeout = 500"),
            "");
  ASSERT_EQ(cluster.run_query(migration, "LOCK accounts"), "error 57014");
  cluster.simulator.heal_partitions();
  cluster.simulator.run_for(5s);
  EXPECT_EQ(
      cluster.run_query(migration, "ROLLBACK TO s; SET lock_timeout = 500; TRUNCATE accounts"),
      "error 55P03");
}

TEST(TableLock, CrashedCoordinatorDoesNotBlockTheLock) {
  ScenarioCluster cluster;
  ASSERT_EQ(cluster.run_query(open_client(cluster, 1), kRead), "0");
  cluster.coordinators[1].process.crash_process();
  EXPECT_EQ(cluster.run_query(open_client(cluster, 0), kLock), "");
}

TEST(TableLock, ReaderThatDdlCouldNotReachCannotUseTheTableAgain) {
  ScenarioCluster cluster;
  SqlClient& reader = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(reader, kRead), "0");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  ASSERT_EQ(cluster.run_query(open_client(cluster, 0),
                              "ALTER TABLE accounts ALTER balance TYPE numeric USING balance + 10"),
            "");
  EXPECT_EQ(cluster.run_query(reader, "UPDATE accounts SET balance = 1 WHERE id = 0"),
            "error 40001");
}

}  // namespace
}  // namespace tessera
