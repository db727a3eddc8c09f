#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metadata/map_file.h"
#include "simulation/controller/controller_test_cluster.h"

namespace tessera {
namespace {

using proto::AdminRequest;
using proto::ShardMove;
using testing::HasSubstr;

class MoveTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.allows_moves = true;
    ASSERT_TRUE(cluster_.wait_until_ready());
    spare_ = &cluster_.add_node("worker-5", NodeRole::kWorker);
    ASSERT_TRUE(cluster_.wait_until_ready());
  }

  size_t count_moves(ShardMove::Phase phase) {
    const auto outcome = cluster_.start_request(AdminRequest::LIST_MOVES);
    EXPECT_EQ(cluster_.wait_for_outcome(outcome), "");
    return std::ranges::count(outcome->response.moves(), phase, &ShardMove::phase);
  }
  [[nodiscard]] bool has_replica(ShardId shard_id, const TestNode& worker) const {
    return std::ranges::count(cluster_.get_map().shards[shard_id].replicas, worker.get_id()) > 0;
  }

  ControllerTestCluster cluster_{1, {.shard_count = 1600}};
  Simulator& simulator_ = cluster_.simulator;
  TestNode* spare_ = nullptr;
};

TEST_F(MoveTest, TakesEachStepOnlyAfterThePreviousOne) {
  TestNode& source = *cluster_.workers[0];
  const ShardPlacement& shard = cluster_.get_map().shards[0];
  ASSERT_EQ(shard.primary, source.get_id());
  source.can_add_members = source.can_drain = false;
  const auto outcome = cluster_.start_request(AdminRequest::MOVE_SHARD, spare_->name, 0);
  simulator_.run_for(20s);
  EXPECT_TRUE(has_replica(0, *spare_));
  EXPECT_EQ(shard.transfer_target, 0);

  source.can_add_members = true;
  simulator_.run_for(20s);
  EXPECT_EQ(shard.transfer_target, spare_->get_id());
  EXPECT_EQ(shard.primary, source.get_id());

  cluster_.workers[1]->is_lagging = cluster_.workers[2]->is_lagging = true;
  source.can_drain = true;
  simulator_.run_for(20s);
  EXPECT_EQ(shard.primary, spare_->get_id());
  EXPECT_TRUE(has_replica(0, source));
  EXPECT_FALSE(outcome->error.has_value());

  cluster_.workers[1]->is_lagging = false;
  EXPECT_EQ(cluster_.wait_for_outcome(outcome), "");
  EXPECT_FALSE(has_replica(0, source));
}

TEST_F(MoveTest, OnlyTheWorkersOfAShardSyncItsMove) {
  const auto count_syncs = [](const TestNode* worker) {
    return worker->process->get_disk().get_sync_count();
  };
  const TestNode* source = cluster_.workers[0];
  const TestNode* other = *std::ranges::find_if(
      cluster_.workers, [this](const TestNode* worker) { return !has_replica(0, *worker); });
  const uint64_t source_count = count_syncs(source);
  const uint64_t other_count = count_syncs(other);
  ASSERT_EQ(
      cluster_.wait_for_outcome(cluster_.start_request(AdminRequest::MOVE_SHARD, spare_->name, 0)),
      "");
  EXPECT_EQ(count_syncs(source), source_count + 3);
  EXPECT_EQ(count_syncs(other), other_count);
}

TEST(MapFile, SavesADeltaThatSkipsVersions) {
  proto::ClusterMapDelta whole_map;
  whole_map.set_version(1);
  whole_map.add_shards()->add_replicas(1);
  proto::ClusterMapDelta delta = whole_map;
  delta.mutable_shards(0)->set_replicas_version(2);
  delta.set_version(2);
  EXPECT_FALSE(must_save_delta(delta, whole_map, /*worker_id=*/2));
  delta.set_version(3);
  EXPECT_TRUE(must_save_delta(delta, whole_map, /*worker_id=*/2));
}

TEST_F(MoveTest, RebalanceSlowsDownWhileRequestsAreDelayed) {
  for (TestNode* worker : cluster_.workers) worker->can_add_members = false;
  spare_->sync_delay = 1ms;
  simulator_.run_for(2s);
  spare_->sync_delay = 20ms;
  simulator_.run_for(1s);
  cluster_.start_request(AdminRequest::REBALANCE);
  simulator_.run_for(1s);
  EXPECT_EQ(count_moves(ShardMove::COPYING), 1);
  spare_->sync_delay = 1ms;
  simulator_.run_for(3s);
  EXPECT_EQ(count_moves(ShardMove::COPYING), 8);
}

TEST_F(MoveTest, BoundsConcurrentCopiesAndCancelsAllMoves) {
  for (TestNode* worker : cluster_.workers) worker->can_add_members = false;
  const auto outcome = cluster_.start_request(AdminRequest::REBALANCE);
  simulator_.run_for(3s);
  EXPECT_EQ(count_moves(ShardMove::COPYING), 32);
  EXPECT_GT(count_moves(ShardMove::QUEUED), 800);

  EXPECT_EQ(cluster_.wait_for_outcome(cluster_.start_request(AdminRequest::CANCEL_ALL_MOVES)), "");
  EXPECT_THAT(cluster_.wait_for_outcome(outcome), HasSubstr("was canceled"));
  for (ShardId id = 0; id < 1600; ++id) ASSERT_FALSE(has_replica(id, *spare_));
}

TEST_F(MoveTest, CopiesFewLargeShardsAtATime) {
  for (TestNode* worker : cluster_.workers) {
    worker->can_add_members = false;
    worker->shard_size_bytes = 200 << 20;
  }
  cluster_.start_request(AdminRequest::REBALANCE);
  simulator_.run_for(3s);
  EXPECT_EQ(count_moves(ShardMove::COPYING), 2);
}

TEST_F(MoveTest, DrainsThroughControllerRestartsWithABoundedHistory) {
  const auto outcome = cluster_.start_request(AdminRequest::DRAIN_WORKER, "worker-1");
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    simulator_.run_for(3s);
    cluster_.controllers[cluster_.find_leader()]->restart_process();
    cluster_.workers[0]->process->restart_process();
  }
  EXPECT_EQ(cluster_.wait_for_outcome(outcome), "");
  EXPECT_EQ(outcome->response.operation().move_count(), 1200);
  EXPECT_EQ(count_moves(ShardMove::DONE), 1000);
  for (ShardId id = 0; id < 1600; ++id) ASSERT_FALSE(has_replica(id, *cluster_.workers[0]));
}

TEST_F(MoveTest, ReportsAReadyClusterWhileShardsMove) {
  const auto outcome = cluster_.start_request(AdminRequest::REBALANCE);
  for (int poll_count = 0; poll_count < 20; ++poll_count) {
    ASSERT_TRUE(cluster_.wait_until_ready(50ms));
  }
  EXPECT_FALSE(outcome->error.has_value());
}

TEST_F(MoveTest, RunsMovesOfOneShardInTurn) {
  const auto first = cluster_.start_request(AdminRequest::MOVE_SHARD, spare_->name, 0);
  simulator_.run_for(100ms);
  const auto second = cluster_.start_request(AdminRequest::MOVE_SHARD, "worker-1", 0);
  EXPECT_EQ(cluster_.wait_for_outcome(first), "");
  EXPECT_EQ(cluster_.wait_for_outcome(second), "");
  EXPECT_EQ(count_moves(ShardMove::DONE), 2);
  EXPECT_EQ(cluster_.count_primaries(*spare_), 0);
}

TEST_F(MoveTest, FailsWithoutAController) {
  for (SimulatedProcess* controller : cluster_.controllers) controller->crash_process();
  EXPECT_THAT(cluster_.wait_for_outcome(cluster_.start_request(AdminRequest::REBALANCE)),
              HasSubstr("no leading controller"));
}

TEST_F(MoveTest, AdoptsThePlacementOfAWorkerThatReportsAfterTheRecovery) {
  const MetadataRecords backup = cluster_.metadata.get_records();
  // These two nodes miss the move.
  TestNode& uninformed_worker = *cluster_.workers[0];
  uninformed_worker.process->crash_process();
  cluster_.coordinator->process->crash_process();
  ASSERT_EQ(
      cluster_.wait_for_outcome(cluster_.start_request(AdminRequest::MOVE_SHARD, spare_->name, 1)),
      "");
  const std::vector<NodeId> replicas = cluster_.get_map().shards[1].replicas;

  simulator_.run_for(1s);
  for (SimulatedProcess* controller : cluster_.controllers) controller->restart_process();
  for (const TestNode& node : cluster_.nodes) node.process->crash_process();
  cluster_.metadata.restore_records(backup);
  cluster_.forget_maps();
  uninformed_worker.process->restart_process();
  // Each registration raises the version, until it no longer shows that the metadata is outdated.
  for (int restart_count = 0; restart_count < 30; ++restart_count) {
    cluster_.coordinator->process->restart_process();
    simulator_.run_for(500ms);
  }
  ASSERT_FALSE(has_replica(1, *spare_));

  cluster_.forget_maps();
  spare_->process->restart_process();
  ASSERT_TRUE(simulator_.run_until([&] { return spare_->client->get_view(0).has_map(); }));
  EXPECT_EQ(spare_->client->get_view(0).get_map().shards[1].replicas, replicas);
}

TEST(ReplicaCount, RestoredMetadataResumesNoReplacedRequest) {
  ControllerTestCluster cluster(1);
  cluster.allows_moves = true;
  ASSERT_TRUE(cluster.wait_until_ready());
  const auto set_replica_count = [&](int replica_count) {
    AdminRequest request;
    request.set_kind(AdminRequest::SET_REPLICA_COUNT);
    request.set_replica_count(replica_count);
    return cluster.start_request(request);
  };
  cluster.workers[0]->is_lagging = true;
  cluster.simulator.run_for(1s);
  const auto reduction = set_replica_count(1);
  cluster.simulator.run_for(5s);
  const MetadataRecords backup = cluster.metadata.get_records();
  const auto increase = set_replica_count(3);
  EXPECT_THAT(cluster.wait_for_outcome(reduction), HasSubstr("a later request"));
  cluster.workers[0]->is_lagging = false;
  ASSERT_EQ(cluster.wait_for_outcome(increase), "");
  cluster.simulator.run_for(1s);

  for (SimulatedProcess* controller : cluster.controllers) controller->restart_process();
  cluster.metadata.restore_records(backup);
  cluster.simulator.run_for(30s);
  for (const ShardPlacement& shard : cluster.get_map().shards) ASSERT_EQ(shard.replicas.size(), 3);
}

TEST_F(MoveTest, RejectsWorkersWhoseClusterWasCreatedAgain) {
  for (const TestNode& node : cluster_.nodes) node.process->crash_process();
  cluster_.metadata.restore_records({});
  for (SimulatedProcess* controller : cluster_.controllers) controller->restart_process();
  cluster_.forget_maps();
  for (int index = 0; index < 4; ++index)
    cluster_.add_node(fmt::format("new-{}", index), NodeRole::kWorker);
  ASSERT_TRUE(cluster_.wait_until_ready());
  spare_->process->restart_process();
  simulator_.run_for(1s);
  EXPECT_THAT(spare_->process->get_termination_reason(), HasSubstr("another cluster"));
}

}  // namespace
}  // namespace tessera
