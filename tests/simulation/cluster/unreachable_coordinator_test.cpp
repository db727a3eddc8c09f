// Commands whose result depends on every coordinator.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

TEST(UnreachableCoordinator, KeepsItsDatabaseFromBeingDropped) {
  ScenarioCluster cluster;
  SqlClient& client = open_client(cluster, 0);
  ASSERT_EQ(cluster.run_query(client, "CREATE DATABASE shop"), "");
  ASSERT_EQ(cluster.run_query(client, "CREATE DATABASE archive"), "");
  cluster.coordinators[1].process.pause_process();
  EXPECT_EQ(cluster.run_query(client, "DROP DATABASE shop"), "error 55006");
  EXPECT_EQ(cluster.run_query(client, "ALTER DATABASE shop RENAME TO store"), "error 55006");
  EXPECT_EQ(cluster.run_query(client, "DROP DATABASE archive WITH (FORCE)"), "");
  cluster.coordinators[1].process.crash_process();
  EXPECT_EQ(cluster.run_query(client, "DROP DATABASE shop"), "");
}

TEST(UnreachableCoordinator, DoesNotDelayAdvisoryLocksAfterAMove) {
  ScenarioCluster cluster({.shard_count = 1});
  SqlClient& client = open_client(cluster, 0);
  cluster.simulator.isolate_process(cluster.coordinators[1].process);
  cluster.simulator.run_for(10s);
  ASSERT_EQ(cluster.run_query(client, fmt::format("SELECT tessera_move_shard(0, '{}')",
                                                  cluster.accounts[0].followers[0]->get_name())),
            "");
  EXPECT_EQ(cluster.run_query(client, "SET lock_timeout = 500; SELECT pg_advisory_xact_lock(1)"),
            "");
}

TEST(UnreachableCoordinator, AnalyzeRepeatsItsFailedSample) {
  ScenarioCluster cluster;
  SqlClient& client = open_client(cluster, 0);
  SqlClient& other_client = open_client(cluster, 1);
  const std::string query = "SELECT reltuples FROM pg_class WHERE relname = 'events'";
  ASSERT_EQ(cluster.run_query(client, "CREATE TABLE events AS SELECT generate_series(1, 7)"), "");
  ASSERT_EQ(cluster.run_query(other_client, query), "-1");
  for (auto& worker : cluster.workers)
    cluster.simulator.partition_processes(cluster.coordinators[1].process, worker.process);
  const auto analysis = ScenarioCluster::start_query(client, "ANALYZE events");
  cluster.simulator.run_for(4s);
  cluster.simulator.heal_partitions();
  ASSERT_EQ(cluster.wait_for_reply(analysis), "");
  EXPECT_EQ(cluster.run_query(other_client, query), "7");
}

}  // namespace
}  // namespace tessera
