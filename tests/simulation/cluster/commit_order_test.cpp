#include <fmt/core.h>
#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

using Reply = ScenarioCluster::Reply;

class CommitOrder : public testing::TestWithParam<const char*> {};

// Two sessions deposit in turn, first on a worker with a fast clock. The reader's messages reach
// the other worker late.
TEST_P(CommitOrder, SnapshotHasNoCommitWithoutAnEarlierOne) {
  ScenarioCluster cluster;
  const auto& first = cluster.accounts[0];
  const auto& second = cluster.find_remote_account(first);
  first.primary->shift_wall_clock(500ms);
  SqlClient& reader = open_client(cluster);
  SqlClient& first_writer = open_client(cluster, 1);
  SqlClient& second_writer = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(reader,
                              fmt::format("SET default_transaction_isolation = '{}'", GetParam())),
            "");
  const std::string query = fmt::format(
      "SELECT sum(CASE id WHEN {0} THEN balance ELSE -balance END) FROM accounts WHERE id IN ({0}, "
      "{1})",
      first.id, second.id);

  int deposit_count = 0;
  int read_count = 0;
  Reply deposit = ScenarioCluster::start_query(first_writer, make_deposit(first));
  Reply difference = ScenarioCluster::start_query(reader, query);
  for (int step = 0; step < 3000; ++step) {
    if (step % 20 == 0)
      cluster.simulator.unblock_link(cluster.coordinators[0].process, *second.primary);
    if (step % 20 == 1)
      cluster.simulator.block_link(cluster.coordinators[0].process, *second.primary);
    cluster.simulator.run_for(1ms);
    if (*deposit) {
      ASSERT_EQ(*deposit, "");
      deposit = ++deposit_count % 2 == 0
                    ? ScenarioCluster::start_query(first_writer, make_deposit(first))
                    : ScenarioCluster::start_query(second_writer, make_deposit(second));
    }
    if (*difference) {
      ASSERT_TRUE(*difference == "0" || *difference == "1") << **difference;
      ++read_count;
      difference = ScenarioCluster::start_query(reader, query);
    }
  }
  EXPECT_GT(deposit_count, 10);
  EXPECT_GT(read_count, 10);
}

INSTANTIATE_TEST_SUITE_P(Levels, CommitOrder,
                         testing::Values("read committed", "repeatable read", "serializable"));

}  // namespace
}  // namespace tessera
