// The order and the advice of tessera_hot_keys.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

class HotKeyView : public ::testing::Test {
 protected:
  static constexpr const char* kUpdate = "UPDATE accounts SET balance = balance + 1 WHERE id = 0";

  // Queues 16 interactive transactions for account 0. Each runs `first_text` and then `last_text`.
  void run_queued_transactions(const std::string& first_text, const std::string& last_text) {
    ASSERT_EQ(cluster_.run_query(client_, "ALTER TABLE accounts RESET (speculative_increments)"),
              "");
    ASSERT_EQ(cluster_.run_query(client_, std::string("BEGIN; ") + kUpdate), "");
    std::vector<std::pair<SqlClient*, ScenarioCluster::Reply>> transactions;
    while (transactions.size() < 16) {
      SqlClient& client = open_client(cluster_);
      transactions.emplace_back(&client,
                                ScenarioCluster::start_query(client, "BEGIN; " + first_text));
      cluster_.simulator.run_for(20ms);
    }
    ASSERT_EQ(cluster_.run_query(client_, "COMMIT"), "");
    while (!transactions.empty()) {
      auto granted = transactions.end();
      ASSERT_TRUE(cluster_.simulator.run_until([&] {
        granted = std::ranges::find_if(transactions,
                                       [](const auto& entry) { return entry.second->has_value(); });
        return granted != transactions.end();
      }));
      ASSERT_EQ(cluster_.run_query(*granted->first, last_text), "");
      transactions.erase(granted);
    }
  }

  std::string read_first_row(const std::string& expression) {
    return cluster_.run_query(client_, "SELECT " + expression + " FROM tessera_hot_keys LIMIT 1");
  }

  ScenarioCluster cluster_;
  SqlClient& client_ = open_client(cluster_);
};

TEST_F(HotKeyView, ContendedRowPrecedesReadHeavyKeys) {
  // Each worker then has more of these keys than it reports.
  ASSERT_EQ(cluster_.run_query(client_,
                               "CREATE TABLE prices (id int PRIMARY KEY);"
                               "SELECT create_distributed_table('prices', 'id');"
                               "INSERT INTO prices SELECT generate_series(1, 150)"),
            "");
  std::string query = "SELECT count(*) FROM prices WHERE id IN (1";
  for (int id = 2; id <= 150; ++id) query += ", " + std::to_string(id);
  for (int index = 0; index < 200; ++index)
    ASSERT_EQ(cluster_.run_query(client_, query + ")"), "150");
  run_queued_transactions(kUpdate, "COMMIT");
  EXPECT_EQ(read_first_row("relname || key"), "accounts(id)=(0)");
  EXPECT_EQ(read_first_row("suggestion LIKE 'ALTER TABLE%' AND advice LIKE '%only if%'"), "t");
  EXPECT_EQ(cluster_.run_query(client_,
                               "SELECT max(reads_per_second) > 2 * max(waits_per_second) "
                               "FROM tessera_hot_keys"),
            "t");
}

TEST_F(HotKeyView, ForUpdateFollowedByUpdateGetsNoTableOption) {
  run_queued_transactions("SELECT balance FROM accounts WHERE id = 0 FOR UPDATE",
                          std::string(kUpdate) + "; COMMIT");
  EXPECT_EQ(read_first_row("suggestion IS NULL AND advice LIKE '%Use one UPDATE%'"), "t");
}

}  // namespace
}  // namespace tessera
