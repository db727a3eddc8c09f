// Consecutive statements of a pipeline that send their requests together.

#include <gtest/gtest.h>

#include <set>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

using Account = ScenarioCluster::Account;
using Statements = std::vector<SqlClient::BoundStatement>;

constexpr const char* kInsert = "INSERT INTO accounts VALUES ($1, 0, 'new')";
constexpr const char* kUpdate = "UPDATE accounts SET note = 'new' WHERE id = $1";
constexpr const char* kSelect = "SELECT balance FROM accounts WHERE id = $1";
constexpr const char* kCountQuery = "SELECT count(*) FROM accounts WHERE note = 'new'";

Statements make_statements(const char* text, const std::vector<int>& ids) {
  Statements statements;
  for (const int id : ids) statements.push_back({text, {std::to_string(id)}});
  return statements;
}

Task<> store_outcome(SqlClient& client, Statements statements, ScenarioCluster::Reply reply) {
  try {
    co_await client.execute_pipeline(std::move(statements), /*is_sync_buffered=*/true);
    *reply = "";
  } catch (const SqlError& error) {
    *reply = fmt::format("error {} after {}", format_sqlstate(error.sqlstate),
                         client.get_results().size());
  }
}

class PipelineGroup : public testing::Test {
 protected:
  void SetUp() override {
    std::set<ShardId> shard_ids;
    for (const Account& account : cluster_.accounts) {
      if (shard_ids.insert(account.shard_id).second) spread_ids_.push_back(account.id);
    }
    ASSERT_EQ(spread_ids_.size(), 8);
  }
  void TearDown() override {
    EXPECT_EQ(find_leaks(cluster_, cluster_.monitor), std::vector<std::string>());
  }

  ScenarioCluster::Reply start_pipeline(Statements statements) {
    auto reply = std::make_shared<std::optional<std::string>>();
    client_.get_loop().spawn_task(store_outcome(client_, std::move(statements), reply));
    return reply;
  }
  std::string run_pipeline(Statements statements) {
    return cluster_.wait_for_reply(start_pipeline(std::move(statements)));
  }
  std::string run_client(const std::string& text) { return cluster_.run_query(client_, text); }
  std::string run_other(const std::string& text) { return cluster_.run_query(other_, text); }

  ScenarioCluster cluster_;
  SqlClient& client_ = open_client(cluster_, 0);
  SqlClient& other_ = open_client(cluster_, 1);
  // One account of each shard.
  std::vector<int> spread_ids_;
};

TEST_F(PipelineGroup, EightStatementsShareTheirRoundTrips) {
  constexpr Duration kDelay = 20ms;
  ASSERT_EQ(run_client("BEGIN"), "");
  for (const char* text : {kUpdate, kSelect, kInsert}) {
    ASSERT_EQ(run_pipeline(make_statements(text, {text == kInsert ? 99 : 0})), "");
    cluster_.coordinators[0].process.set_delays({.network = kDelay});
    const auto measure_duration = [&](const std::vector<int>& ids) {
      const TimePoint start_time = client_.get_loop().get_time();
      EXPECT_EQ(run_pipeline(make_statements(text, ids)), "");
      EXPECT_EQ(client_.get_results().size(), ids.size());
      return client_.get_loop().get_time() - start_time;
    };
    const Duration round_trip = measure_duration({text == kInsert ? 100 : 0});
    // A snapshot this slow needs three rounds, and three attempts until its delay has adapted.
    for (int count = 0; text == kSelect && count < 16; ++count) {
      EXPECT_LT(measure_duration(spread_ids_), 9 * round_trip);
    }
    EXPECT_LT(measure_duration(text == kInsert ? std::vector{101, 102, 103, 104, 105, 106, 107, 108}
                                               : spread_ids_),
              (text == kSelect ? 5 : 3) * round_trip)
        << text;
    cluster_.coordinators[0].process.set_delays({});
  }
  ASSERT_EQ(run_client("COMMIT"), "");
  EXPECT_EQ(run_other(kCountQuery), "18");
}

TEST_F(PipelineGroup, FirstFailingStatementReportsItsError) {
  EXPECT_EQ(run_pipeline(make_statements(kInsert, {100, 101, 102, 100, 5, 103})),
            "error 23505 after 3");
  EXPECT_EQ(run_other(kCountQuery), "0");
  ASSERT_EQ(run_client("BEGIN; INSERT INTO accounts VALUES (200, 0, 'new'); SAVEPOINT s"), "");
  EXPECT_EQ(run_pipeline(make_statements(kInsert, {100, 101, 102, 103, 200})),
            "error 23505 after 4");
  ASSERT_EQ(run_client("ROLLBACK TO s; COMMIT"), "");
  EXPECT_EQ(run_other(kCountQuery), "1");
}

TEST_F(PipelineGroup, LocksRowsInTheOrderOfItsStatements) {
  ASSERT_EQ(run_other("BEGIN;" + make_deposit(cluster_.accounts[spread_ids_.front()])), "");
  const auto reply = start_pipeline(make_statements(kUpdate, spread_ids_));
  cluster_.simulator.run_for(100ms);
  EXPECT_EQ(run_other(make_deposit(cluster_.accounts[spread_ids_.back()]) + "COMMIT"), "");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(run_other(kCountQuery), "8");
}

TEST_F(PipelineGroup, RepeatedKeyAffectsItsRowEachTime) {
  std::vector<int> ids = spread_ids_;
  ids.insert(ids.end(), {ids[0], ids[0], 1000, ids[1], ids[2]});
  ASSERT_EQ(run_pipeline(make_statements(kUpdate, ids)), "");
  for (size_t index = 0; index < ids.size(); ++index) {
    EXPECT_EQ(client_.get_results().at(index).command_tag,
              ids[index] == 1000 ? "UPDATE 0" : "UPDATE 1");
  }
}

TEST_F(PipelineGroup, LaterReadSeesEachCommitThatAnEarlierOneSaw) {
  for (int count = 0; count < 50; ++count) {
    const auto update =
        ScenarioCluster::start_query(other_, "UPDATE accounts SET balance = balance + 1");
    cluster_.simulator.run_for(count * 30us);
    while (!update->has_value()) {
      ASSERT_EQ(run_pipeline(make_statements(kSelect, spread_ids_)), "");
      ASSERT_TRUE(std::ranges::is_sorted(client_.get_results(), {}, [](const auto& result) {
        return std::stoi(result.rows.at(0).at(0));
      }));
    }
  }
}

TEST_F(PipelineGroup, StalePlanRunsEachStatementOnce) {
  ASSERT_EQ(run_pipeline(make_statements(kInsert, {99})), "");
  for (SimulatedProcess* controller : cluster_.controllers)
    cluster_.simulator.partition_processes(*controller, cluster_.coordinators[0].process);
  ASSERT_EQ(run_other("ALTER TABLE accounts ADD COLUMN extra int DEFAULT 1"), "");
  EXPECT_EQ(run_pipeline(make_statements(kInsert, {100, 101, 102, 103, 104})), "");
  cluster_.heal_cluster();
  EXPECT_EQ(run_other(kCountQuery), "6");
}

}  // namespace
}  // namespace tessera
