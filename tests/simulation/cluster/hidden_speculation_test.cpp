// Non-interactive transactions speculate on a table without the option.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "simulation/cluster/exclusive_increment_count.h"
#include "simulation/cluster/faulted_workload.h"
#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

class HiddenSpeculation : public testing::Test {
 protected:
  using Reply = ScenarioCluster::Reply;

  static constexpr char kSale[] = "UPDATE stock SET sold = sold + 1 WHERE id = 1;";
  static constexpr Duration kShortDuration = 60ms;

  // The routines run `step` after the sale if their argument is true.
  void create_routines(std::string_view step) {
    const std::string body = fmt::format(
        "LANGUAGE plpgsql AS $$ DECLARE moment timestamptz; BEGIN {} IF has_step THEN {}; END IF; "
        "END $$;",
        kSale, step);
    ASSERT_EQ(
        cluster_.run_with_retries(
            "DROP TABLE IF EXISTS stock, bookings;"
            "CREATE TABLE stock (id int PRIMARY KEY, sold int); INSERT INTO stock VALUES (1, 0);"
            "CREATE TABLE bookings (id serial PRIMARY KEY);"
            "CREATE OR REPLACE PROCEDURE sell(has_step bool) " +
            body + "CREATE OR REPLACE FUNCTION sell_item(has_step bool) RETURNS void " + body),
        "");
  }
  Reply start_and_settle(SqlClient& client, const std::string& text) {
    Reply reply = ScenarioCluster::start_query(client, text);
    cluster_.simulator.run_for(kShortDuration);
    return reply;
  }
  std::string count_sales() { return cluster_.run_with_retries("SELECT sold FROM stock"); }
  // Returns the reply to `text`, which waits for the blocker after its sale.
  Reply start_blocked_sale(const std::string& text) {
    EXPECT_EQ(cluster_.run_query(blocker_, "BEGIN; UPDATE accounts SET note = 'a' WHERE id = 1"),
              "");
    Reply reply = start_and_settle(client_, text);
    EXPECT_EQ(*reply, std::nullopt);
    return reply;
  }

  const std::string blocked_step_ = "UPDATE accounts SET note = 'b' WHERE id = 1";
  ScenarioCluster cluster_;
  SqlClient& client_ = open_client(cluster_);
  SqlClient& blocker_ = open_client(cluster_);
  SqlClient& other_ = open_client(cluster_);
};

TEST_F(HiddenSpeculation, EachFormSharesTheLock) {
  const std::vector<std::pair<std::string, std::string>> sales_and_blocked_sales = {
      {"CALL sell(false)", "CALL sell(true)"},
      {"SELECT sell_item(false)", "SELECT sell_item(true)"},
      {fmt::format("BEGIN; {} COMMIT", kSale),
       fmt::format("BEGIN; {} {}; COMMIT", kSale, blocked_step_)}};
  for (const auto& [sale, blocked_sale] : sales_and_blocked_sales) {
    SCOPED_TRACE(sale);
    create_routines(blocked_step_);
    const Reply reply = start_blocked_sale(blocked_sale);
    EXPECT_EQ(*start_and_settle(other_, sale), "");
    cluster_.run_query(blocker_, "ROLLBACK");
    EXPECT_EQ(cluster_.wait_for_reply(reply), "");
    EXPECT_EQ(count_sales(), "2");
    EXPECT_EQ(client_.get_rerun_count(), 0);
  }
}

TEST_F(HiddenSpeculation, FirstCallOnACoordinatorSharesTheLock) {
  create_routines(blocked_step_);
  const Reply reply = start_blocked_sale("CALL sell(true)");
  EXPECT_EQ(*start_and_settle(open_client(cluster_, 1), "CALL sell(false)"), "");
  cluster_.run_query(blocker_, "ROLLBACK");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(count_sales(), "2");
}

TEST_F(HiddenSpeculation, WrongFirstGuessCausesOneRerun) {
  create_routines("PERFORM count(*) FROM bookings");
  SqlClient& client = open_client(cluster_, 1);
  for (int index = 0; index < 3; ++index)
    EXPECT_EQ(cluster_.run_query(client, "CALL sell(true)"), "");
  EXPECT_EQ(client.get_rerun_count(), 1);
  EXPECT_EQ(count_sales(), "3");
}

TEST_F(HiddenSpeculation, StepThatCanObserveTheOrderCausesOneRerun) {
  for (const char* step :
       {"PERFORM count(*) FROM bookings", "INSERT INTO bookings DEFAULT VALUES",
        "moment := clock_timestamp()", "RAISE NOTICE 'sold'", "DELETE FROM bookings WHERE id = 1",
        "BEGIN RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END", "SET work_mem = '8MB'"}) {
    SCOPED_TRACE(step);
    create_routines(step);
    SqlClient& client = open_client(cluster_);
    EXPECT_EQ(cluster_.run_query(client, "CALL sell(true)"), "");
    EXPECT_EQ(client.get_rerun_count(), 1);
    EXPECT_EQ(count_sales(), "1");
  }
}

TEST_F(HiddenSpeculation, CompiledClockReadingCausesOneRerun) {
  for (const char* step :
       {"moment := clock_timestamp()", "IF clock_timestamp() > moment THEN NULL; END IF",
        "moment := greatest(moment, clock_timestamp())"}) {
    SCOPED_TRACE(step);
    create_routines(step);
    SqlClient& client = open_client(cluster_);
    ASSERT_EQ(cluster_.run_query(client, "CALL sell(true)"), "");
    ASSERT_EQ(cluster_.run_query(client, "CALL sell(false)"), "");
    const auto rerun_count = client.get_rerun_count();
    EXPECT_EQ(cluster_.run_query(client, "CALL sell(true)"), "");
    EXPECT_EQ(client.get_rerun_count(), rerun_count + 1);
    EXPECT_EQ(count_sales(), "3");
  }
}

TEST_F(HiddenSpeculation, OpenBlockHasTheExclusiveLock) {
  create_routines("NULL");
  EXPECT_EQ(cluster_.run_query(client_, "BEGIN; CALL sell(false)"), "");
  EXPECT_EQ(client_.get_rerun_count(), 1);
  const Reply reply = start_and_settle(other_, "CALL sell(false)");
  EXPECT_EQ(*reply, std::nullopt);
  EXPECT_EQ(cluster_.run_query(client_, "COMMIT"), "");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(count_sales(), "2");
}

TEST_F(HiddenSpeculation, LockProbeGetsItsAnswerAfterARerun) {
  create_routines(blocked_step_);
  const Reply reply = start_blocked_sale("CALL sell(true)");
  EXPECT_THAT(cluster_.run_query(other_, "SELECT id FROM stock FOR UPDATE NOWAIT"),
              testing::AnyOf("1", "error 55P03"));
  cluster_.run_query(blocker_, "ROLLBACK");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(count_sales(), "1");
}

TEST_F(HiddenSpeculation, SlowTransactionKeepsItsClaim) {
  create_routines(blocked_step_);
  const Reply reply = start_blocked_sale("CALL sell(true)");
  cluster_.simulator.run_for(10s);
  EXPECT_EQ(*start_and_settle(other_, "CALL sell(false)"), "");
  cluster_.run_query(blocker_, "ROLLBACK");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(client_.get_rerun_count(), 0);
}

TEST_F(HiddenSpeculation, TransactionYieldsToThreeLockProbes) {
  create_routines(blocked_step_);
  const Reply reply = start_blocked_sale("CALL sell(true)");
  constexpr char kProbe[] = "SELECT id FROM stock FOR UPDATE NOWAIT";
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(cluster_.run_query(other_, kProbe), "1");
    EXPECT_EQ(*start_and_settle(other_, "CALL sell(false)"), "");
  }
  EXPECT_EQ(cluster_.run_query(other_, kProbe), "1");
  cluster_.simulator.run_for(kShortDuration);
  EXPECT_EQ(*start_and_settle(other_, kProbe), "error 55P03");
  cluster_.run_query(blocker_, "ROLLBACK");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(client_.get_rerun_count(), 4);
  EXPECT_EQ(count_sales(), "4");
}

TEST_F(HiddenSpeculation, LockProbesDoNotConvertTheHoldersOfAStalledRow) {
  create_routines(blocked_step_);
  std::vector<Reply> replies{start_blocked_sale("CALL sell(true)")};
  while (replies.size() < 40)
    replies.push_back(start_and_settle(open_client(cluster_), "CALL sell(true)"));
  for (int index = 0; index < 5; ++index) {
    EXPECT_EQ(cluster_.run_query(other_, "SELECT id FROM stock FOR UPDATE NOWAIT"), "error 40001");
    EXPECT_EQ(*start_and_settle(other_, "CALL sell(false)"), "");
  }
  cluster_.run_query(blocker_, "ROLLBACK");
  for (const Reply& reply : replies) EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(count_sales(), "45");
}

TEST_F(HiddenSpeculation, LockProbeDoesNotRepeatATransactionWhoseCommitIsInFlight) {
  create_routines("NULL");
  cluster_.intercept_request<proto::CommitRequest>([this] {
    for (auto& worker : cluster_.workers)
      cluster_.simulator.block_link(cluster_.coordinators[0].process, worker.process);
  });
  const Reply reply = start_and_settle(client_, "CALL sell(false)");
  const Reply probe_reply =
      start_and_settle(open_client(cluster_, 1), "SELECT id FROM stock FOR UPDATE NOWAIT");
  cluster_.simulator.run_for(200ms);
  EXPECT_EQ(*probe_reply, std::nullopt);
  cluster_.heal_cluster();
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(client_.get_rerun_count(), 0);
  EXPECT_EQ(count_sales(), "1");
}

TEST_F(HiddenSpeculation, DeadlockVictimRunsAgainWithItsClaim) {
  create_routines("UPDATE accounts SET note = 'b' WHERE id = 2; " + blocked_step_);
  const Reply reply = start_blocked_sale("CALL sell(true)");
  EXPECT_EQ(cluster_.run_query(blocker_, "UPDATE accounts SET note = 'a' WHERE id = 2"), "");
  cluster_.simulator.run_for(kShortDuration);
  EXPECT_EQ(client_.get_rerun_count(), 1);
  EXPECT_EQ(*start_and_settle(other_, "CALL sell(false)"), "");
  cluster_.run_query(blocker_, "COMMIT");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(count_sales(), "2");
}

TEST_F(HiddenSpeculation, DeadlockThatOutlastsEveryRerunIsReported) {
  create_routines(blocked_step_);
  ASSERT_EQ(cluster_.run_query(client_, "SELECT count(pg_advisory_lock(1))"), "1");
  const Reply reply = start_blocked_sale("CALL sell(true)");
  const Reply lock_reply = start_and_settle(blocker_, "SELECT pg_advisory_lock(1)");
  cluster_.simulator.run_for(10s);
  EXPECT_THAT((std::array{*reply, *lock_reply}), testing::Contains("error 40P01"));
}

TEST_F(HiddenSpeculation, ErrorAfterAnUnmatchedWriteCausesNoRerun) {
  create_routines(
      "UPDATE stock SET sold = sold + 1 WHERE id = 2; IF NOT FOUND THEN RAISE 'sold out'; END IF");
  const ExclusiveIncrementCount exclusive_increments;
  for (int index = 0; index < 2; ++index)
    EXPECT_EQ(cluster_.run_query(client_, "CALL sell(true)"), "error P0001");
  EXPECT_EQ(client_.get_rerun_count(), 0);
  EXPECT_EQ(exclusive_increments.get_count(), 0);
}

TEST_F(HiddenSpeculation, WriteOfTheIncrementedRowFindsIt) {
  create_routines(
      "UPDATE stock SET sold = sold * 10 WHERE id = 1; IF NOT FOUND THEN RAISE 'no row'; END IF");
  EXPECT_EQ(cluster_.run_query(client_, "CALL sell(true)"), "");
  EXPECT_EQ(count_sales(), "10");
}

TEST_F(HiddenSpeculation, TwoClaimsOnAMutexBothRunAgainExclusively) {
  for (const char* number : {"(SELECT sold FROM stock)", "nextval('bookings_id_seq')"}) {
    SCOPED_TRACE(number);
    create_routines(fmt::format("{}; INSERT INTO bookings VALUES ({})", blocked_step_, number));
    const int rerun_count = client_.get_rerun_count() + other_.get_rerun_count();
    const Reply first_reply = start_blocked_sale("CALL sell(true)");
    const Reply second_reply = start_and_settle(other_, "CALL sell(true)");
    cluster_.run_query(blocker_, "ROLLBACK");
    EXPECT_EQ(cluster_.wait_for_reply(first_reply), "");
    EXPECT_EQ(cluster_.wait_for_reply(second_reply), "");
    EXPECT_EQ(client_.get_rerun_count() + other_.get_rerun_count(), rerun_count + 2);
    EXPECT_EQ(cluster_.run_with_retries("SELECT sum(id) FROM bookings"), "3");
  }
}

TEST_F(HiddenSpeculation, TimeoutCausesNoRerun) {
  create_routines(blocked_step_);
  for (const auto& [setting, expected_reply] :
       {std::pair("statement_timeout", "error 57014"), {"lock_timeout", "error 55P03"}}) {
    ASSERT_EQ(cluster_.run_query(client_, fmt::format("RESET ALL; SET {} = '800ms'", setting)), "");
    const Reply reply = start_blocked_sale("CALL sell(true)");
    cluster_.simulator.run_for(850ms);
    EXPECT_EQ(*reply, expected_reply);
    EXPECT_EQ(client_.get_rerun_count(), 0);
    cluster_.run_query(blocker_, "ROLLBACK");
  }
}

TEST_F(HiddenSpeculation, AbortedRunDoesNotCountTowardStatementTimeout) {
  create_routines("PERFORM count(*) FROM bookings");
  ASSERT_EQ(cluster_.run_query(client_, "SET statement_timeout = '300ms'"), "");
  EXPECT_EQ(
      cluster_.run_query(client_, "DO $$ BEGIN PERFORM pg_sleep(0.2); CALL sell(true); END $$"),
      "");
  EXPECT_EQ(client_.get_rerun_count(), 1);
}

TEST_F(HiddenSpeculation, CancellationBetweenTwoRunsEndsTheCall) {
  create_routines("PERFORM count(*) FROM bookings");
  const Reply reply = ScenarioCluster::start_query(client_, "CALL sell(true)");
  ASSERT_TRUE(cluster_.simulator.run_until([this] { return client_.get_rerun_count() == 1; }));
  client_.cancel_statement();
  EXPECT_EQ(cluster_.wait_for_reply(reply), "error 57014");
  EXPECT_EQ(count_sales(), "0");
}

TEST_F(HiddenSpeculation, CancelDirectlyAfterALockProbeEndsTheCall) {
  create_routines(blocked_step_);
  const Reply reply = start_blocked_sale("CALL sell(true)");
  start_and_settle(open_client(cluster_, 1), "SELECT id FROM stock FOR UPDATE NOWAIT");
  // After the pause, this timer and the probe's notice meet in one iteration of the event loop.
  EventLoop& loop = client_.get_loop();
  loop.start_timer(loop.get_time() + 500ms, [this] { client_.cancel_statement(); });
  cluster_.coordinators[0].process.pause_process();
  cluster_.simulator.run_for(600ms);
  cluster_.coordinators[0].process.resume_process();
  cluster_.simulator.run_for(1s);
  EXPECT_EQ(*reply, "error 57014");
}

TEST_F(HiddenSpeculation, CommittedPartOfARoutineDoesNotRunAgain) {
  create_routines(fmt::format("COMMIT; {} PERFORM count(*) FROM bookings", kSale));
  EXPECT_EQ(cluster_.run_query(client_, "CALL sell(true)"), "");
  EXPECT_EQ(count_sales(), "2");
}

TEST_F(HiddenSpeculation, UnknownOutcomeCausesNoRerun) {
  create_routines("NULL");
  cluster_.intercept_request<proto::CommitRequest>([this] {
    for (auto& worker : cluster_.workers)
      cluster_.simulator.block_link(worker.process, cluster_.coordinators[0].process);
  });
  EXPECT_EQ(cluster_.run_query(client_, "CALL sell(false)"), "error 08007");
  EXPECT_EQ(client_.get_rerun_count(), 0);
  cluster_.heal_cluster();
  EXPECT_EQ(count_sales(), "1");
}

// Calls and interactive transactions sell one item, which often sells out. Some use its row as the
// mutex for numbering their sale.
class TicketWorkload final : public FaultedWorkload {
 public:
  explicit TicketWorkload(SimulatedCluster& cluster) : FaultedWorkload(cluster, {}) {}

  Task<> create_table(SqlClient& client) const override {
    co_await client.execute_with_retries(R"(
        DROP TABLE IF EXISTS items, sales;
        CREATE TABLE items (id int PRIMARY KEY, available int, sold int);
        CREATE TABLE sales (id int PRIMARY KEY, number int);
        SELECT create_distributed_table('items', 'id'), create_distributed_table('sales', 'id');
        INSERT INTO items VALUES (0, 50, 0);
        CREATE OR REPLACE PROCEDURE sell(sale_id int, is_numbered bool, OUT is_sold bool)
        LANGUAGE plpgsql AS $$ DECLARE sale_number int; BEGIN
          UPDATE items SET available = available - 1, sold = sold + 1 WHERE id = 0 AND available > 0;
          is_sold := FOUND;
          IF is_numbered THEN SELECT count(*) INTO sale_number FROM sales; END IF;
          IF is_sold THEN INSERT INTO sales VALUES (sale_id, sale_number); END IF;
        END $$)");
  }

  Task<std::vector<std::string>> check_final_state(SqlClient& client) override {
    check_audit(co_await client.execute_with_retries(kAuditQuery));
    const TextRows sales = co_await client.execute_with_retries("SELECT id FROM sales");
    for (const auto& sale : sales) acknowledged_ids_.erase(std::stoi(sale[0]));
    if (!acknowledged_ids_.empty()) violations_.emplace_back("an acknowledged sale is missing");
    co_return violations_;
  }

 private:
  static constexpr char kAuditQuery[] =
      "SELECT least(available, 0), sold - (SELECT count(*) FROM sales),"
      "  (SELECT count(number) - count(DISTINCT number) FROM sales) FROM items";

  [[nodiscard]] int get_burst_length() const override { return 25; }

  void check_audit(const TextRows& rows) {
    if (rows == TextRows{{"0", "0", "0"}}) return;
    violations_.push_back(fmt::format("available is {}, {} sales are missing, {} numbers repeat",
                                      rows[0][0], rows[0][1], rows[0][2]));
  }

  Task<> run_operation(SqlClient& client) override {
    const int choice = draw_below(100);
    if (choice == 0) co_return check_audit(co_await client.execute_query(kAuditQuery));
    const int sale_id = ++last_sale_id_;
    const int rerun_count = client.get_rerun_count();
    const bool is_interactive = sale_id % 200 < 30;
    if (is_interactive) co_await client.execute_query("BEGIN");
    const TextRows rows = co_await client.execute_query(
        fmt::format("CALL sell({}, {}, NULL)", sale_id, choice < (is_interactive ? 50 : 4)));
    if (is_interactive) co_await client.execute_query("COMMIT");
    if (client.get_rerun_count() > rerun_count) ++path_counts_["rerun"];
    if (rows[0][0] == "t") {
      acknowledged_ids_.insert(sale_id);
      ++path_counts_["acknowledged sale"];
      co_return;
    }
    ++path_counts_["sold out"];
    co_await client.execute_query("UPDATE items SET available = 50 WHERE id = 0 AND available = 0");
  }

  int last_sale_id_ = 0;
  std::set<int> acknowledged_ids_;
};

TEST(HiddenSpeculationFaults, EachSaleCountsOnceAndHasTheMutex) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& /*random*/) {
        return std::make_unique<TicketWorkload>(cluster);
      },
      /*default_seed_count=*/10, "acknowledged sale", {"rerun", "sold out", "conditional vote"});
}

}  // namespace
}  // namespace tessera
