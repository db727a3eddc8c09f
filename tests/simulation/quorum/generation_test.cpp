#include <gmock/gmock.h>

#include "metadata/quorum/member_selection.h"
#include "metadata/quorum/quorum_member.h"
#include "simulation/quorum/quorum_test_cluster.h"

namespace tessera {
namespace {

using testing::ElementsAre;

std::vector<NodeId> list_member_ids(const QuorumTestCluster& cluster) {
  std::vector<NodeId> ids;
  for (const auto& member : cluster.state.generation().members()) ids.push_back(member.node_id());
  std::ranges::sort(ids);
  return ids;
}

std::vector<NodeId> select_member_ids(const std::vector<NodeInfo>& nodes) {
  std::vector<const NodeInfo*> candidates;
  for (const NodeInfo& node : nodes) candidates.push_back(&node);
  std::vector<NodeId> ids;
  for (const NodeInfo* node : select_quorum_members(candidates, {})) ids.push_back(node->id);
  std::ranges::sort(ids);
  return ids;
}

// Returns values that are stable, and that only the first `member_count` workers have.
QuorumValues stabilize_on_first_members(QuorumTestCluster& cluster, size_t member_count) {
  for (size_t index = member_count; index < cluster.workers.size(); ++index)
    cluster.simulator.partition_processes(*cluster.clients[0].process, *cluster.workers[index]);
  const QuorumValues values{cluster.get_wall_time(2h), cluster.get_wall_time(1h)};
  EXPECT_TRUE(cluster.make_stable(0, values));
  return values;
}

TEST(QuorumSelection, SpreadsMembersOverZonesAndMachines) {
  std::vector<NodeInfo> nodes;
  // Three zones of two machines with two workers each.
  for (NodeId id = 0; id < 12; ++id) {
    nodes.push_back({.id = id,
                     .rpc_address = "host" + std::to_string(id / 2) + ":" + std::to_string(id),
                     .zone = std::to_string(id / 4)});
  }
  EXPECT_THAT(select_member_ids(nodes), ElementsAre(0, 2, 4, 6, 8));
}

TEST(QuorumSelection, UsesCoordinatorsAndDrainingWorkersLast) {
  std::vector<NodeInfo> nodes{{.id = 1, .role = NodeRole::kCoordinator}, {.id = 2}};
  EXPECT_THAT(select_member_ids(nodes), ElementsAre(2));
  nodes.push_back({.id = 3, .is_draining = true});
  EXPECT_THAT(select_member_ids(nodes), ElementsAre(1, 2, 3));
  nodes.push_back({.id = 4});
  EXPECT_THAT(select_member_ids(nodes), ElementsAre(1, 2, 4));
}

TEST(QuorumSelection, WorkersAreAMajority) {
  std::vector<NodeInfo> nodes;
  for (NodeId id = 1; id <= 4; ++id) nodes.push_back({.id = id, .role = NodeRole::kCoordinator});
  EXPECT_THAT(select_member_ids(nodes), ElementsAre());
  nodes.push_back({.id = 5});
  EXPECT_THAT(select_member_ids(nodes), ElementsAre(5));
  nodes.push_back({.id = 6});
  EXPECT_THAT(select_member_ids(nodes), ElementsAre(1, 5, 6));
  nodes.push_back({.id = 7});
  EXPECT_THAT(select_member_ids(nodes), ElementsAre(1, 2, 5, 6, 7));
}

TEST(QuorumSelection, ThreeMembersIfOneZoneOrMachineWouldHaveThreeOfFive) {
  for (std::string NodeInfo::* domain : {&NodeInfo::zone, &NodeInfo::rpc_address}) {
    std::vector<NodeInfo> nodes{{.id = 1}, {.id = 2}, {.id = 3}};
    for (NodeInfo& node : nodes) node.*domain = std::to_string(node.id);
    for (const NodeId id : {4, 5}) {
      nodes.push_back({.id = id, .role = NodeRole::kCoordinator});
      nodes.back().*domain = "1";
    }
    EXPECT_THAT(select_member_ids(nodes), ElementsAre(1, 2, 3));
    nodes.back().*domain = "2";
    EXPECT_THAT(select_member_ids(nodes), ElementsAre(1, 2, 3, 4, 5));
  }
}

TEST(QuorumGeneration, FirstOneStartsAboveTheStoredData) {
  const Timestamp stored_timestamp = kMaxTimestamp / 4;
  QuorumTestCluster cluster(1, 3, stored_timestamp);
  EXPECT_GT(cluster.fetch_bound(0).value().timestamp, stored_timestamp);
}

TEST(QuorumGeneration, LiveMajorityShrinksToOneMemberOnlyWithOneWorker) {
  QuorumTestCluster cluster(1, 3);
  cluster.workers[0]->crash_process();
  EXPECT_FALSE(cluster.wait_for_generation(2));
  cluster.get_node(0).is_abandoned = true;
  cluster.map.nodes.erase(QuorumTestCluster::get_node_id(1));
  ASSERT_TRUE(cluster.wait_for_generation(2));
  EXPECT_THAT(list_member_ids(cluster), ElementsAre(3));
}

TEST(QuorumGeneration, RestoredRecordAdoptsTheMembersSeal) {
  QuorumTestCluster cluster(1, 7);
  const proto::QuorumState backup = cluster.state;
  cluster.get_node(0).is_draining = true;
  ASSERT_TRUE(cluster.wait_for_generation(2));
  const std::vector<NodeId> member_ids = list_member_ids(cluster);
  cluster.crash_controllers();
  cluster.state = backup;
  cluster.get_node(0).is_draining = false;
  cluster.restart_controllers();
  ASSERT_TRUE(cluster.wait_for_generation(2));
  EXPECT_EQ(list_member_ids(cluster), member_ids);
}

TEST(QuorumGeneration, FailedMemberIsReplacedOnce) {
  QuorumTestCluster cluster(1, 7);
  EXPECT_THAT(list_member_ids(cluster), ElementsAre(1, 2, 3, 4, 5));
  const QuorumValues values = stabilize_on_first_members(cluster, 3);
  cluster.workers[0]->crash_process();
  ASSERT_TRUE(cluster.wait_for_generation(2));
  EXPECT_THAT(list_member_ids(cluster), ElementsAre(2, 3, 4, 5, 6));
  EXPECT_EQ(get_start_values(cluster.state), values);
  cluster.workers[0]->restart_process();
  EXPECT_FALSE(cluster.wait_for_generation(3));
}

TEST(QuorumGeneration, TwoLostMembersPauseNothingWithoutControllers) {
  QuorumTestCluster cluster(1, 5);
  ASSERT_TRUE(cluster.make_stable(0, {cluster.get_wall_time()}));
  cluster.simulator.run_for(10ms);
  cluster.crash_controllers();
  cluster.workers[0]->crash_process({.is_silent = true});
  cluster.workers[3]->pause_process();
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(cluster.fetch_bound(0, 2ms));
    cluster.simulator.run_for(100ms);
  }
}

TEST(QuorumGeneration, RestartedMemberDoesNotAnswerInItsOldGeneration) {
  QuorumTestCluster cluster(1, 3);
  const QuorumValues values = stabilize_on_first_members(cluster, 2);
  cluster.crash_controllers();
  cluster.workers[0]->restart_process();
  cluster.simulator.partition_processes(*cluster.clients[1].process, *cluster.workers[1]);
  EXPECT_EQ(cluster.fetch_bound(1), std::nullopt);
  cluster.restart_controllers();
  EXPECT_EQ(cluster.fetch_bound(1), values);
}

TEST(QuorumGeneration, SilentMajorityIsNotReplaced) {
  QuorumTestCluster cluster(1, 8);
  // The controllers name a successor, and lose three members before they send a seal.
  cluster.get_node(0).is_draining = true;
  ASSERT_TRUE(cluster.simulator.run_until([&] { return cluster.state.has_successor(); }));
  for (size_t index = 0; index < 3; ++index) {
    cluster.get_node(index).is_alive = false;
    for (SimulatedProcess* controller : cluster.controllers)
      cluster.simulator.partition_processes(*controller, *cluster.workers[index]);
  }
  for (size_t index = 3; index < 8; ++index)
    cluster.simulator.partition_processes(*cluster.clients[0].process, *cluster.workers[index]);
  for (SimulatedProcess* controller : cluster.controllers)
    cluster.simulator.partition_processes(*controller, *cluster.clients[0].process);
  cluster.simulator.run_for(30s);
  EXPECT_EQ(cluster.state.generation().number(), 1);
  const QuorumValues values{cluster.get_wall_time(1h)};
  ASSERT_TRUE(cluster.make_stable(0, values));
  EXPECT_TRUE(cluster.fetch_bound(1).value().is_at_least(values));
}

TEST(QuorumGeneration, ClientsFinishAReplacementWithoutControllers) {
  QuorumTestCluster cluster(1, 6);
  const QuorumValues values = stabilize_on_first_members(cluster, 3);
  cluster.get_node(0).is_draining = true;
  ASSERT_TRUE(cluster.simulator.run_until([&] { return cluster.state.has_successor(); }));
  // Two members are sealed and one is lost, so no round of generation 1 can end.
  for (size_t index = 2; index < 5; ++index) {
    for (SimulatedProcess* controller : cluster.controllers)
      cluster.simulator.partition_processes(*controller, *cluster.workers[index]);
  }
  cluster.simulator.run_for(100ms);
  cluster.crash_controllers();
  cluster.workers[2]->crash_process();
  EXPECT_EQ(cluster.fetch_bound(1, 20ms), values);
  EXPECT_EQ(cluster.clients[1].quorum->get_generation_number(), 2);
  EXPECT_EQ(cluster.state.generation().number(), 1);
}

TEST(QuorumGeneration, SealedMembersRefuseAClientWithAnOldRecord) {
  QuorumTestCluster cluster(1, 10);
  for (SimulatedProcess* controller : cluster.controllers)
    cluster.simulator.partition_processes(*controller, *cluster.clients[0].process);
  for (size_t index = 0; index < 5; ++index) cluster.get_node(index).is_draining = true;
  ASSERT_TRUE(cluster.simulator.run_until(
      [&] { return cluster.clients[1].quorum->get_generation_number() == 2; }));
  const QuorumValues values{cluster.get_wall_time(1h)};
  ASSERT_TRUE(cluster.make_stable(1, values));
  EXPECT_TRUE(cluster.fetch_bound(0).value().is_at_least(values));
}

TEST(QuorumGeneration, StartValuesSurviveAGenerationWithoutRounds) {
  QuorumTestCluster cluster(1, 15);
  const QuorumValues values = stabilize_on_first_members(cluster, 3);
  for (const uint64_t number : {2, 3}) {
    for (const NodeId id : list_member_ids(cluster)) cluster.map.nodes.at(id).is_draining = true;
    ASSERT_TRUE(cluster.wait_for_generation(number));
  }
  // A client remembers the start values of the generations that it has seen.
  cluster.clients[1].process->restart_process();
  EXPECT_EQ(cluster.fetch_bound(1), values);
}

TEST(QuorumRecovery, FourDisksTolerateAPowerFailureAndOneOldCopy) {
  QuorumTestCluster cluster(1, 5);
  cluster.shard_ceiling = std::nullopt;
  const SimulatedDisk::Image old_image = cluster.workers[0]->get_disk().save_image();
  const QuorumValues values = stabilize_on_first_members(cluster, 3);
  for (SimulatedProcess* worker : cluster.workers) worker->crash_process({.is_power_loss = true});
  cluster.replace_disk(0, old_image);
  cluster.workers[3]->restart_process();
  cluster.workers[4]->restart_process();
  EXPECT_EQ(cluster.fetch_bound(1), std::nullopt);
  cluster.workers[1]->restart_process();
  const Timestamp ceiling = values.timestamp + kQuorumCeilingLead.count();
  EXPECT_EQ(cluster.fetch_bound(1), (QuorumValues{ceiling, ceiling}));
}

TEST(QuorumRecovery, RestartWithoutARebootCountsAsASeal) {
  QuorumTestCluster cluster(1, 5);
  cluster.shard_ceiling = std::nullopt;
  const QuorumValues values = stabilize_on_first_members(cluster, 3);
  for (size_t index = 0; index < 3; ++index) cluster.workers[index]->crash_process();
  cluster.workers[0]->restart_process();
  EXPECT_EQ(cluster.fetch_bound(1), values);
}

TEST(QuorumRecovery, LastWorkerReplacesALostMajority) {
  QuorumTestCluster cluster(1, 3);
  cluster.workers[0]->crash_process();
  cluster.workers[1]->crash_process();
  cluster.get_node(0).is_abandoned = true;
  ASSERT_TRUE(cluster.wait_for_generation(2));
  EXPECT_THAT(list_member_ids(cluster), ElementsAre(3));
}

TEST(QuorumRecovery, EmptyDisksRequireTheCeilingsOfAllShards) {
  QuorumTestCluster cluster(1, 5);
  cluster.shard_ceiling = std::nullopt;
  const QuorumValues values = stabilize_on_first_members(cluster, 3);
  for (size_t index = 0; index < 3; ++index) cluster.replace_disk(index, {});
  EXPECT_EQ(cluster.fetch_bound(1), std::nullopt);
  cluster.shard_ceiling = values.timestamp;
  EXPECT_TRUE(cluster.fetch_bound(1).value().is_at_least(values));
  EXPECT_EQ(cluster.state.shard_recovery_generation(), 2);
}

TEST(QuorumRecovery, LostMajorityIsReplacedOnceItIsAbandoned) {
  QuorumTestCluster cluster(1, 8);
  const QuorumValues values = stabilize_on_first_members(cluster, 3);
  for (size_t index = 0; index < 3; ++index) cluster.workers[index]->crash_process();
  EXPECT_EQ(cluster.fetch_bound(1), std::nullopt);
  for (size_t index = 0; index < 3; ++index) cluster.get_node(index).is_abandoned = true;
  ASSERT_TRUE(cluster.wait_for_generation(2));
  // No shard knew of these values, so their client must make them stable again.
  EXPECT_FALSE(cluster.clients[0].quorum->get_stable_values().is_at_least(values));
  cluster.simulator.heal_partitions();
  ASSERT_TRUE(cluster.make_stable(0, values));
  EXPECT_EQ(cluster.fetch_bound(1), values);
}

// Client 0 is a coordinator that reaches no controller, and client 1 a worker that it calls.
class QuorumFence : public testing::TestWithParam<bool> {
 protected:
  QuorumFence() {
    for (SimulatedProcess* controller : cluster_.controllers)
      cluster_.simulator.partition_processes(*controller, *coordinator_.process);
    worker_.rpc_node->register_handler<proto::ShardCeilingRequest>(
        [this](const proto::ShardCeilingRequest& /*request*/, RpcCaller caller) {
          worker_.rpc_node->send_response(caller, proto::ShardCeilingResponse());
        });
  }

  void call_worker() {
    RpcPeer& peer = coordinator_.rpc_node->get_peer(worker_.process->get_name() + ":1", 0);
    const proto::ShardCeilingRequest request;
    EXPECT_FALSE(cluster_.simulator
                     .run_task(coordinator_.get_loop(),
                               peer.call_method<proto::ShardCeilingResponse>(request))
                     .error);
  }

  QuorumTestCluster cluster_{1, 1};
  const QuorumTestCluster::Client& coordinator_ = cluster_.clients[0];
  const QuorumTestCluster::Client& worker_ = cluster_.clients[1];
};

TEST_P(QuorumFence, PrecedesTheResponsesOfAWorker) {
  const QuorumValues values = stabilize_on_first_members(cluster_, 1);
  if (GetParam()) call_worker();
  cluster_.replace_disk(0, {});
  ASSERT_TRUE(
      cluster_.simulator.run_until([&] { return worker_.quorum->get_generation_number() == 2; }));
  call_worker();
  EXPECT_FALSE(coordinator_.quorum->is_stable(values));
  EXPECT_FALSE(coordinator_.quorum->is_snapshot_valid(1));
}

INSTANTIATE_TEST_SUITE_P(OnOpenConnection, QuorumFence, testing::Bool());

TEST(QuorumRecovery, DelayedRepliesMakeNothingStableAfterTheFence) {
  QuorumTestCluster cluster(1, 1);
  const QuorumTestCluster::Client& client = cluster.clients[0];
  const QuorumValues values{stabilize_on_first_members(cluster, 1).timestamp + 1};
  cluster.simulator.block_link(*cluster.workers[0], *client.process);
  ASSERT_FALSE(cluster.make_stable(0, values, 10ms));
  proto::QuorumState fenced_state = cluster.state;
  fenced_state.set_shard_recovery_generation(2);
  client.quorum->set_state(fenced_state);
  cluster.simulator.heal_partitions();
  EXPECT_FALSE(cluster.make_stable(0, values, 1s));
}

}  // namespace
}  // namespace tessera
