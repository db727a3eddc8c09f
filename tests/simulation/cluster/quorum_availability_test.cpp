// Statements run exactly while their coordinator reaches a majority of the timestamp quorum.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

// The parameter is the number of workers. Each shard has one replica, so it needs no other worker.
class QuorumOfSmallCluster : public testing::TestWithParam<uint32_t>, public ScenarioCluster {
 protected:
  QuorumOfSmallCluster()
      : ScenarioCluster({.worker_count = GetParam(),
                         .coordinator_count = 3,
                         .replica_count = 1,
                         .zone_count = 3}) {
    simulator.run_for(2s);
  }

  std::vector<SimulatedProcess*> list_zone(size_t zone) {
    std::vector<SimulatedProcess*> processes{&coordinators[zone].process};
    for (size_t index = zone; index < workers.size(); index += 3)
      processes.push_back(&workers[index].process);
    return processes;
  }
};

TEST_P(QuorumOfSmallCluster, LostZonePausesNoOtherShardWithoutControllers) {
  for (SimulatedProcess* controller : controllers) controller->crash_process();
  // The only worker of a cluster is in zone 0.
  for (size_t zone = workers.size() == 1 ? 1 : 0; zone < 3; ++zone) {
    SCOPED_TRACE(testing::Message() << "zone " << zone);
    const std::vector<SimulatedProcess*> lost_processes = list_zone(zone);
    const Account& account = *std::ranges::find_if(accounts, [&](const Account& candidate) {
      return std::ranges::count(lost_processes, candidate.primary) == 0;
    });
    SqlClient& client = open_client(*this, (zone + 1) % 3);
    const std::string query = fmt::format(
        "UPDATE accounts SET balance = balance + 1 WHERE id = {} RETURNING balance", account.id);
    int balance = std::stoi(run_query(client, query));
    for (SimulatedProcess* process : lost_processes) process->pause_process();
    for (int index = 0; index < 5; ++index) {
      const Reply reply = start_query(client, query);
      simulator.run_for(100ms);
      ASSERT_EQ(*reply, std::to_string(++balance));
    }
    for (SimulatedProcess* process : lost_processes) process->resume_process();
    simulator.run_for(1s);
  }
}

TEST_P(QuorumOfSmallCluster, ReturnsFromAPowerFailure) {
  ASSERT_EQ(run_with_retries(make_deposit(accounts[0])), "");
  for (SimulatedProcess* process : list_processes()) {
    process->crash_process({.is_power_loss = true});
    process->shift_wall_clock(-1h);
  }
  heal_cluster();
  EXPECT_EQ(run_with_retries(make_balance_query(accounts[0])), "1");
}

TEST_P(QuorumOfSmallCluster, NewCoordinatorsReplaceAllLostOnes) {
  for (CoordinatorNode& node : coordinators) node.process.crash_process({.is_silent = true});
  add_coordinator();
  EXPECT_EQ(run_with_retries(make_deposit(accounts[0])), "");
}

INSTANTIATE_TEST_SUITE_P(WorkerCount, QuorumOfSmallCluster, testing::Values(1, 2, 3, 4));

// The five workers are the members, and each shard has one replica.
class QuorumMajority : public testing::Test, public ScenarioCluster {
 protected:
  QuorumMajority() : ScenarioCluster({.worker_count = 5, .replica_count = 1}) {
    simulator.run_for(2s);
    for (WorkerNode& node : workers) {
      if (&node.process != account_.primary && majority_.size() < 3)
        majority_.push_back(&node.process);
    }
    EXPECT_EQ(run_query(client_, make_deposit(account_)), "");
  }

  const Account& account_ = accounts[0];
  SqlClient& client_ = open_client(*this);
  std::vector<SimulatedProcess*> majority_;
};

TEST_F(QuorumMajority, CoordinatorThatIsCutOffFromItRefuses) {
  for (SimulatedProcess* member : majority_)
    simulator.partition_processes(coordinators[0].process, *member);
  EXPECT_EQ(run_query(client_, make_balance_query(account_)), "error 40001");
  EXPECT_EQ(run_query(client_, make_deposit(account_)), "error 40001");
  EXPECT_EQ(run_with_retries(make_balance_query(account_)), "1");
}

TEST_F(QuorumMajority, StatementsResumeWhenALostMemberReturns) {
  for (SimulatedProcess* member : majority_) member->pause_process();
  simulator.run_for(30s);
  EXPECT_EQ(run_query(client_, make_deposit(account_)), "error 40001");
  majority_[0]->resume_process();
  simulator.run_for(2s);
  EXPECT_EQ(run_query(client_, make_balance_query(account_)), "1");
}

TEST_F(QuorumMajority, RecoveryFromTheShardsEndsOlderSnapshots) {
  ASSERT_EQ(
      run_query(client_, "BEGIN ISOLATION LEVEL REPEATABLE READ; " + make_balance_query(account_)),
      "1");
  for (SimulatedProcess* member : majority_) {
    member->crash_process({.is_power_loss = true});
    member->get_file_system().remove_file("quorum_ceiling");
  }
  heal_cluster();
  EXPECT_EQ(run_with_retries("SELECT sum(balance) FROM accounts"), "1");
  EXPECT_EQ(run_query(client_, make_balance_query(account_)), "error 40001");
}

}  // namespace
}  // namespace tessera
