// How soon statements fail while their primary is silent and no controller can replace it.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

TEST(UnreachablePrimary, ReadsFailWithinThreeSeconds) {
  for (const Duration delay : {0ms, 300ms, 1700ms, 2600ms, 5000ms, 5400ms}) {
    SCOPED_TRACE(fmt::format("{} ms after the fault", delay / 1ms));
    ScenarioCluster cluster({.shard_count = 16});
    const ScenarioCluster::Account& account = cluster.find_remote_account(
        *std::ranges::find(cluster.accounts, 0U, &ScenarioCluster::Account::shard_id));
    const std::vector<std::string> queries{
        make_balance_query(account), "SELECT sum(balance) FROM accounts;",
        fmt::format("SELECT sum(balance) FROM accounts WHERE id IN ({}, {});", account.id,
                    cluster.find_remote_account(account).id),
        "BEGIN ISOLATION LEVEL REPEATABLE READ;" + make_balance_query(account) + "COMMIT"};
    std::vector<SqlClient*> clients;
    for (const std::string& query : queries) {
      clients.push_back(&open_client(cluster));
      ASSERT_EQ(cluster.run_query(*clients.back(), query), "0");
    }
    for (SimulatedProcess* controller : cluster.controllers) controller->crash_process();
    account.primary->pause_process();
    cluster.simulator.run_for(delay);
    std::vector<ScenarioCluster::Reply> replies(queries.size());
    for (size_t index = 0; index < queries.size(); ++index)
      replies[index] = ScenarioCluster::start_query(*clients[index], queries[index]);
    cluster.simulator.run_for(3s + 20ms);
    for (size_t index = 0; index < queries.size(); ++index)
      EXPECT_EQ(*replies[index], "error 40001") << queries[index];
  }
}

}  // namespace
}  // namespace tessera
