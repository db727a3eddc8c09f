#include <fmt/core.h>
#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

using Reply = ScenarioCluster::Reply;

// Two sessions deposit in turn, first on a worker with a fast clock. The reader's messages reach
// the other worker late.
class CommitOrder : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    cluster_.raise_worker_clock(*first_.primary, 500ms);
    ASSERT_EQ(cluster_.run_query(
                  reader_, fmt::format("SET default_transaction_isolation = '{}'", GetParam())),
              "");
    start_reader();
  }

  // Checks the reader's results meanwhile.
  std::string wait_for_reply(const Reply& reply) {
    SimulatedProcess& coordinator = cluster_.coordinators[0].process;
    for (const int end_step = step_ + 10'000; !*reply && step_ < end_step; ++step_) {
      if (step_ % 20 == 0) cluster_.simulator.unblock_link(coordinator, *second_.primary);
      if (step_ % 20 == 1) cluster_.simulator.block_link(coordinator, *second_.primary);
      cluster_.simulator.run_for(1ms);
      if (!*difference_) continue;
      EXPECT_TRUE(*difference_ == "0" || *difference_ == "1") << **difference_;
      ++read_count_;
      start_reader();
    }
    return reply->value_or("timeout");
  }

  std::string run_query(SqlClient& client, std::string text) {
    return wait_for_reply(ScenarioCluster::start_query(client, std::move(text)));
  }

  void start_reader() {
    difference_ = ScenarioCluster::start_query(
        reader_, fmt::format("SELECT sum(CASE id WHEN {0} THEN balance ELSE -balance END)"
                             " FROM accounts WHERE id IN ({0}, {1})",
                             first_.id, second_.id));
  }

  static constexpr int kStepCount = 3000;

  ScenarioCluster cluster_;
  const ScenarioCluster::Account& first_ = cluster_.accounts[0];
  const ScenarioCluster::Account& second_ = cluster_.find_remote_account(first_);
  SqlClient& reader_ = open_client(cluster_);
  SqlClient& first_writer_ = open_client(cluster_, 1);
  SqlClient& second_writer_ = open_client(cluster_, 1);
  Reply difference_;
  int step_ = 0;
  int read_count_ = 0;
};

TEST_P(CommitOrder, SnapshotHasNoCommitWithoutAnAcknowledgedOne) {
  while (step_ < kStepCount) {
    ASSERT_EQ(run_query(first_writer_, make_deposit(first_)), "");
    ASSERT_EQ(run_query(second_writer_, make_deposit(second_)), "");
  }
  EXPECT_GT(read_count_, 10);
}

TEST_P(CommitOrder, SnapshotHasNoCommitWithoutOneThatWasRead) {
  SqlClient& observer = open_client(cluster_, 1);
  for (int balance = 0; step_ < kStepCount; ++balance) {
    const Reply deposit = ScenarioCluster::start_query(first_writer_, make_deposit(first_));
    while (run_query(observer, make_balance_query(first_)) == std::to_string(balance) &&
           !*deposit) {
    }
    ASSERT_EQ(run_query(second_writer_, make_deposit(second_)), "");
    ASSERT_EQ(wait_for_reply(deposit), "");
  }
  EXPECT_GT(read_count_, 10);
}

INSTANTIATE_TEST_SUITE_P(Levels, CommitOrder,
                         testing::Values("read committed", "repeatable read", "serializable"));

TEST(Snapshot, SlowReadNeedsNoUnrelatedShard) {
  ScenarioCluster cluster;
  const auto& first = cluster.accounts[0];
  const auto& second = cluster.find_remote_account(first);
  const auto unrelated = std::ranges::find_if(cluster.accounts, [&](const auto& account) {
    return account.primary != first.primary && account.primary != second.primary;
  });
  SqlClient& reader = open_client(cluster);
  const std::string query =
      fmt::format("SELECT count(*) FROM accounts WHERE id IN ({}, {})", first.id, second.id);
  ASSERT_EQ(cluster.run_query(reader, query), "2");
  for (SimulatedProcess* controller : cluster.controllers) controller->crash_process();
  unrelated->primary->crash_process();
  cluster.simulator.block_link(cluster.coordinators[0].process, *second.primary);
  const Reply reply = ScenarioCluster::start_query(reader, query);
  cluster.simulator.run_for(200ms);
  cluster.simulator.unblock_link(cluster.coordinators[0].process, *second.primary);
  cluster.simulator.run_for(1s);
  EXPECT_EQ(*reply, "2");
}

}  // namespace
}  // namespace tessera
