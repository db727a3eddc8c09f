// Non-interactive transactions speculate on a table without the option.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

class HiddenSpeculation : public testing::Test {
 protected:
  using Reply = ScenarioCluster::Reply;

  static constexpr char kSale[] = "UPDATE stock SET sold = sold + 1 WHERE id = 1;";
  // Shorter than the lock timeout of a transaction with hidden increments.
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
  // Makes the row hot, and lets the increment in `text` speculate.
  void warm_up(const std::string& text) {
    std::vector<SqlClient*> clients(8);
    for (SqlClient*& client : clients) client = &open_client(cluster_);
    std::vector<Reply> replies(clients.size());
    for (int round = 0; round < 8; ++round) {
      for (size_t index = 0; index < clients.size(); ++index)
        replies[index] = ScenarioCluster::start_query(*clients[index], text);
      for (const Reply& reply : replies) ASSERT_EQ(cluster_.wait_for_reply(reply), "");
    }
  }
  Reply start_and_settle(SqlClient& client, const std::string& text) {
    Reply reply = ScenarioCluster::start_query(client, text);
    cluster_.simulator.run_for(kShortDuration);
    return reply;
  }
  // Returns the number of sales since warm_up.
  std::string count_sales() { return cluster_.run_with_retries("SELECT sold - 64 FROM stock"); }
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
    warm_up(sale);
    const Reply reply = start_blocked_sale(blocked_sale);
    EXPECT_EQ(*start_and_settle(other_, sale), "");
    cluster_.run_query(blocker_, "ROLLBACK");
    EXPECT_EQ(cluster_.wait_for_reply(reply), "");
    EXPECT_EQ(count_sales(), "2");
    EXPECT_EQ(client_.get_rerun_count(), 0);
  }
}

TEST_F(HiddenSpeculation, StepThatCanObserveTheOrderCausesOneRerun) {
  for (const char* step :
       {"PERFORM count(*) FROM bookings", "INSERT INTO bookings DEFAULT VALUES",
        "moment := clock_timestamp()", "RAISE NOTICE 'sold'", "DELETE FROM bookings WHERE id = 1",
        "BEGIN NULL; EXCEPTION WHEN OTHERS THEN NULL; END", "SET work_mem = '8MB'"}) {
    SCOPED_TRACE(step);
    create_routines(step);
    warm_up("CALL sell(false)");
    SqlClient& client = open_client(cluster_);
    EXPECT_EQ(cluster_.run_query(client, "CALL sell(true)"), "");
    EXPECT_EQ(client.get_rerun_count(), 1);
    EXPECT_EQ(count_sales(), "1");
  }
}

TEST_F(HiddenSpeculation, OpenBlockHasTheExclusiveLock) {
  create_routines("NULL");
  warm_up("CALL sell(false)");
  EXPECT_EQ(cluster_.run_query(client_, "BEGIN; CALL sell(false)"), "");
  const Reply reply = start_and_settle(other_, "CALL sell(false)");
  EXPECT_EQ(*reply, std::nullopt);
  EXPECT_EQ(cluster_.run_query(client_, "COMMIT"), "");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(count_sales(), "2");
}

TEST_F(HiddenSpeculation, LockProbeGetsItsAnswerAfterARerun) {
  create_routines(blocked_step_);
  warm_up("CALL sell(false)");
  const Reply reply = start_blocked_sale("CALL sell(true)");
  EXPECT_THAT(cluster_.run_query(other_, "SELECT id FROM stock FOR UPDATE NOWAIT"),
              testing::AnyOf("1", "error 55P03"));
  cluster_.run_query(blocker_, "ROLLBACK");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(count_sales(), "1");
}

TEST_F(HiddenSpeculation, CommittedPartOfARoutineDoesNotRunAgain) {
  create_routines(fmt::format("COMMIT; {} PERFORM count(*) FROM bookings", kSale));
  warm_up("CALL sell(false)");
  EXPECT_EQ(cluster_.run_query(client_, "CALL sell(true)"), "");
  EXPECT_EQ(count_sales(), "2");
}

TEST_F(HiddenSpeculation, UnknownOutcomeCausesNoRerun) {
  create_routines("NULL");
  warm_up("CALL sell(false)");
  cluster_.intercept_request<proto::CommitRequest>([this] {
    for (auto& worker : cluster_.workers)
      cluster_.simulator.block_link(worker.process, cluster_.coordinators[0].process);
  });
  EXPECT_EQ(cluster_.run_query(client_, "CALL sell(false)"), "error 08007");
  EXPECT_EQ(client_.get_rerun_count(), 0);
  cluster_.heal_cluster();
  EXPECT_EQ(count_sales(), "1");
}

}  // namespace
}  // namespace tessera
