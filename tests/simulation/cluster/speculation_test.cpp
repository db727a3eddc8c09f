// Directed schedules for speculative increments.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

using Reply = ScenarioCluster::Reply;

constexpr char kWaits[] = "waits";
constexpr char kPreparations[] =
    "PREPARE sell(int, int) AS UPDATE stock SET available = available - $1 "
    "  WHERE id = 1 AND available >= $2 RETURNING price;"
    "PREPARE reprice(int) AS UPDATE stock SET price = price + $1 WHERE id = 1";
constexpr char kCredit[] = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";

// The table stock (id, available, price), with the row (1, 10, 7). EXECUTE is order-dependent,
// so a transaction uses it only as its first statement.
class Speculation : public testing::Test {
 protected:
  explicit Speculation(const ClusterShape& shape = {}) : cluster_(shape) {
    EXPECT_EQ(cluster_.run_with_retries("ALTER TABLE accounts DROP CONSTRAINT exclusive_balance"),
              "");
  }
  void create_stock(const std::string& table_options = "WITH (speculative_increments)") {
    ASSERT_EQ(cluster_.run_with_retries(fmt::format(
                  "DROP TABLE IF EXISTS notes, stock;"
                  "CREATE TABLE stock (id int PRIMARY KEY, available int, price int) {};"
                  "CREATE TABLE notes (id serial PRIMARY KEY, stock_id int REFERENCES stock,"
                  "  created_at timestamptz);"
                  "INSERT INTO stock VALUES (1, 10, 7); INSERT INTO notes VALUES (100)",
                  table_options)),
              "");
  }
  SqlClient& open_session() {
    SqlClient& client = open_client(cluster_);
    EXPECT_EQ(cluster_.run_query(client, kPreparations), "");
    return client;
  }
  std::string poll_reply(const Reply& reply) {
    std::ignore = cluster_.simulator.run_until([&] { return reply->has_value(); }, 100ms);
    return reply->value_or(kWaits);
  }
  std::string run_query(SqlClient& client, const std::string& text) {
    return poll_reply(ScenarioCluster::start_query(client, text));
  }
  Reply start_blocked_query(SqlClient& client, const std::string& text) {
    Reply reply = ScenarioCluster::start_query(client, text);
    EXPECT_EQ(poll_reply(reply), kWaits) << text;
    return reply;
  }
  SqlClient& begin_sale(int quantity = 1, int min_available = 1) {
    SqlClient& client = open_session();
    EXPECT_EQ(
        run_query(client, fmt::format("BEGIN; EXECUTE sell({}, {})", quantity, min_available)),
        "7");
    return client;
  }
  void commit_transaction(SqlClient& client) { EXPECT_EQ(run_query(client, "COMMIT"), ""); }
  std::string read_available() { return cluster_.run_with_retries("SELECT available FROM stock"); }

  ScenarioCluster cluster_;
};

TEST_F(Speculation, OnlyLockedWritesRunWithoutTheExclusiveLock) {
  const std::vector<std::pair<std::string, bool>> statements_and_waits = {
      {kCredit, false},
      {"INSERT INTO notes VALUES (1, 1, now()), (2, NULL, NULL) RETURNING id", false},
      {"UPDATE accounts SET note = 'a' WHERE id = 2 RETURNING balance", false},
      {"DELETE FROM accounts WHERE id = 3", false},
      {"SELECT balance FROM accounts WHERE id = 1", true},
      {"SELECT 1 FROM stock FOR UPDATE", true},
      {"INSERT INTO notes DEFAULT VALUES", true},
      {"INSERT INTO notes VALUES (1, NULL, clock_timestamp())", true},
      {"INSERT INTO notes VALUES (1, NULL, statement_timestamp())", true},
      {"INSERT INTO notes VALUES ((SELECT max(id) + 1 FROM notes))", true},
      {"INSERT INTO notes SELECT max(id) + 1 FROM notes", true},
      {"INSERT INTO notes VALUES (100) ON CONFLICT DO NOTHING", true},
      {"UPDATE accounts SET note = 'a' WHERE id > 60", true},
      {"UPDATE accounts SET note = 'a' WHERE id = 1000", true},
      {"DELETE FROM accounts WHERE id = 1 AND balance < 0", true},
      {"UPDATE stock SET price = 8 WHERE id = 1", true},
      {"SAVEPOINT first", true}};
  for (const auto& [statement, is_wait_expected] : statements_and_waits) {
    SCOPED_TRACE(statement);
    create_stock();
    SqlClient& first = begin_sale();
    SqlClient& second = begin_sale();
    const Reply reply = ScenarioCluster::start_query(second, statement);
    EXPECT_EQ(poll_reply(reply) == kWaits, is_wait_expected);
    commit_transaction(first);
    EXPECT_FALSE(cluster_.wait_for_reply(reply).starts_with("error"));
    commit_transaction(second);
    EXPECT_EQ(read_available(), "8");
  }
}

TEST_F(Speculation, RequiresReadCommittedAndTheTableOption) {
  const auto expect_exclusion = [&](const std::string& prefix) {
    SqlClient& holder = begin_sale();
    SqlClient& waiter = open_session();
    const Reply reply = start_blocked_query(waiter, prefix + "; EXECUTE sell(1, 1)");
    run_query(holder, "ROLLBACK");
    EXPECT_EQ(poll_reply(reply), "7");
    commit_transaction(waiter);
  };
  create_stock(/*table_options=*/"");
  expect_exclusion("BEGIN");
  create_stock("WITH (speculative_increments = off)");
  expect_exclusion("BEGIN");
  create_stock("WITH (speculative_increments = on)");
  expect_exclusion("BEGIN ISOLATION LEVEL REPEATABLE READ");
  expect_exclusion("BEGIN; SAVEPOINT first");
  SqlClient& first = begin_sale();
  commit_transaction(begin_sale());
  commit_transaction(first);
}

TEST_F(Speculation, LockProbeNeverReportsTheLocksOfAWindow) {
  for (const char* row : {"accounts WHERE id = 1", "stock"}) {
    for (const char* wait_policy : {"SKIP LOCKED", "NOWAIT"}) {
      const std::string probe = fmt::format("SELECT id FROM {} FOR UPDATE {}", row, wait_policy);
      SCOPED_TRACE(probe);
      create_stock();
      SqlClient& seller = begin_sale();
      EXPECT_EQ(run_query(seller, kCredit), "");
      EXPECT_EQ(cluster_.run_query(open_session(), probe), "error 40001");
      const Reply reply = start_blocked_query(open_session(), probe);
      commit_transaction(seller);
      EXPECT_EQ(poll_reply(reply), "1");
    }
  }
}

TEST_F(Speculation, LockProbeReportsARevalidatedIncrement) {
  create_stock();
  SqlClient& seller = begin_sale();
  EXPECT_EQ(run_query(seller, "SELECT available FROM stock"), "9");
  EXPECT_EQ(run_query(open_session(), "SELECT id FROM stock FOR UPDATE NOWAIT"), "error 55P03");
}

// A seller that has voted on the shard of `job_`, and cannot reach the shard of `event_`.
class SpeculationInDoubt : public Speculation {
 protected:
  using Account = ScenarioCluster::Account;

  SpeculationInDoubt() : Speculation({.worker_count = 4, .replica_count = 1}) {}
  void start_commit(const std::string& job_statement) {
    create_stock();
    SqlClient& seller = begin_sale();
    ASSERT_EQ(run_query(seller, job_statement + make_deposit(event_)), "");
    event_.primary->pause_process();
    start_blocked_query(seller, "COMMIT");
  }
  // The plain read of another table shows that the probe's shard is available.
  std::string probe_job(const char* wait_policy) {
    EXPECT_EQ(cluster_.run_with_retries(fmt::format("SELECT 1 FROM unused WHERE id = {}", job_.id)),
              "");
    return cluster_.run_query(
        open_client(cluster_, 1),
        fmt::format("SELECT id FROM accounts WHERE id = {} FOR UPDATE {}", job_.id, wait_policy));
  }
  void SetUp() override {
    ASSERT_EQ(
        cluster_.run_with_retries(
            "CREATE TABLE attempts (id int PRIMARY KEY); CREATE TABLE unused (id int PRIMARY KEY);"
            "SELECT create_distributed_table('attempts', 'id'); SELECT "
            "create_distributed_table('unused', 'id');"
            "ALTER TABLE attempts ADD FOREIGN KEY (id) REFERENCES accounts"),
        "");
  }
  [[nodiscard]] const Account& find_account(ShardId shard_id) const {
    return *std::ranges::find(cluster_.accounts, shard_id, &Account::shard_id);
  }

  // These shards and that of `stock` have different primaries.
  const Account& job_ = find_account(1);
  const Account& event_ = find_account(2);
};

TEST_F(SpeculationInDoubt, NowaitDoesNotReportAWrittenRow) {
  start_commit(make_deposit(job_));
  EXPECT_EQ(probe_job("NOWAIT"), "error 40001");
}

TEST_F(SpeculationInDoubt, ProbesDoNotReportARestoredLock) {
  start_commit(fmt::format("INSERT INTO attempts VALUES ({});", job_.id));
  job_.primary->restart_process();
  EXPECT_EQ(probe_job("SKIP LOCKED"), "error 40001");
  EXPECT_EQ(probe_job("NOWAIT"), "error 40001");
}

TEST_F(Speculation, LockProbeReportsTheOrdinaryHolderThatFollowsAWindow) {
  for (const auto& [wait_policy, expected] :
       {std::pair("SKIP LOCKED", ""), {"NOWAIT", "error 55P03"}}) {
    create_stock();
    SqlClient& seller = begin_sale();
    SqlClient& holder = open_session();
    const Reply lock_reply = start_blocked_query(holder, "BEGIN; SELECT id FROM stock FOR UPDATE");
    const Reply probe_reply = start_blocked_query(
        open_session(), fmt::format("SELECT id FROM stock FOR UPDATE {}", wait_policy));
    commit_transaction(seller);
    EXPECT_EQ(poll_reply(lock_reply), "1");
    EXPECT_EQ(poll_reply(probe_reply), expected);
    commit_transaction(holder);
  }
}

TEST_F(Speculation, LaterIncrementCannotFalsifyAPendingGuard) {
  create_stock();
  SqlClient& guarded = begin_sale(1, /*min_available=*/8);
  const Reply reply = start_blocked_query(open_session(), "EXECUTE sell(3, 3)");
  commit_transaction(guarded);
  EXPECT_EQ(poll_reply(reply), "7");
}

TEST_F(Speculation, ReturnedColumnExcludesItsIncrements) {
  create_stock();
  SqlClient& seller = begin_sale();
  SqlClient& pricer = open_session();
  const Reply price_reply = start_blocked_query(pricer, "EXECUTE reprice(1)");
  commit_transaction(seller);
  EXPECT_EQ(poll_reply(price_reply), "");

  EXPECT_EQ(run_query(pricer, "BEGIN; EXECUTE reprice(1)"), "");
  const Reply sale_reply = start_blocked_query(seller, "EXECUTE sell(1, 1)");
  commit_transaction(pricer);
  EXPECT_EQ(poll_reply(sale_reply), "9");
}

TEST_F(Speculation, TransactionsThatShareTwoRowsTakeTheLocksInTurn) {
  create_stock();
  SqlClient& first = begin_sale();
  SqlClient& second = begin_sale();
  EXPECT_EQ(run_query(first, kCredit), "");
  EXPECT_EQ(run_query(second, kCredit), "");
  const Reply first_reply = start_blocked_query(first, "SELECT available FROM stock FOR UPDATE");
  const Reply second_reply = start_blocked_query(second, "SELECT available FROM stock");
  EXPECT_EQ(poll_reply(first_reply), "9");
  commit_transaction(first);
  EXPECT_EQ(poll_reply(second_reply), "8");
  commit_transaction(second);
}

TEST_F(Speculation, IncrementsAfterForeignKeyChecksDoNotStarveTheQueue) {
  create_stock();
  SqlClient& first = open_session();
  EXPECT_EQ(run_query(first, "BEGIN; INSERT INTO notes VALUES (1, 1); EXECUTE sell(1, 1)"), "7");
  commit_transaction(begin_sale());
  start_blocked_query(open_session(), "UPDATE stock SET price = 8");
  for (int id = 2; id <= 10; ++id) {
    const std::string text =
        fmt::format("BEGIN; INSERT INTO notes VALUES ({}, 1); EXECUTE sell(0, 0)", id);
    EXPECT_EQ(run_query(open_session(), text), id < 10 ? "7" : kWaits);
  }
}

TEST_F(Speculation, QueuedTransactionKeepsItsReservation) {
  create_stock();
  SqlClient& first = begin_sale(2, 2);
  SqlClient& second = begin_sale(2, 2);
  const Reply late_reply = start_blocked_query(open_session(), "EXECUTE sell(7, 7)");
  const Reply reply = start_blocked_query(second, "SELECT available FROM stock");
  commit_transaction(first);
  EXPECT_EQ(poll_reply(reply), "6");
  commit_transaction(second);
  EXPECT_EQ(poll_reply(late_reply), "");
  EXPECT_EQ(read_available(), "6");
}

TEST_F(Speculation, ExclusiveWriterForcesRevalidation) {
  const std::vector<std::pair<std::string, std::string>> writes_and_replies = {
      {"UPDATE stock SET available = 100", "99"},
      {"UPDATE stock SET available = 0", "error 40001"},
      {"UPDATE stock SET price = 8", "error 40001"},
      {"DELETE FROM stock", "error 40001"}};
  for (const auto& [write, expected_reply] : writes_and_replies) {
    SCOPED_TRACE(write);
    create_stock();
    SqlClient& reader = begin_sale();
    SqlClient& writer = begin_sale();
    const Reply write_reply = start_blocked_query(writer, write);
    const Reply reply = start_blocked_query(reader, "SELECT available FROM stock");
    EXPECT_EQ(poll_reply(write_reply), "");
    commit_transaction(writer);
    EXPECT_EQ(poll_reply(reply), expected_reply);
    run_query(reader, "ROLLBACK");
  }
}

TEST_F(Speculation, SessionLocksExclusivelyUntilATransactionHasNotNeededIt) {
  create_stock();
  SqlClient& reader = begin_sale();
  EXPECT_EQ(run_query(reader, "SELECT available FROM stock"), "9");
  commit_transaction(reader);
  SqlClient& first_other = begin_sale();
  commit_transaction(begin_sale());
  const Reply reply = start_blocked_query(reader, "BEGIN; EXECUTE sell(1, 1)");
  commit_transaction(first_other);
  EXPECT_EQ(poll_reply(reply), "7");
  commit_transaction(reader);
  begin_sale();
  EXPECT_EQ(run_query(reader, "BEGIN; EXECUTE sell(1, 1)"), "7");
}

TEST_F(Speculation, WritesThatBlockARevalidationRevalidateToo) {
  constexpr char kLock[] = "UPDATE accounts SET note = 'a' WHERE id = 2";
  constexpr char kInsert[] = "INSERT INTO accounts VALUES (1002, 0, '')";
  constexpr char kDelete[] = "DELETE FROM accounts WHERE id > 1000";
  struct Schedule {
    std::string lock, first_write, second_write, cleanup;
  };
  // The INSERT of several shards has an undo mark, and has written its other rows when it waits.
  for (const Schedule& schedule : std::vector<Schedule>{
           {kLock, kLock, "UPDATE accounts SET balance = balance + 1 WHERE id = 2", ""},
           {kInsert, "INSERT INTO accounts VALUES (1001, 0, ''), (1002, 0, ''), (1003, 0, '')",
            kCredit, kDelete}}) {
    SCOPED_TRACE(schedule.lock);
    create_stock();
    SqlClient& reader = begin_sale();
    EXPECT_EQ(run_query(reader, schedule.lock), "");
    const Reply first_reply = start_blocked_query(begin_sale(), schedule.first_write + "; COMMIT");
    const Reply second_reply =
        ScenarioCluster::start_query(begin_sale(), schedule.second_write + "; COMMIT");
    EXPECT_EQ(poll_reply(second_reply) == kWaits, schedule.cleanup.empty());
    EXPECT_EQ(run_query(reader, "SELECT available FROM stock"),
              schedule.cleanup.empty() ? "9" : "8");
    EXPECT_EQ(poll_reply(first_reply), kWaits);
    EXPECT_EQ(run_query(reader, schedule.cleanup + "; COMMIT"), "");
    EXPECT_EQ(poll_reply(first_reply), "");
    EXPECT_EQ(poll_reply(second_reply), "");
    EXPECT_EQ(read_available(), "7");
  }
  EXPECT_EQ(cluster_.run_with_retries("SELECT sum(balance) FROM accounts"), "2");
  EXPECT_EQ(cluster_.run_with_retries("SELECT count(*) FROM accounts WHERE id > 1000"), "3");
}

// The first holder of the exclusive lock needs a row that the next one has locked in its window.
TEST_F(Speculation, RevalidationIsTheOnlyVictimOfItsDeadlocks) {
  constexpr char kWrite[] = "UPDATE accounts SET note = 'a' WHERE id = 2";
  create_stock();
  SqlClient& reader = begin_sale();
  SqlClient& writer = begin_sale();
  EXPECT_EQ(run_query(reader, kWrite), "");
  const Reply write_reply =
      start_blocked_query(writer, fmt::format("SELECT available FROM stock; {}; COMMIT", kWrite));
  EXPECT_EQ(run_query(reader, "SELECT available FROM stock"), "error 40P01");
  EXPECT_EQ(poll_reply(write_reply), "9");
  EXPECT_EQ(read_available(), "9");
}

TEST_F(Speculation, TimeoutInTheQueueAbortsOnlyThatTransaction) {
  create_stock();
  SqlClient& first = begin_sale();
  SqlClient& second = open_session();
  EXPECT_EQ(run_query(second, "SET lock_timeout = 10; BEGIN; EXECUTE sell(1, 1)"), "7");
  EXPECT_EQ(run_query(second, "SELECT 1 FROM stock"), "error 55P03");
  commit_transaction(first);
  EXPECT_EQ(read_available(), "9");
}

}  // namespace
}  // namespace tessera
