// A broken link between two workers leaves no transaction in doubt.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

void check_recovery_across_broken_link(const ClusterShape& shape) {
  ScenarioCluster cluster(shape);
  const ScenarioCluster::Account& first = cluster.accounts[0];
  const ScenarioCluster::Account& second = cluster.find_remote_account(first);
  cluster.simulator.block_link(*first.primary, *second.primary);
  cluster.simulator.block_link(*second.primary, *first.primary);
  SqlClient& client = open_client(cluster);
  ASSERT_EQ(cluster.run_query(client, "BEGIN;" + make_deposit(first) + ";" + make_deposit(second)),
            "");
  SimulatedProcess& coordinator = cluster.coordinators[0].process;
  cluster.intercept_request<proto::FinishRequest>(
      [&] { cluster.simulator.isolate_process(coordinator); });
  // The isolation can precede the round that makes the commit timestamp stable.
  ASSERT_THAT(cluster.run_query(client, "COMMIT"), testing::AnyOf("", "error 08007"));
  cluster.simulator.run_for(15s);
  EXPECT_EQ(cluster.run_query(open_client(cluster, 1), "SELECT sum(balance) FROM accounts"), "2");
}

TEST(StatusRelay, SettlesTransactionOfLostCoordinator) { check_recovery_across_broken_link({}); }

TEST(StatusRelay, UsesCoordinatorWithoutThirdWorker) {
  check_recovery_across_broken_link({.worker_count = 2, .replica_count = 1});
}

}  // namespace
}  // namespace tessera
