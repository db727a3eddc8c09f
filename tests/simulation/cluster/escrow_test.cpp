// Directed schedules for escrow columns.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

using Reply = ScenarioCluster::Reply;
using testing::IsEmpty;

constexpr char kWaits[] = "waits";

// The table stock (id, amount, other, label), with the row 1 and both numbers in escrow.
class Escrow : public testing::Test {
 protected:
  void create_stock(const std::string& amount_definition, const std::string& amount) {
    ASSERT_EQ(cluster_.run_with_retries(fmt::format(
                  "DROP TABLE IF EXISTS stock;"
                  "CREATE TABLE stock (id int PRIMARY KEY, amount {}, other int, label text) WITH "
                  "(speculative_increments);"
                  "INSERT INTO stock VALUES (1, {}, 0, 'a');"
                  "ALTER TABLE stock ALTER amount SET (escrow = true), ALTER other SET (escrow)",
                  amount_definition, amount)),
              "");
  }
  SqlClient& open_session() { return open_client(cluster_); }
  // Returns the reply, or kWaits if there is none after a second.
  std::string poll_reply(const Reply& reply) {
    std::ignore = cluster_.simulator.run_until([&] { return reply->has_value(); }, 1s);
    return reply->value_or(kWaits);
  }
  std::string run_query(SqlClient& client, const std::string& text) {
    last_reply_ = ScenarioCluster::start_query(client, text);
    return poll_reply(last_reply_);
  }
  std::string run_query(const std::string& text) { return run_query(open_session(), text); }
  // Returns a session with an open transaction that has run `text`.
  SqlClient& begin_with(const std::string& text) {
    SqlClient& client = open_session();
    EXPECT_EQ(run_query(client, "BEGIN;" + text), "") << text;
    return client;
  }
  std::string read_amount() { return run_query("SELECT amount FROM stock"); }
  static std::string make_increment(const std::string& amount) {
    return fmt::format("UPDATE stock SET amount = amount + {} WHERE id = 1;", amount);
  }

  ScenarioCluster cluster_;
  Reply last_reply_;
};

TEST_F(Escrow, OnlyIncrementsShareTheLock) {
  const std::vector<std::pair<std::string, bool>> statements_and_waits = {
      {"UPDATE stock SET amount = amount - 1, other = 2 + other", false},
      {"UPDATE stock SET amount = amount + id * length(label) RETURNING label", false},
      {"UPDATE stock SET amount = amount + 1::bigint WHERE label = 'a'", false},
      {"UPDATE stock SET amount = amount + (SELECT 1)", false},
      {"SELECT amount FROM stock", false},
      {"UPDATE stock SET amount = amount - 1 WHERE id = 1 AND amount > other", false},
      {"UPDATE stock SET amount = amount - 1 WHERE id = 1 AND amount % 2 = 0", true},
      {"UPDATE stock SET amount = amount + 1 RETURNING other", true},
      {"UPDATE stock SET amount = amount + 1 WHERE other = 0", true},
      {"UPDATE stock SET amount = amount + other", true},
      {"UPDATE stock SET amount = amount + 1, label = label", true},
      {"UPDATE stock SET amount = amount + 0.5", true},
      {"UPDATE stock SET amount = amount + NULL", true},
      {"UPDATE stock SET amount = 20 - amount", true},
      {"UPDATE stock SET amount = amount * 2", true},
      {"UPDATE stock SET amount = 5", true},
      {"SELECT 1 FROM stock FOR UPDATE", true},
      {"DELETE FROM stock", true},
      {"ALTER TABLE stock ALTER amount RESET (escrow)", true}};
  for (const auto& [statement, is_wait_expected] : statements_and_waits) {
    SCOPED_TRACE(statement);
    create_stock("int CHECK (amount >= 0)", "10");
    SqlClient& holder = begin_with(make_increment("1"));
    EXPECT_EQ(run_query(statement) == kWaits, is_wait_expected);
    const Reply reply = last_reply_;
    run_query(holder, "COMMIT");
    EXPECT_THAT(poll_reply(reply), testing::Not(testing::ContainsRegex("waits|error")));
  }
}

TEST_F(Escrow, ConstraintsUseEveryOutcomeOfThePendingIncrements) {
  struct TestCase {
    const char* definition;
    const char* initial;
    const char* pending;
    const char* increment;
    // The reply while the first increment is pending, or else after it has committed and aborted.
    std::vector<std::string> expected_replies;
  };
  const std::vector<TestCase> test_cases = {
      {"int CHECK (amount >= 0)", "10", "-6", "-4", {""}},
      {"int CHECK (amount >= 0)", "10", "-6", "-5", {"error 23514", ""}},
      {"int CHECK (amount >= 0)", "10", "-6", "-11", {"error 23514"}},
      {"int CHECK (amount >= 0)", "10", "6", "-11", {"", "error 23514"}},
      {"int CHECK (amount BETWEEN 0 AND 20)", "10", "6", "5", {"error 23514", ""}},
      {"int CHECK (amount IS NULL OR NOT 2 * amount - id > 40)", "10", "6", "4", {""}},
      {"int CHECK (-amount > -20.5)", "10", "6", "11", {"error 23514"}},
      {"int CHECK (amount <> 13)", "10", "6", "4", {""}},
      {"int CHECK (amount <> 13)", "10", "1", "2", {"error 23514", ""}},
      {"int CHECK (amount >= other)", "10", "-6", "-5", {"error 23514", ""}},
      {"int CHECK (amount % 2 = 0)", "10", "2", "2", {"", ""}},
      {"int NOT NULL", "10", "1", "NULL", {"error 23502", "error 23502"}},
      {"smallint", "32760", "5", "2", {""}},
      {"smallint", "32760", "5", "3", {"error 22003", ""}},
      {"smallint", "32760", "5", "8", {"error 22003"}},
      {"bigint", "-9223372036854775800", "-5", "-4", {"error 22003", ""}},
      {"numeric(4, 2)", "99", "0.5", "0.49", {""}},
      {"numeric(4, 2)", "99", "0.5", "0.5", {"error 22003", ""}},
      {"numeric(4, 2)", "1", "0.5", "0.005", {"", ""}},
      {"numeric", "1", "0.5", "'NaN'", {"", ""}}};
  for (const auto& [definition, initial, pending, increment, expected_replies] : test_cases) {
    for (const bool commits : {true, false}) {
      SCOPED_TRACE(fmt::format("{}: {} + {} + {}", definition, initial, pending, increment));
      create_stock(definition, initial);
      SqlClient& holder = begin_with(make_increment(pending));
      const bool is_wait_expected = expected_replies.size() == 2;
      EXPECT_EQ(run_query(make_increment(increment)),
                is_wait_expected ? kWaits : expected_replies[0]);
      const Reply reply = last_reply_;
      run_query(holder, commits ? "COMMIT" : "ROLLBACK");
      EXPECT_EQ(poll_reply(reply), commits ? expected_replies.front() : expected_replies.back());
    }
  }
}

TEST_F(Escrow, GuardIsTrueInEveryCommitOrder) {
  // Each guard is true for 10, and stays true after `harmless_amount` but not after one more.
  const std::vector<std::tuple<const char*, const char*, int>> types_guards_and_amounts = {
      {"int", "amount >= 4", -6},
      {"int", "4 < amount", -5},
      {"bigint", "amount <= 15", 5},
      {"int", "amount BETWEEN 0 AND 12", 2},
      {"numeric", "amount >= 3.5", -6},
      {"int", "amount - other >= 3", -7},
      {"int", "amount > 4 OR amount < 1 / (id - 1)", -5}};
  for (const auto& [type, guard, harmless_amount] : types_guards_and_amounts) {
    SCOPED_TRACE(guard);
    create_stock(type, "10");
    SqlClient& holder = begin_with(
        fmt::format("UPDATE stock SET amount = amount + 0 WHERE id = 1 AND ({})", guard));
    EXPECT_EQ(run_query(make_increment(std::to_string(harmless_amount))), "");
    EXPECT_EQ(run_query(make_increment(harmless_amount < 0 ? "-1" : "1")), kWaits);
    const Reply reply = last_reply_;
    run_query(holder, "COMMIT");
    EXPECT_EQ(poll_reply(reply), "");
  }
}

TEST_F(Escrow, GuardedSalesShareTheLockUntilTheLastItem) {
  constexpr char kSale[] =
      "UPDATE stock SET amount = amount - 1 WHERE id = 1 AND amount >= 1 RETURNING label";
  create_stock("int", "20");
  std::vector<SqlClient*> sellers;
  for (int index = 0; index < 20; ++index) {
    sellers.push_back(&begin_with("SAVEPOINT sale"));
    ASSERT_EQ(run_query(*sellers.back(), kSale), "a");
  }
  std::vector<Reply> replies;
  for (int index = 0; index < 2; ++index) {
    EXPECT_EQ(run_query(kSale), kWaits);
    replies.push_back(last_reply_);
  }
  EXPECT_EQ(run_query(*sellers[0], "ROLLBACK TO sale"), "");
  EXPECT_EQ(poll_reply(replies[0]), "a");
  for (SqlClient* seller : sellers) EXPECT_EQ(run_query(*seller, "COMMIT"), "");
  EXPECT_EQ(poll_reply(replies[1]), "");
  EXPECT_EQ(read_amount(), "0");
}

TEST_F(Escrow, RollbackToSavepointEndsAGuard) {
  create_stock("int", "10");
  SqlClient& holder = begin_with(
      make_increment("1") +
      "SAVEPOINT guard; UPDATE stock SET other = other + 1 WHERE id = 1 AND amount > 10");
  EXPECT_EQ(run_query(make_increment("-5")), kWaits);
  const Reply reply = last_reply_;
  EXPECT_EQ(run_query(holder, "ROLLBACK TO guard"), "");
  EXPECT_EQ(poll_reply(reply), "");
}

TEST_F(Escrow, RepeatableReadEvaluatesAGuardUnderTheExclusiveLock) {
  create_stock("int", "10");
  SqlClient& client = open_session();
  EXPECT_EQ(run_query(client, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT amount FROM stock"),
            "10");
  EXPECT_EQ(run_query(make_increment("-9")), "");
  EXPECT_EQ(run_query(client, "UPDATE stock SET amount = amount - 1 WHERE id = 1 AND amount > 0"),
            "error 40001");
}

TEST_F(Escrow, AmbiguousIncrementProceedsWhileOthersAreStillPending) {
  create_stock("int CHECK (amount >= 0)", "10");
  SqlClient& first = begin_with(make_increment("-6"));
  SqlClient& second = begin_with(make_increment("-3"));
  ASSERT_EQ(run_query(make_increment("-4")), kWaits);
  const Reply reply = last_reply_;
  EXPECT_EQ(run_query(make_increment("-1")), kWaits);
  const Reply later_reply = last_reply_;
  run_query(first, "ROLLBACK");
  EXPECT_EQ(poll_reply(reply), "");
  EXPECT_EQ(poll_reply(later_reply), "");
  run_query(second, "COMMIT");
  EXPECT_EQ(read_amount(), "2");
}

TEST_F(Escrow, IncrementsBehindAChangeOfAnotherColumnShareTheLock) {
  create_stock("int", "10");
  SqlClient& writer = begin_with("UPDATE stock SET label = 'bb'");
  std::vector<Reply> replies;
  for (const char* filter : {"id = 1", "label = 'a'", "label >= 'a'"}) {
    EXPECT_EQ(run_query(fmt::format("BEGIN; UPDATE stock SET amount = amount + length(label) "
                                    "WHERE {} RETURNING label",
                                    filter)),
              kWaits);
    replies.push_back(last_reply_);
  }
  EXPECT_EQ(run_query("UPDATE stock SET amount = amount + length(label)"), kWaits);
  const Reply committed_reply = last_reply_;
  run_query(writer, "COMMIT");
  EXPECT_EQ(poll_reply(replies[0]), "bb");
  EXPECT_EQ(poll_reply(replies[1]), "");
  EXPECT_EQ(poll_reply(replies[2]), "bb");
  EXPECT_EQ(poll_reply(committed_reply), "");
  EXPECT_EQ(read_amount(), "12");
}

TEST_F(Escrow, AbortedIncrementLeavesNoTraceInTheScaleOfANumeric) {
  create_stock("numeric", "1");
  SqlClient& holder = begin_with(make_increment("0.001"));
  SqlClient& other = begin_with(make_increment("0.5"));
  run_query(holder, "ROLLBACK");
  EXPECT_EQ(run_query(make_increment("1")), "");
  run_query(other, "COMMIT");
  EXPECT_EQ(read_amount(), "2.5");
}

TEST_F(Escrow, TotalOfOneTransactionCanExceedTheRangeOfBigint) {
  create_stock("bigint", "-9000000000000000000");
  const std::string increment = make_increment("9000000000000000000");
  EXPECT_EQ(run_query(increment + increment), "");
  EXPECT_EQ(read_amount(), "9000000000000000000");
  EXPECT_EQ(run_query("UPDATE stock SET amount = -1; COMMIT;"
                      "UPDATE stock SET amount = amount - '-9223372036854775808'::bigint"),
            "");
  EXPECT_EQ(read_amount(), "9223372036854775807");
}

TEST_F(Escrow, UpgradeSeesOwnAndConcurrentIncrements) {
  create_stock("int", "10");
  SqlClient& client = begin_with(make_increment("1"));
  SqlClient& other = begin_with(make_increment("100"));
  EXPECT_EQ(run_query(client, "SELECT amount FROM stock"), "11");
  EXPECT_EQ(read_amount(), "10");
  ASSERT_EQ(run_query(client, "UPDATE stock SET amount = amount * 2 RETURNING amount"), kWaits);
  const Reply reply = last_reply_;
  run_query(other, "COMMIT");
  EXPECT_EQ(poll_reply(reply), "222");
  run_query(client, make_increment("1") + "COMMIT");
  EXPECT_EQ(read_amount(), "223");
}

TEST_F(Escrow, IncrementEvaluatesTheRowAgainAfterAnExclusiveWrite) {
  const std::vector<std::pair<std::string, std::string>> writes_and_amounts = {
      {"UPDATE stock SET amount = 50", "51"},
      {"UPDATE stock SET label = 'abc'", "13"},
      {"UPDATE stock SET label = ''", "10"},
      {"UPDATE stock SET id = 2", "11"},
      {"DELETE FROM stock", ""}};
  for (const auto& [write, expected_amount] : writes_and_amounts) {
    create_stock("int", "10");
    SqlClient& writer = begin_with(write);
    ASSERT_EQ(run_query("UPDATE stock SET amount = amount + length(label) WHERE label <> ''"),
              kWaits);
    const Reply reply = last_reply_;
    run_query(writer, "COMMIT");
    EXPECT_EQ(poll_reply(reply), "");
    EXPECT_EQ(read_amount(), expected_amount) << write;
  }
}

TEST_F(Escrow, ExclusiveWaiterIsNotOvertaken) {
  create_stock("int", "10");
  SqlClient& holder = begin_with(make_increment("1"));
  ASSERT_EQ(run_query("UPDATE stock SET amount = amount * 2"), kWaits);
  ASSERT_EQ(run_query(make_increment("1")), kWaits);
  const Reply reply = last_reply_;
  run_query(holder, "COMMIT");
  EXPECT_EQ(poll_reply(reply), "");
  EXPECT_EQ(read_amount(), "23");
}

TEST_F(Escrow, StreamOfIncrementsDoesNotKeepAnOutcomeAmbiguous) {
  create_stock("int CHECK (amount >= 0)", "10");
  SqlClient* holder = &begin_with(make_increment("-1"));
  ASSERT_EQ(run_query(make_increment("-10")), kWaits);
  const Reply reply = last_reply_;
  for (int round = 0; round < 100 && poll_reply(reply) == kWaits; ++round) {
    SqlClient* next_holder = &open_session();
    run_query(*next_holder, "BEGIN;" + make_increment("-1"));
    run_query(*std::exchange(holder, next_holder), "ROLLBACK");
  }
  EXPECT_EQ(poll_reply(reply), "");
}

TEST_F(Escrow, UpgradesAndAmbiguousWaitsAreDeadlockEdges) {
  for (const std::string& statement :
       {std::string("UPDATE stock SET label = 'b';"), make_increment("-4")}) {
    create_stock("int CHECK (amount >= 0)", "10");
    SqlClient& older = begin_with(make_increment("-4"));
    SqlClient& younger = begin_with(make_increment("-4"));
    ASSERT_EQ(run_query(older, statement + "COMMIT"), kWaits);
    const Reply reply = last_reply_;
    EXPECT_EQ(run_query(younger, statement), "error 40P01");
    EXPECT_EQ(poll_reply(reply), "");
  }
}

TEST_F(Escrow, RepeatableReadAddsItsIncrementsToItsSnapshot) {
  const std::string begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT amount FROM stock";
  const std::vector<std::tuple<std::string, std::string, std::string>> test_cases = {
      {make_increment("5"), make_increment("-1") + "SELECT amount FROM stock", "9"},
      {make_increment("-5"), make_increment("-6"), "error 23514"},
      {make_increment("5"), make_increment("-11"), "error 40001"},
      {make_increment("5"), make_increment("1") + "SELECT 1 FROM stock FOR UPDATE", "error 40001"},
      {"UPDATE stock SET label = 'b'", make_increment("1"), "error 40001"},
      {"DELETE FROM stock", make_increment("1"), "error 40001"}};
  for (const auto& [concurrent_write, statement, expected_reply] : test_cases) {
    create_stock("int CHECK (amount >= 0)", "10");
    SqlClient& client = open_session();
    ASSERT_EQ(run_query(client, begin), "10");
    ASSERT_EQ(run_query(concurrent_write), "");
    EXPECT_EQ(run_query(client, statement), expected_reply) << concurrent_write << statement;
    run_query(client, "ROLLBACK");
  }
}

TEST_F(Escrow, PreparedIncrementSurvivesARestartOfItsPrimary) {
  const auto& account = cluster_.accounts[0];
  const auto& home_account = cluster_.find_remote_account(account);
  ASSERT_EQ(run_query("ALTER TABLE accounts DROP CONSTRAINT exclusive_balance, "
                      "ALTER balance SET (escrow = true)"),
            "");
  SqlClient& client = begin_with(make_deposit(home_account) + make_deposit(account));
  SimulatedProcess& coordinator = cluster_.coordinators[0].process;
  cluster_.intercept_request<proto::FinishRequest>([&] {
    cluster_.simulator.schedule_event(0ms, [&] {
      coordinator.pause_process();
      account.primary->restart_process();
    });
  });
  ScenarioCluster::start_query(client, "COMMIT");
  cluster_.simulator.run_for(100ms);
  EXPECT_EQ(cluster_.run_with_retries(make_deposit(account)), "");
  EXPECT_EQ(cluster_.run_with_retries(make_balance_query(account)), "2");
  cluster_.heal_cluster();
  EXPECT_EQ(cluster_.run_with_retries("SELECT sum(balance) FROM accounts"), "3");
  EXPECT_THAT(find_leaks(cluster_, cluster_.monitor), IsEmpty());
}

TEST_F(Escrow, ExclusiveFallbackSeesAnIncrementThatWasPreparedDuringItsScan) {
  create_stock("numeric(5, 1)", "10");
  // One of the two home shards differs from the shard of the table.
  for (const auto& home :
       {cluster_.accounts[0], cluster_.find_remote_account(cluster_.accounts[0])}) {
    SqlClient& client = begin_with("SET tessera.parallel_commit = off;" + make_deposit(home) +
                                   make_increment("100"));
    SimulatedProcess& coordinator = cluster_.coordinators[0].process;
    cluster_.intercept_request<proto::CommitRequest>(
        [&] { cluster_.simulator.schedule_event(0ms, [&] { coordinator.pause_process(); }); });
    ScenarioCluster::start_query(client, "COMMIT");
    cluster_.simulator.run_for(100ms);
    EXPECT_EQ(cluster_.run_with_retries(make_increment("0.25")), "");
    cluster_.heal_cluster();
  }
  EXPECT_EQ(read_amount(), "210.6");
}

TEST(EscrowChunks, IncrementInALaterChunkCommitsAboveTheIncrementsBeforeIt) {
  using Account = ScenarioCluster::Account;
  ScenarioCluster cluster({.worker_count = 6});
  const Account& account = cluster.accounts[0];
  // The home shard's clock stays behind, because it has no replica of the account.
  const auto home = std::ranges::find_if(cluster.accounts, [&](const Account& other) {
    return other.primary != account.primary &&
           std::ranges::count(account.followers, other.primary) == 0;
  });
  ASSERT_NE(home, cluster.accounts.end());
  ASSERT_EQ(cluster.run_with_retries("ALTER TABLE accounts DROP CONSTRAINT exclusive_balance, "
                                     "ALTER balance SET (escrow = true)"),
            "");
  cluster.raise_worker_clock(*account.primary, 60s);
  std::string statements = "BEGIN;" + make_deposit(*home);
  for (const Account& other : cluster.accounts) {
    if (other.shard_id != account.shard_id || other.id == account.id) continue;
    statements +=
        fmt::format("UPDATE accounts SET note = repeat('x', 150000) WHERE id = {};", other.id);
  }
  SqlClient& client = open_client(cluster);
  SqlClient& other_client = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(client, statements + make_deposit(account)), "");
  ASSERT_EQ(cluster.run_query(other_client, "BEGIN;" + make_deposit(account)), "");

  Reply other_reply;
  cluster.intercept_request<proto::PrepareRequest>([&] {
    cluster.simulator.schedule_event(
        500us, [&] { other_reply = ScenarioCluster::start_query(other_client, "COMMIT"); });
  });
  EXPECT_EQ(cluster.run_query(client, "COMMIT"), "");
  EXPECT_EQ(cluster.wait_for_reply(other_reply), "");
  // These writes flush the write buffer, whose versions hide stored ones whatever their timestamps.
  ASSERT_EQ(cluster.run_with_retries("UPDATE accounts SET note = note WHERE id <> 0"), "");
  cluster.simulator.run_for(1s);
  EXPECT_EQ(cluster.run_with_retries(make_balance_query(account)), "2");
}

TEST_F(Escrow, AlterTableValidatesItsOptionsAndIsTransactional) {
  create_stock("int", "10");
  const std::vector<std::pair<std::string, std::string>> changes_and_replies = {
      {"ALTER id SET (escrow = true)", "error 42P16"},
      {"ALTER label SET (escrow = true)", "error 42804"},
      {"ALTER missing SET (escrow = true)", "error 42703"},
      {"ALTER amount SET (escrow = maybe)", "error 22023"},
      {"ALTER amount SET (color = true)", "error 22023"},
      {"ALTER amount SET (n_distinct = 1)", "error 0A000"},
      {"ALTER amount RESET (escrow = true)", "error 42601"},
      {"ALTER amount SET (escrow = off), ALTER id SET (escrow = 1)", "error 42P16"},
      {"ALTER amount SET (escrow = off); ROLLBACK", ""}};
  for (const auto& [change, expected_reply] : changes_and_replies) {
    EXPECT_EQ(run_query("ALTER TABLE stock " + change), expected_reply) << change;
  }
  EXPECT_EQ(run_query("ALTER TABLE missing ALTER amount RESET (escrow)"), "error 42P01");
  EXPECT_EQ(run_query("ALTER TABLE IF EXISTS missing ALTER amount RESET (escrow)"), "");

  SqlClient& holder = begin_with(make_increment("1"));
  EXPECT_EQ(run_query(make_increment("1")), "");
  EXPECT_EQ(run_query(holder, "ALTER TABLE stock ALTER amount SET (escrow = 'false');" +
                                  make_increment("1") + "COMMIT; BEGIN;" + make_increment("1")),
            "");
  EXPECT_EQ(run_query(make_increment("1")), kWaits);
  EXPECT_EQ(read_amount(), "13");
}

TEST_F(Escrow, RollbackToSavepointReturnsIncrementsAndTheExclusiveLock) {
  create_stock("int CHECK (amount >= 0)", "10");
  SqlClient& holder = begin_with(make_increment("-2") + "SAVEPOINT s;" + make_increment("-7"));
  EXPECT_EQ(run_query(make_increment("-5")), kWaits);
  const Reply ambiguous = last_reply_;
  EXPECT_EQ(run_query(holder, "ROLLBACK TO s"), "");
  EXPECT_EQ(poll_reply(ambiguous), "");

  EXPECT_EQ(run_query(holder,
                      "INSERT INTO stock VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = "
                      "stock.amount * 100 RETURNING amount"),
            "300");
  EXPECT_EQ(run_query(make_increment("-1")), kWaits);
  const Reply blocked = last_reply_;
  EXPECT_EQ(run_query(holder, "ROLLBACK TO s"), "");
  EXPECT_EQ(poll_reply(blocked), "");
  EXPECT_EQ(run_query(holder, "COMMIT"), "");
  EXPECT_EQ(read_amount(), "2");
}

}  // namespace
}  // namespace tessera
