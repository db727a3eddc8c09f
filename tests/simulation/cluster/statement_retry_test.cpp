// Statements that are undone and run again, and commits that nothing may follow.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

constexpr int kRowCount = 6;
constexpr const char* kUpsert =
    "INSERT INTO accounts SELECT id, 1 FROM generate_series(0, 5) AS id "
    "ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1";
constexpr const char* kBalanceSum = "SELECT sum(balance) FROM accounts";

// The statement has updated some or all accounts when it finds its second table altered.
TEST(StatementRetry, WriteThatOneShardRejectsAsStaleAppliesOnce) {
  for (Duration delay = 0ms; delay < 30ms; delay += 1ms) {
    SCOPED_TRACE(fmt::format("delay={} ns", delay.count()));
    ScenarioCluster cluster;
    SqlClient& writer = open_client(cluster, 0);
    SqlClient& admin = open_client(cluster, 1);
    ASSERT_EQ(cluster.run_query(admin, "CREATE TABLE audit (id int)"), "");
    ASSERT_EQ(cluster.run_query(admin, "BEGIN; ALTER TABLE audit ADD note text"), "");
    const auto write = ScenarioCluster::start_query(
        writer,
        "WITH changed AS (UPDATE accounts SET balance = balance + 1 RETURNING id) "
        "INSERT INTO audit SELECT id FROM changed");
    cluster.simulator.run_for(delay);
    ASSERT_EQ(cluster.run_query(admin, "COMMIT"), "");
    EXPECT_EQ(cluster.wait_for_reply(write), "");
    EXPECT_EQ(cluster.run_query(admin, kBalanceSum), "64");
    EXPECT_EQ(cluster.run_query(admin, "SELECT count(*) FROM audit"), "64");
  }
}

// Eight sessions each run one of `queries`, which add 1 to the same kRowCount accounts.
void expect_no_deadlock(const std::vector<std::string>& queries) {
  constexpr size_t kSessionCount = 8;
  constexpr size_t kRoundCount = 20;
  ScenarioCluster cluster({.shard_count = 16, .loop_count = 2});
  std::vector<SqlClient*> clients(kSessionCount);
  for (size_t index = 0; index < kSessionCount; ++index)
    clients[index] = &open_client(cluster, index / 2 % 2);
  for (size_t round = 0; round < kRoundCount; ++round) {
    std::vector<ScenarioCluster::Reply> replies(kSessionCount);
    for (size_t index = 0; index < kSessionCount; ++index) {
      replies[index] =
          ScenarioCluster::start_query(*clients[index], queries[(index + round) % queries.size()]);
    }
    for (const auto& reply : replies) {
      ASSERT_THAT(cluster.wait_for_reply(reply), testing::AnyOf("", "done"));
    }
  }
  EXPECT_EQ(cluster.run_with_retries(kBalanceSum),
            std::to_string(kRowCount * kSessionCount * kRoundCount));
}

TEST(StatementRetry, UpsertsInTheSameOrderDoNotDeadlock) {
  expect_no_deadlock({kUpsert, fmt::format("BEGIN; {} RETURNING 'done'; COMMIT", kUpsert)});
}

TEST(StatementRetry, EqualUpdatesWithReturningDoNotDeadlock) {
  expect_no_deadlock({"UPDATE accounts SET balance = balance + 1 WHERE id < 6 RETURNING 'done'"});
}

TEST(StatementRetry, UpsertDoesNotDeadlockWithSingleRowUpdatesInItsOrder) {
  std::string updates;
  for (int id = 0; id < kRowCount; ++id) updates += make_deposit({.id = id}) + ";";
  expect_no_deadlock({kUpsert, updates});
}

TEST(StatementRetry, CycleThroughEarlierStatementsIsReported) {
  ScenarioCluster cluster;
  SqlClient& older = open_client(cluster, 0);
  SqlClient& younger = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(older, "BEGIN; " + make_deposit(cluster.accounts[1])), "");
  ASSERT_EQ(cluster.run_query(younger, "BEGIN; " + make_deposit(cluster.accounts[4])), "");
  const auto older_write = ScenarioCluster::start_query(older, fmt::format("{}; COMMIT", kUpsert));
  const auto younger_write = ScenarioCluster::start_query(younger, kUpsert);
  cluster.simulator.run_for(1s);
  ASSERT_EQ(*younger_write, "error 40P01");
  EXPECT_EQ(*older_write, "");
  EXPECT_EQ(cluster.run_with_retries(kBalanceSum), std::to_string(kRowCount + 1));
}

TEST(FinalCommit, LastStatementDoesNotCommitBeforeDeferredChecks) {
  ScenarioCluster cluster;
  SqlClient& client = open_client(cluster);
  ASSERT_EQ(cluster.run_query(client,
                              "CREATE TABLE seats (seat int UNIQUE INITIALLY DEFERRED, note text)"),
            "");
  EXPECT_EQ(
      cluster.run_query(client, "INSERT INTO seats VALUES (7), (7); UPDATE seats SET note = ''"),
      "error 23505");
  EXPECT_EQ(cluster.run_query(client, "SELECT count(*) FROM seats"), "0");
}

TEST(FinalCommit, LookupOfAnotherCoordinatorsFutureIdIsRejected) {
  ScenarioCluster cluster;
  const TransactionId id =
      std::stoull(cluster.run_query(open_client(cluster, 0), "SELECT txid_current()"));
  SqlClient& observer = open_client(cluster, 1);
  EXPECT_EQ(cluster.run_query(observer, fmt::format("SELECT txid_status({})", id)), "committed");
  EXPECT_EQ(cluster.run_query(observer, fmt::format("SELECT txid_status({})", id + kMaxShardCount)),
            "error 22023");
}

}  // namespace
}  // namespace tessera
