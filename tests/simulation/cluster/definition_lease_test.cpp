// Cached definitions when a commit of DDL is in doubt, or cannot reach a coordinator.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

constexpr const char* kDefinitions = R"(CREATE ROLE clerk; GRANT SELECT ON accounts TO clerk;
    CREATE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
    CREATE VIEW fees AS SELECT 1; CREATE SEQUENCE ids; CREATE TABLE audits (id int))";

// Starts a commit of `ddl` that stays prepared on the catalog's shard. Returns an account whose
// shard remains available.
const ScenarioCluster::Account& start_commit_in_doubt(ScenarioCluster& cluster,
                                                      const std::string& ddl) {
  SqlClient& migration = open_client(cluster, 0);
  EXPECT_EQ(cluster.run_query(migration, kDefinitions), "");
  const auto& local = *std::ranges::find(cluster.accounts, 0U, &ScenarioCluster::Account::shard_id);
  const ScenarioCluster::Account& remote = cluster.find_remote_account(local);
  EXPECT_EQ(cluster.run_query(migration, "BEGIN;" + make_deposit(remote) + ";" + ddl), "");
  for (SimulatedProcess* controller : cluster.controllers) controller->pause_process();
  remote.primary->pause_process();
  ScenarioCluster::start_query(migration, "COMMIT");
  cluster.simulator.run_for(2s);
  return local;
}

TEST(DefinitionLease, DdlInDoubtDoesNotBlockOtherDefinitions) {
  for (const char* ddl : {"CREATE TYPE mood AS ENUM ()", "GRANT SELECT ON audits TO clerk",
                          "CREATE FUNCTION get_tax() RETURNS int LANGUAGE sql AS 'SELECT 2'"}) {
    SCOPED_TRACE(ddl);
    ScenarioCluster cluster;
    const ScenarioCluster::Account& account = start_commit_in_doubt(cluster, ddl);
    SqlClient& client = open_client(cluster, 1);
    ASSERT_EQ(cluster.run_query(client, "SET statement_timeout = 500"), "");
    EXPECT_EQ(cluster.run_query(client, "SELECT get_fee()"), "1");
    EXPECT_EQ(cluster.run_query(client, "SET ROLE clerk;" + make_balance_query(account)), "0");
  }
}

TEST(DefinitionLease, DdlInDoubtBlocksItsOwnDefinitions) {
  for (const char* ddl : {"ALTER FUNCTION get_fee RENAME TO get_tax", "DROP FUNCTION get_fee",
                          "CREATE FUNCTION get_fee(int) RETURNS int LANGUAGE sql AS 'SELECT 2'"}) {
    SCOPED_TRACE(ddl);
    ScenarioCluster cluster;
    start_commit_in_doubt(cluster, ddl);
    SqlClient& client = open_client(cluster, 1);
    ASSERT_EQ(cluster.run_query(client, "SET statement_timeout = 500"), "");
    EXPECT_EQ(cluster.run_query(client, "SELECT get_fee()"), "error 57014");
  }
}

// Returns the duration of `ddl` on the first coordinator.
Duration measure_ddl(ScenarioCluster& cluster, const std::string& ddl) {
  SqlClient& migration = open_client(cluster, 0);
  EXPECT_EQ(cluster.run_query(migration, "SELECT count(*) FROM accounts"), "64");
  const Duration start_time = cluster.simulator.get_elapsed_time();
  EXPECT_EQ(cluster.run_query(migration, ddl), "");
  return cluster.simulator.get_elapsed_time() - start_time;
}

TEST(DefinitionLease, DdlWaitsForOneLeaseOfAPausedCoordinator) {
  ScenarioCluster cluster;
  cluster.coordinators[1].process.pause_process();
  cluster.simulator.run_for(10s);
  const Duration duration = measure_ddl(cluster, "CREATE TABLE audits (id int)");
  EXPECT_GE(duration, 1s);
  EXPECT_LT(duration, 1500ms);
}

TEST(DefinitionLease, UserSchemaShadowsAViewOnACoordinatorThatIsCutOff) {
  ScenarioCluster cluster;
  SqlClient& migration = open_client(cluster, 0);
  SqlClient& reader = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(migration, R"(CREATE ROLE clerk SUPERUSER;
      CREATE VIEW fees AS SELECT 1; CREATE TABLE migrations (id int))"),
            "");
  ASSERT_EQ(cluster.run_query(migration, R"(BEGIN; INSERT INTO migrations VALUES (1);
      CREATE SCHEMA clerk; CREATE VIEW clerk.fees AS SELECT 2)"),
            "");
  ASSERT_EQ(cluster.run_query(reader, "SET ROLE clerk; TABLE fees"), "1");
  cluster.simulator.run_for(500ms);
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  ScenarioCluster::start_query(migration, "COMMIT");
  const Duration deadline = cluster.simulator.get_elapsed_time() + 30s;
  while (cluster.run_query(reader, "SELECT count(*) FROM migrations") != "1") {
    ASSERT_LT(cluster.simulator.get_elapsed_time(), deadline);
    cluster.run_query(reader, "TABLE fees");
    cluster.simulator.run_for(5ms);
  }
  EXPECT_EQ(cluster.run_query(reader, "TABLE fees"), "2");
}

TEST(DefinitionLease, IsolatedCoordinatorRefusesAllCallsTogether) {
  ScenarioCluster cluster;
  ASSERT_EQ(cluster.run_with_retries(kDefinitions), "");
  std::vector<SqlClient*> clients;
  for (int index = 0; index < 10; ++index) {
    clients.push_back(&open_client(cluster, 1));
    ASSERT_EQ(cluster.run_query(*clients.back(), "SELECT get_fee()"), "1");
  }
  SimulatedProcess& coordinator = cluster.coordinators[1].process;
  for (SimulatedProcess* process : cluster.list_processes()) {
    if (process != &coordinator) cluster.simulator.partition_processes(coordinator, *process);
  }
  std::vector<ScenarioCluster::Reply> replies;
  replies.reserve(clients.size());
  for (SqlClient* client : clients)
    replies.push_back(ScenarioCluster::start_query(*client, "SELECT get_fee()"));
  cluster.simulator.run_for(10s);
  for (const ScenarioCluster::Reply& reply : replies) EXPECT_EQ(*reply, "error 40001");
}

}  // namespace
}  // namespace tessera
