#include "simulation/session/session_fixture.h"

namespace tessera {
namespace {

using TransactionBlockTest = SessionFixture;

TEST_F(TransactionBlockTest, StatementsOfOneQueryShareATransaction) {
  expect_script(client,
                {
                    {"", "I Z(I)"},
                    {"DELETE FROM items; SELECT 1 / 0", "C(DELETE 3) E(22012) Z(I)"},
                    {"DELETE FROM items WHERE id = 1; COMMIT; DELETE FROM items; SELECT 1 / 0",
                     "C(DELETE 1) N(25P01) C(COMMIT) C(DELETE 2) E(22012) Z(I)"},
                    {"DELETE FROM items; BEGIN", "C(DELETE 2) C(BEGIN) Z(T)"},
                    {"ROLLBACK", "C(ROLLBACK) Z(I)"},
                    {"DELETE FROM items; SELEC", "E(42601) Z(I)"},
                    {"SELECT count(*) FROM items", "T(count) D(2) C(SELECT 1) Z(I)"},
                });
}

TEST_F(TransactionBlockTest, FailedBlockReleasesItsLocksAndRejectsStatements) {
  expect_script(client, {{"BEGIN; UPDATE items SET quantity = 0", "C(BEGIN) C(UPDATE 3) Z(T)"},
                         {"RELEASE s", "E(3B001) Z(E)"},
                         {"SELECT 1", "E(25P02) Z(E)"}});
  expect_script(other, {{"UPDATE items SET quantity = quantity + 1 WHERE id = 1 RETURNING quantity",
                         "T(quantity) D(11) C(UPDATE 1) Z(I)"}});
  expect_script(client, {{"COMMIT", "C(ROLLBACK) Z(I)"}});
}

TEST_F(TransactionBlockTest, AppliesModesAndWarnsAboutMisuse) {
  expect_script(client,
                {
                    {"ROLLBACK", "N(25P01) C(ROLLBACK) Z(I)"},
                    {"COMMIT AND CHAIN", "E(25P01) Z(I)"},
                    {"SET LOCAL lock_timeout = 5", "N(25P01) C(SET) Z(I)"},
                    {"BEGIN ISOLATION LEVEL SERIALIZABLE; COMMIT", "C(BEGIN) C(COMMIT) Z(I)"},
                    {"BEGIN READ ONLY; BEGIN", "C(BEGIN) N(25001) C(BEGIN) Z(T)"},
                    {"DELETE FROM items", "E(25006) Z(E)"},
                    {"ROLLBACK AND CHAIN", "C(ROLLBACK) Z(T)"},
                    {"DROP TABLE items", "E(25006) Z(E)"},
                    {"END; BEGIN; VACUUM", "C(ROLLBACK) C(BEGIN) E(25001) Z(E)"},
                    {"ABORT", "C(ROLLBACK) Z(I)"},
                    {"VACUUM ANALYZE items", "C(VACUUM) Z(I)"},
                    {"ANALYZE missing", "E(42P01) Z(I)"},
                });
}

TEST_F(TransactionBlockTest, FirstQueryFixesTheRepeatableReadSnapshot) {
  client.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  other.run_query("DELETE FROM items");
  EXPECT_EQ(query_value(client, "SELECT count(*) FROM items"), "3");
}

TEST_F(TransactionBlockTest, ReportsOnlyCommittedSettingChanges) {
  expect_script(client, {
                            {"SET application_name = a; SELECT 1 / 0", "C(SET) E(22012) Z(I)"},
                            {"BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'",
                             "C(BEGIN) C(SET) S(TimeZone=Asia/Tokyo) Z(T)"},
                            {"SELECT '2020-01-01 00:00Z'::timestamptz AS t",
                             "T(t) D(2020-01-01 09:00:00+09) C(SELECT 1) Z(T)"},
                            {"COMMIT", "C(COMMIT) S(TimeZone=UTC) Z(I)"},
                            {"SELECT set_config('shop.region', 'EU', false) AS a, "
                             "current_setting('shop.other', true) AS b",
                             "T(a,b) D(EU,NULL) C(SELECT 1) Z(I)"},
                            {"SET search_path = ''; SELECT * FROM items", "C(SET) E(42P01) Z(I)"},
                            {"SHOW timezone", "T(TimeZone) D(UTC) C(SHOW) Z(I)"},
                        });
}

TEST_F(TransactionBlockTest, EnforcesTimeoutsAndCancellation) {
  other.run_query("BEGIN; UPDATE items SET quantity = 0 WHERE id = 1");
  expect_script(
      client,
      {
          {"SET statement_timeout = 50; SELECT pg_sleep(10)", "C(SET) E(57014) Z(I)"},
          {"SET statement_timeout = 50; DELETE FROM items WHERE id = 1", "C(SET) E(57014) Z(I)"},
          {"SET lock_timeout = 50; DELETE FROM items", "C(SET) E(55P03) Z(I)"},
      });
  client.cancel_statement();
  client.start_query("DELETE FROM items");
  cluster.simulator.run_for(1s);
  ASSERT_TRUE(client.is_query_running());
  client.cancel_statement();
  EXPECT_EQ(client.wait_for_query(), "E(57014) Z(I)");

  other.run_query("SET idle_in_transaction_session_timeout = '1s'");
  EXPECT_EQ(client.run_query("DELETE FROM items"), "C(DELETE 3) Z(I)");
  EXPECT_EQ(other.transcript, "FATAL(25P03)");
}

TEST_F(TransactionBlockTest, ReportsTheStatusOfTransactionIds) {
  const auto get_status = [&](const std::string& id) {
    return query_value(other, fmt::format("SELECT pg_xact_status('{}')", id));
  };
  const std::string open_id = query_value(client, "BEGIN; SELECT pg_current_xact_id()");
  EXPECT_EQ(query_value(client, "SELECT txid_current()"), open_id);
  EXPECT_EQ(get_status(open_id), "in progress");
  EXPECT_EQ(query_value(other, fmt::format("SELECT tessera_resolve_xact({})", open_id)), "aborted");
  EXPECT_EQ(client.run_query("COMMIT"), "E(40001) Z(I)");

  const std::string next_id = query_value(client, "SELECT tessera_next_xact_id('items', 2)");
  client.run_query("DELETE FROM items WHERE id = 2");
  EXPECT_EQ(get_status(next_id), "committed");
  EXPECT_EQ(std::to_string(get_home_shard(std::stoull(next_id))),
            query_value(client, "SELECT get_shard_id_for_distribution_column('items', '2')"));
}

TEST_F(TransactionBlockTest, OverloadFailsOnlyAStatementThatUsesATable) {
  client.report_overload();
  EXPECT_EQ(client.run_query("BEGIN"), "C(BEGIN) Z(T)");
  EXPECT_EQ(client.run_query("DELETE FROM items"), "E(40001) Z(E)");
  client.run_query("ROLLBACK");
  for (const char* reset : {"DISCARD ALL", "SELECT pg_advisory_unlock_all(); RESET ALL"}) {
    client.report_overload();
    EXPECT_EQ(client.run_query(reset).find("E("), std::string::npos) << reset;
  }
  EXPECT_EQ(client.run_query("DELETE FROM items WHERE id = 2"), "C(DELETE 1) Z(I)");
  client.report_overload();
  EXPECT_EQ(client.run_query("TABLE items"), "E(40001) Z(I)");
}

TEST_F(TransactionBlockTest, ResetOfAnOrdinaryRoleNeedsNoShard) {
  ASSERT_EQ(client.run_query("CREATE ROLE clerk"), "C(CREATE ROLE) Z(I)");
  client.run_query("SET ROLE clerk");
  ASSERT_EQ(query_value(client, "SELECT current_user"), "clerk");
  cluster.simulator.run_for(60s);
  for (auto& worker : cluster.workers) worker.process.crash_process();
  for (const char* reset : {"SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL",
                            "DEALLOCATE ALL", "DISCARD ALL"}) {
    EXPECT_EQ(client.run_query(reset).find("E("), std::string::npos) << reset;
  }
}

TEST_F(TransactionBlockTest, FailedDiscardAllEndsTheConnection) {
  EXPECT_EQ(client.run_query("BEGIN; DISCARD ALL"), "C(BEGIN) E(25001) Z(E)");
  client.run_query("ROLLBACK; CREATE TEMPORARY TABLE staging (id int)");
  for (auto& worker : cluster.workers) worker.process.crash_process();
  EXPECT_EQ(client.run_query("DISCARD ALL"), "E(40001) FATAL(08006) Z(I)");
}

TEST_F(TransactionBlockTest, LaterErrorOfAPipelineDoesNotUndoDiscardAll) {
  client.run_query("SET lock_timeout = 5");
  client.send_statement("DISCARD ALL");
  client.send_statement("TABLE missing");
  EXPECT_EQ(client.send_sync(), "C(DISCARD ALL) E(42P01) Z(I)");
  EXPECT_EQ(query_value(client, "SHOW lock_timeout"), "0");
}

}  // namespace
}  // namespace tessera
