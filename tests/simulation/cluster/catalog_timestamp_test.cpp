// Cached definitions when a commit of DDL is in doubt, or cannot reach a coordinator.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "coordinator/schema/catalog/invalidation.pb.h"
#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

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
  if (cluster.run_query(migration, "TABLE fees") != "1")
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

TEST(CatalogTimestamp, DdlInDoubtDoesNotBlockOtherDefinitions) {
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

TEST(CatalogTimestamp, RoleChangeInDoubtBlocksOnlyTheRolesWhoseRightsChange) {
  ScenarioCluster cluster;
  ASSERT_EQ(cluster.run_with_retries(kDefinitions), "");
  ASSERT_EQ(cluster.run_with_retries("CREATE ROLE trainee IN ROLE clerk"), "");
  SqlClient& clerk = open_client(cluster, 1);
  SqlClient& trainee = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(clerk, "SET ROLE clerk; SET statement_timeout = 500"), "");
  ASSERT_EQ(cluster.run_query(trainee, "SET ROLE trainee; SET statement_timeout = 500"), "");
  const auto& account = start_commit_in_doubt(cluster, "REVOKE clerk FROM trainee");
  EXPECT_EQ(cluster.run_query(clerk, "SELECT get_fee()"), "1");
  EXPECT_EQ(cluster.run_query(clerk, make_balance_query(account)), "0");
  EXPECT_THAT(cluster.run_query(trainee, make_balance_query(account)),
              testing::AnyOf("error 57014", "error 40001"));
}

TEST(CatalogTimestamp, DdlInDoubtBlocksItsOwnDefinitions) {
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

TEST(CatalogTimestamp, DdlWaitsBrieflyForAPausedCoordinator) {
  ScenarioCluster cluster;
  cluster.coordinators[1].process.pause_process();
  cluster.simulator.run_for(10s);
  const Duration duration = measure_ddl(cluster, "CREATE TABLE audits (id int)");
  EXPECT_GE(duration, 250ms);
  EXPECT_LT(duration, 500ms);
}

TEST(CatalogTimestamp, UserSchemaShadowsAViewOnACoordinatorThatIsCutOff) {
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

TEST(CatalogTimestamp, IsolatedCoordinatorRefusesAllCallsTogether) {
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

TEST(CatalogTimestamp, CachedDefinitionsDoNotNeedShardZero) {
  ScenarioCluster cluster;
  ASSERT_EQ(cluster.run_with_retries(kDefinitions), "");
  ASSERT_EQ(cluster.run_with_retries("GRANT ALL ON accounts, fees TO clerk"), "");
  const auto& local = *std::ranges::find(cluster.accounts, 0U, &ScenarioCluster::Account::shard_id);
  const std::string query =
      make_deposit(cluster.find_remote_account(local)) + "; SELECT get_fee() + count(*) FROM fees";
  SqlClient& client = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(client, "SET ROLE clerk; SET statement_timeout = 100"), "");
  ASSERT_EQ(cluster.run_query(client, query), "2");
  // The client's coordinator gets this change while it is idle.
  ASSERT_EQ(cluster.run_query(open_client(cluster, 0), "CREATE TABLE notes (id int)"), "");
  cluster.simulator.run_for(10s);
  for (SimulatedProcess* controller : cluster.controllers) controller->pause_process();
  local.primary->pause_process();
  EXPECT_EQ(cluster.run_query(client, query), "2");
}

TEST(CatalogTimestamp, TemporaryObjectsChangeNothing) {
  ScenarioCluster cluster;
  const auto change_count = std::make_shared<int>(0);
  cluster.tap.add_listener([change_count](const TappedFrame& frame) {
    if (frame.is_request<proto::CatalogChange>()) ++*change_count;
  });
  const std::string count_query = "SELECT count(*) FROM pg_class WHERE relname = 'notes'";
  SqlClient& client = open_client(cluster, 0);
  ASSERT_EQ(cluster.run_query(client, "CREATE TEMP TABLE notes (id serial PRIMARY KEY)"), "");
  ASSERT_EQ(cluster.run_query(client, "SELECT setval('notes_id_seq', 7)"), "7");
  ASSERT_EQ(cluster.run_with_retries(count_query), "1");
  client.close_session();
  cluster.simulator.run_for(1s);
  ASSERT_EQ(cluster.run_with_retries(count_query), "0");
  EXPECT_EQ(*change_count, 0);
}

// The reader's coordinator gets no message from that of the migration.
class MissedChange : public testing::Test {
 protected:
  static constexpr const char* kNewFee =
      "CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'";

  void SetUp() override {
    ASSERT_EQ(run_migration(kDefinitions), "");
    ASSERT_EQ(run_migration("GRANT ALL ON accounts, fees, ids, audits TO clerk"), "");
    cluster_.simulator.partition_processes(cluster_.coordinators[0].process,
                                           cluster_.coordinators[1].process);
    ASSERT_EQ(run_reader("SET ROLE clerk"), "");
  }

  std::string run_migration(std::string text) {
    return cluster_.run_query(migration_, std::move(text));
  }
  std::string run_reader(std::string text) { return cluster_.run_query(reader_, std::move(text)); }
  // Returns the result of the last run, whose plan and authorization are cached.
  std::string cache_statement(const std::string& text) {
    run_reader(text);
    run_reader(text);
    return run_reader(text);
  }
  // Starts a commit of `ddl` that has raised the catalog timestamp, and has not reached shard 0.
  // Returns the paused process for whose vote it waits.
  SimulatedProcess& start_blocked_commit(const std::string& ddl) {
    const auto& remote = cluster_.find_remote_account(
        *std::ranges::find(cluster_.accounts, 0U, &ScenarioCluster::Account::shard_id));
    EXPECT_EQ(
        run_migration("BEGIN; CREATE TABLE notes (id int);" + ddl + ";" + make_deposit(remote)),
        "");
    for (SimulatedProcess* controller : cluster_.controllers) controller->pause_process();
    remote.primary->pause_process();
    commit_ = ScenarioCluster::start_query(migration_, "COMMIT");
    cluster_.simulator.run_for(100ms);
    return *remote.primary;
  }

  ScenarioCluster cluster_;
  SqlClient& migration_ = open_client(cluster_, 0);
  SqlClient& reader_ = open_client(cluster_, 1);
  ScenarioCluster::Reply commit_;
};

TEST_F(MissedChange, NextStatementUsesTheNewDefinition) {
  struct Case {
    const char* query;
    const char* change;
    const char* expected;
  };
  ASSERT_EQ(run_migration("INSERT INTO audits VALUES (5)"), "");
  for (const auto& [query, change, expected] : std::initializer_list<Case>{
           {"SELECT get_fee()", kNewFee, "2"},
           {"TABLE fees", "CREATE OR REPLACE VIEW fees AS SELECT 3", "3"},
           {"TABLE fees", "REVOKE SELECT ON fees FROM clerk", "error 42501"},
           {"TABLE fees", "GRANT pg_read_all_data TO clerk", "3"},
           {"TABLE fees", "ALTER ROLE clerk NOINHERIT", "error 42501"},
           {"SELECT count(*) FROM audits", "ALTER TABLE audits ENABLE ROW LEVEL SECURITY", "0"},
           {"SELECT count(*) FROM audits", "ALTER ROLE clerk BYPASSRLS", "1"},
           {"SELECT 1 / (id - 5) FROM audits", "REVOKE ALL ON audits FROM clerk", "error 42501"},
           {"SELECT nextval('ids')", "ALTER SEQUENCE ids CACHE 100 RESTART 50", "50"},
           {"SELECT nextval('ids')", "SELECT setval('ids', 7)", "8"},
           {"SELECT nextval('ids') FROM accounts WHERE id = 1", "SELECT setval('ids', 2)", "3"},
           {"SELECT count(*) FROM accounts",
            "CREATE SCHEMA AUTHORIZATION clerk; CREATE TABLE clerk.accounts (id int);"
            "GRANT SELECT ON clerk.accounts TO clerk",
            "0"}}) {
    SCOPED_TRACE(change);
    ASSERT_NE(cache_statement(query), expected);
    ASSERT_THAT(run_migration(change), testing::Not(testing::StartsWith("error")));
    EXPECT_EQ(run_reader(query), expected);
  }
}

TEST_F(MissedChange, WriteWithoutItsPrivilegeHasNoEffect) {
  const ScenarioCluster::Account& account = cluster_.accounts[0];
  for (const char* prefix : {"", "BEGIN;"}) {
    ASSERT_EQ(run_migration("GRANT UPDATE ON accounts TO clerk"), "");
    ASSERT_EQ(cache_statement(make_deposit(account)), "");
    const std::string balance = run_migration(make_balance_query(account));
    ASSERT_EQ(run_migration("REVOKE UPDATE ON accounts FROM clerk"), "");
    EXPECT_EQ(run_reader(prefix + make_deposit(account)), "error 42501");
    run_reader("COMMIT");
    EXPECT_EQ(run_migration(make_balance_query(account)), balance);
  }
}

TEST_F(MissedChange, WriteWithAnOutdatedFunctionIsUndoneAndRepeated) {
  constexpr const char* kFunction =
      "CREATE OR REPLACE FUNCTION get_bonus() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}'";
  const std::string update = "UPDATE accounts SET balance = balance + get_bonus() WHERE id = 1";
  ASSERT_EQ(run_migration(fmt::format(kFunction, 1)), "");
  ASSERT_EQ(cache_statement(update), "");
  ASSERT_EQ(run_reader("BEGIN"), "");
  ASSERT_EQ(run_migration(fmt::format(kFunction, 100)), "");
  EXPECT_EQ(run_reader(update), "");
  EXPECT_EQ(run_reader("COMMIT; SELECT balance FROM accounts WHERE id = 1"), "103");
}

TEST_F(MissedChange, UnrelatedChangeDoesNotFailAWrite) {
  const ScenarioCluster::Account& account = cluster_.accounts[0];
  ASSERT_EQ(cache_statement(make_deposit(account)), "");
  ASSERT_EQ(run_reader("BEGIN"), "");
  ASSERT_EQ(run_migration("CREATE ROLE auditor; GRANT SELECT ON accounts TO auditor"), "");
  EXPECT_EQ(run_reader(make_deposit(account)), "");
  EXPECT_EQ(run_reader("COMMIT;" + make_balance_query(account)), "4");
}

TEST_F(MissedChange, IrreversibleCallNeedsItsPrivilege) {
  const std::string query =
      "SELECT set_config('shop.fee', count(*)::text, false), "
      "pg_try_advisory_lock(1) FROM fees";
  ASSERT_EQ(cache_statement(query), "1");
  ASSERT_EQ(run_reader("SELECT pg_advisory_unlock_all()"), "");
  ASSERT_EQ(run_migration("REVOKE SELECT ON fees FROM clerk"), "");
  EXPECT_EQ(run_reader(query), "error 42501");
  EXPECT_EQ(run_migration("SELECT pg_try_advisory_lock(1)::int"), "1");
}

TEST_F(MissedChange, ChangeThatHasLeftTheLogEmptiesTheCache) {
  ASSERT_EQ(cache_statement("SELECT get_fee()"), "1");
  ASSERT_EQ(run_migration(kNewFee), "");
  for (int index = 0; index < 4; ++index) {
    std::string ddl;
    for (int number = 0; number < 64; ++number)
      ddl += fmt::format("CREATE SCHEMA s{:060};", 64 * index + number);
    ASSERT_EQ(run_migration(ddl), "");
  }
  EXPECT_EQ(run_reader("SELECT get_fee()"), "2");
}

TEST_F(MissedChange, CoordinatorStopsDirectlyAfterItsCommit) {
  ASSERT_EQ(cache_statement("SELECT get_fee()"), "1");
  const std::string id = run_migration(
      fmt::format("BEGIN; {}; CREATE TABLE notes (id int); INSERT INTO audits VALUES (1);"
                  "SELECT pg_current_xact_id()",
                  kNewFee));
  cluster_.tap.add_listener([this, id](const TappedFrame& frame) {
    const auto request = frame.parse_request<proto::CommitRequest>();
    if (request && std::to_string(request->transaction_id()) == id)
      cluster_.simulator.schedule_event({}, [&source = frame.source] { source.pause_process(); });
  });
  const auto commit = ScenarioCluster::start_query(migration_, "COMMIT");
  cluster_.simulator.run_for(500ms);
  ASSERT_FALSE(commit->has_value());
  ASSERT_EQ(run_reader("SELECT count(*) FROM audits"), "1");
  EXPECT_EQ(run_reader("SELECT get_fee()"), "2");
}

TEST_F(MissedChange, RefreshBeforeTheCommitDoesNotCacheTheFormerDefinition) {
  ASSERT_EQ(cache_statement("SELECT get_fee()"), "1");
  SimulatedProcess& voter = start_blocked_commit(kNewFee);
  const auto reply = ScenarioCluster::start_query(reader_, "SELECT get_fee()");
  cluster_.simulator.run_for(100ms);
  voter.resume_process();
  ASSERT_EQ(cluster_.wait_for_reply(commit_), "");
  cluster_.wait_for_reply(reply);
  EXPECT_EQ(run_reader("SELECT get_fee()"), "2");
}

TEST_F(MissedChange, PrefetchBeforeTheCommitDoesNotCacheTheFormerPrivilege) {
  ASSERT_EQ(cache_statement("SELECT count(*) FROM audits"), "0");
  SimulatedProcess& voter = start_blocked_commit("REVOKE ALL ON audits FROM clerk");
  ASSERT_EQ(run_reader("SELECT get_fee()"), "1");
  cluster_.simulator.run_for(600ms);
  voter.resume_process();
  ASSERT_EQ(cluster_.wait_for_reply(commit_), "");
  EXPECT_EQ(run_reader("SELECT count(*) FROM audits"), "error 42501");
}

TEST_F(MissedChange, EachTransactionOfAMessageHasItsOwnRound) {
  ASSERT_EQ(cache_statement("SELECT get_fee()"), "1");
  const auto reply = ScenarioCluster::start_query(reader_, R"(
      BEGIN; SELECT get_fee(), pg_sleep(2); SELECT count(*) FROM audits; COMMIT;
      SELECT get_fee())");
  cluster_.simulator.run_for(100ms);
  ASSERT_EQ(run_migration(fmt::format("{}; INSERT INTO audits VALUES (1)", kNewFee)), "");
  ASSERT_EQ(cluster_.wait_for_reply(reply), "1");
  ASSERT_EQ(reader_.get_results().at(2).rows, TextRows{{"1"}});
  EXPECT_EQ(reader_.get_results().at(4).rows, TextRows{{"2"}});
}

}  // namespace
}  // namespace tessera
