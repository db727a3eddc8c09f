#include <fmt/core.h>
#include <gtest/gtest.h>

#include "metadata/heartbeat.pb.h"
#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

using Account = ScenarioCluster::Account;

// The network heals between the failure of a probe's connection attempt and that of a later
// attempt, which carries a locking request.
TEST(BlockedWorker, RefusedRequestsLeaveNoLockOnAWorkerThatKeepsItsPrimaries) {
  ScenarioCluster cluster({.replica_count = 1});
  const Account& account =
      cluster.find_remote_account(*std::ranges::find(cluster.accounts, 0, &Account::shard_id));
  SimulatedProcess& coordinator = cluster.coordinators[0].process;
  SqlClient& client = open_client(cluster);
  const std::string transaction = fmt::format("BEGIN; {}; ROLLBACK", make_deposit(account));
  ASSERT_EQ(cluster.run_query(client, transaction), "");
  for (SimulatedProcess* peer : cluster.list_processes()) {
    if (peer != account.primary) cluster.simulator.partition_processes(*account.primary, *peer);
  }
  bool is_unreachable = false;
  cluster.tap.add_listener([&](const TappedFrame& tapped) {
    const auto heartbeat = tapped.parse_request<proto::NodeHeartbeatRequest>();
    if (&tapped.source != &coordinator || !heartbeat) return;
    is_unreachable |= std::ranges::any_of(heartbeat->peer_health().suspicions(),
                                          &proto::PeerSuspicion::is_unreachable);
  });
  cluster.simulator.run_for(3900ms);
  const auto reply = ScenarioCluster::start_query(client, transaction);
  ASSERT_TRUE(cluster.simulator.run_until([&] { return is_unreachable || reply->has_value(); }));
  cluster.simulator.run_for(1ms);
  ASSERT_TRUE(is_unreachable);
  cluster.simulator.heal_partitions();
  for (SimulatedProcess* controller : cluster.controllers) {
    cluster.simulator.partition_processes(*account.primary, *controller);
  }
  cluster.wait_for_reply(reply);
  ASSERT_EQ(cluster.run_query(client, "ROLLBACK"), "");
  cluster.simulator.heal_partitions();
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.run_query(client, make_deposit(account) + make_balance_query(account)), "1");
}

}  // namespace
}  // namespace tessera
