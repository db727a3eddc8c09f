// Statements that run inside others: foreign key actions, and those of DO blocks.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

class NestedStatement : public testing::Test {
 protected:
  // Returns the reply to `statement`, which waits for the commit of `write`.
  std::string run_after_wait(const std::string& write, const std::string& statement) {
    EXPECT_EQ(cluster_.run_query(other_, "BEGIN;" + write), "");
    const ScenarioCluster::Reply reply = ScenarioCluster::start_query(client_, statement);
    cluster_.simulator.run_for(1s);
    EXPECT_FALSE(reply->has_value());
    EXPECT_EQ(cluster_.run_query(other_, "COMMIT"), "");
    return cluster_.wait_for_reply(reply);
  }
  std::string read_total() {
    return cluster_.run_with_retries("SELECT sum(balance) FROM accounts");
  }

  ScenarioCluster cluster_;
  SqlClient& client_ = open_client(cluster_);
  SqlClient& other_ = open_client(cluster_);
  const ScenarioCluster::Account& account_ = cluster_.accounts[0];
  const ScenarioCluster::Account& remote_ = cluster_.find_remote_account(account_);
};

TEST_F(NestedStatement, ChangedSubqueryOperandRepeatsOnlyThatStatement) {
  const std::string block = fmt::format(
      "DO $$ BEGIN {} UPDATE accounts SET balance = balance + 100 WHERE balance IN (SELECT "
      "min(balance) FROM accounts UNION ALL SELECT balance + 1 FROM accounts WHERE id = {}); END "
      "$$",
      make_deposit(account_), remote_.id);
  ASSERT_EQ(run_after_wait(make_deposit(remote_), block), "");
  // At the later snapshot, the subquery has 0 and 2, and two accounts have the balance 1.
  EXPECT_EQ(read_total(), "6202");
}

TEST_F(NestedStatement, CascadeFollowsARowToAnotherShard) {
  ASSERT_EQ(
      cluster_.run_query(
          client_, fmt::format("CREATE TABLE items (id int PRIMARY KEY, account_id int REFERENCES "
                               "accounts ON DELETE CASCADE); INSERT INTO items VALUES ({}, 63); "
                               "SELECT create_distributed_table('items', 'id')",
                               account_.id)),
      "");
  // The advisory lock forbids a repetition of the outer statement.
  EXPECT_EQ(
      run_after_wait(fmt::format("UPDATE items SET id = {}", remote_.id),
                     "DELETE FROM accounts WHERE id = 63 AND (SELECT pg_try_advisory_lock(1))"),
      "");
  EXPECT_EQ(cluster_.run_query(client_, "SELECT count(*) FROM items"), "0");
}

TEST_F(NestedStatement, HandlerCannotHideTheLossOfAnEarlierWrite) {
  const ScenarioCluster::Reply reply = ScenarioCluster::start_query(
      client_, fmt::format("DO $$ BEGIN {0} {1} BEGIN BEGIN PERFORM pg_sleep(10); {1} EXCEPTION "
                           "WHEN OTHERS THEN END; EXCEPTION WHEN OTHERS THEN END; END $$",
                           make_deposit(account_), make_deposit(remote_)));
  cluster_.simulator.run_for(1s);
  remote_.primary->crash_process();
  EXPECT_EQ(cluster_.wait_for_reply(reply), "error 40001");
  EXPECT_EQ(read_total(), "0");
  EXPECT_EQ(cluster_.run_query(client_, make_deposit(account_)), "");
}

}  // namespace
}  // namespace tessera
