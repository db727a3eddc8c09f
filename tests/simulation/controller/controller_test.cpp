#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "controller/leader_election.h"
#include "simulation/controller/controller_test_cluster.h"
#include "simulation/environment.h"

namespace tessera {
namespace {

using testing::HasSubstr;

constexpr size_t kPrimariesPerWorker = 12;

Epoch find_min_epoch(const ClusterMap& map) {
  return std::ranges::min(map.shards, {}, &ShardPlacement::epoch).epoch;
}

Epoch find_max_epoch(const ClusterMap& map) {
  return std::ranges::max(map.shards, {}, &ShardPlacement::epoch).epoch;
}

class ControllerTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster_.wait_until_ready()); }

  void expect_balanced_primaries() {
    for (const TestNode* worker : cluster_.workers) {
      EXPECT_EQ(cluster_.count_primaries(*worker), kPrimariesPerWorker) << worker->name;
    }
  }

  bool wait_until_deposed(const TestNode& worker, Duration timeout) {
    return simulator_.run_until([&] { return cluster_.count_primaries(worker) == 0; }, timeout);
  }

  ControllerTestCluster cluster_{1};
  Simulator& simulator_ = cluster_.simulator;
  TestNode& worker_ = *cluster_.workers[0];
};

TEST(ControllerBootstrap, WaitsForTheConfiguredWorkerCount) {
  ControllerTestCluster cluster(1);
  cluster.workers[3]->process->crash_process();
  cluster.simulator.run_for(10s);
  EXPECT_TRUE(cluster.fetch_status().is_leader());
  EXPECT_FALSE(cluster.workers[0]->client->get_view(0).has_map());

  cluster.workers[3]->process->restart_process();
  ASSERT_TRUE(cluster.wait_until_ready());
  EXPECT_EQ(cluster.get_map().shards.size(), 48);
  EXPECT_EQ(find_min_epoch(cluster.get_map()), 1);
  EXPECT_EQ(find_max_epoch(cluster.get_map()), 1);
}

TEST(ControllerBootstrap, StoresTheLargestShardCountInOneTransaction) {
  ControllerTestCluster cluster(1, {.worker_count = 8, .shard_count = 8192, .replica_count = 7});
  ASSERT_TRUE(cluster.wait_until_ready());
  for (SimulatedProcess* controller : cluster.controllers) controller->restart_process();
  ASSERT_TRUE(cluster.wait_until_ready());
  EXPECT_EQ(cluster.fetch_status().shard_count(), 8192);
}

TEST_F(ControllerTest, SpreadsThePrimariesOfASilentWorkerAndReturnsThem) {
  worker_.process->crash_process({.is_silent = true});
  simulator_.run_for(1200ms);
  EXPECT_TRUE(cluster_.get_map().nodes.at(worker_.get_id()).is_alive);
  simulator_.run_for(600ms);
  ASSERT_EQ(cluster_.count_primaries(worker_), 0);
  EXPECT_FALSE(cluster_.get_map().nodes.at(worker_.get_id()).is_alive);
  for (size_t index = 1; index < 4; ++index) {
    EXPECT_NEAR(cluster_.count_primaries(*cluster_.workers[index]), 16, 1);
  }

  worker_.process->restart_process();
  simulator_.run_for(2500ms);
  EXPECT_EQ(cluster_.count_primaries(worker_), 0);
  simulator_.run_for(1500ms);
  expect_balanced_primaries();
}

TEST_F(ControllerTest, ReturnsAPrimaryAsSoonAsItsShardIsDrained) {
  worker_.process->crash_process();
  ASSERT_TRUE(wait_until_deposed(worker_, 2s));
  for (TestNode* worker : cluster_.workers) worker->can_drain = false;
  worker_.process->restart_process();
  simulator_.run_for(10s);
  EXPECT_EQ(cluster_.count_primaries(worker_), 0);
  EXPECT_EQ(std::ranges::count(cluster_.get_map().shards, worker_.get_id(),
                               &ShardPlacement::transfer_target),
            kPrimariesPerWorker);

  for (TestNode* worker : cluster_.workers) {
    worker->can_drain = true;
    worker->client->request_heartbeat();
  }
  simulator_.run_for(30ms);
  expect_balanced_primaries();
}

TEST_F(ControllerTest, AvoidsLaggingReplicas) {
  TestNode& lagging_worker = *cluster_.workers[1];
  lagging_worker.is_lagging = true;
  // The controller learns of it from the next heartbeat.
  simulator_.run_for(2 * kHeartbeatInterval);
  worker_.process->crash_process();
  ASSERT_TRUE(wait_until_deposed(worker_, 2s));
  EXPECT_EQ(cluster_.count_primaries(lagging_worker), kPrimariesPerWorker);

  worker_.is_lagging = true;
  worker_.process->restart_process();
  simulator_.run_for(20s);
  EXPECT_EQ(cluster_.count_primaries(worker_), 0);
  worker_.is_lagging = false;
  simulator_.run_for(4s);
  expect_balanced_primaries();
}

TEST_F(ControllerTest, KeepsThePrimaryOfAShardWithoutAMajority) {
  const std::set failed_ids = {cluster_.workers[0]->get_id(), cluster_.workers[1]->get_id()};
  cluster_.workers[0]->process->crash_process();
  cluster_.workers[1]->process->crash_process();
  simulator_.run_for(5s);
  for (const ShardPlacement& shard : cluster_.get_map().shards) {
    const auto failed_count =
        std::ranges::count_if(shard.replicas, [&](NodeId id) { return failed_ids.contains(id); });
    if (failed_count == 2) {
      EXPECT_EQ(shard.epoch, 1);
    } else {
      EXPECT_FALSE(failed_ids.contains(shard.primary));
    }
  }
  EXPECT_LT(cluster_.fetch_status().serving_shard_count(), 48);
}

TEST_F(ControllerTest, RaisesTheEpochsOfARestartedPrimary) {
  const uint64_t incarnation = worker_.client->get_view(0).get_local_incarnation();
  worker_.process->restart_process();
  ASSERT_TRUE(cluster_.wait_until_ready());
  EXPECT_GT(worker_.client->get_view(1).get_local_incarnation(), incarnation);
  for (const ShardPlacement& shard : cluster_.get_map().shards) {
    EXPECT_EQ(shard.epoch > 1, shard.replicas.front() == worker_.get_id());
  }
}

TEST_F(ControllerTest, KeepsThePlacementAcrossARestartOfEveryProcess) {
  for (SimulatedProcess* controller : cluster_.controllers) controller->restart_process();
  for (const TestNode& node : cluster_.nodes) node.process->restart_process();
  ASSERT_TRUE(cluster_.wait_until_ready(1500ms));
  expect_balanced_primaries();
  EXPECT_EQ(find_min_epoch(cluster_.get_map()), 2);
}

TEST_F(ControllerTest, MovesNoPrimaryBecauseOfItsOwnFaults) {
  for (const Duration duration : {1s, 2s, 3s, 10s}) {
    SimulatedProcess& paused_leader = *cluster_.controllers[cluster_.find_leader()];
    paused_leader.pause_process();
    simulator_.run_for(duration);
    paused_leader.resume_process();
    simulator_.run_for(3s);

    cluster_.controllers[cluster_.find_leader()]->restart_process();
    simulator_.run_for(3s);

    simulator_.isolate_process(*cluster_.controllers[cluster_.find_leader()]);
    simulator_.run_for(duration);
    simulator_.heal_partitions();
    ASSERT_TRUE(cluster_.wait_until_ready());
    EXPECT_EQ(find_max_epoch(cluster_.get_map()), 1) << "duration=" << duration.count();
  }
}

TEST_F(ControllerTest, MovesNoPrimaryWhenItLosesAllWorkersAtSlightlyDifferentTimes) {
  SimulatedProcess& leader = *cluster_.controllers[cluster_.find_leader()];
  for (const TestNode* worker : cluster_.workers) {
    simulator_.block_link(*worker->process, leader);
    simulator_.run_for(150ms);
  }
  simulator_.run_for(2s);
  EXPECT_EQ(find_max_epoch(cluster_.get_map()), 1);
}

TEST_F(ControllerTest, IgnoresADelayedRegistrationOfADeadProcess) {
  proto::NodeHeartbeatRequest registration;
  write_version_range({}, *registration.mutable_node());
  registration.set_replaced_incarnation(worker_.client->get_view(0).get_local_incarnation());
  registration.mutable_node()->set_id(worker_.get_id());
  registration.mutable_node()->set_name(worker_.name);
  registration.mutable_node()->set_process_token(1);
  worker_.process->restart_process();
  ASSERT_TRUE(cluster_.wait_until_ready());

  for (int attempt = 0; attempt < 10; ++attempt) {
    cluster_.inject_heartbeat(registration);
    simulator_.run_for(130ms);
  }
  EXPECT_EQ(worker_.process->get_termination_reason(), "");
}

TEST_F(ControllerTest, WaitsForTheWorkersBeforeItAllocatesFromRestoredMetadata) {
  const MetadataRecords backup = cluster_.metadata.get_records();
  cluster_.coordinator->process->restart_process();
  ASSERT_TRUE(cluster_.wait_until_ready());

  for (const TestNode* worker : cluster_.workers) worker->process->pause_process();
  for (SimulatedProcess* controller : cluster_.controllers) controller->restart_process();
  cluster_.metadata.restore_records(backup);
  cluster_.coordinator->process->restart_process();
  simulator_.run_for(1s);
  for (const TestNode* worker : cluster_.workers) worker->process->resume_process();
  ASSERT_TRUE(cluster_.wait_until_ready());
}

Task<> write_across_restores(SimulatedMetadataService& service, LeaderElection& election,
                             bool& is_finished) {
  co_await election.acquire_leadership();
  const MetadataRecords backup = service.get_records();
  service.restore_records({});
  EXPECT_FALSE(co_await election.write_as_leader({}));
  co_await election.acquire_leadership();
  service.restore_records(backup);
  EXPECT_FALSE(co_await election.write_as_leader({{"state", "mixed"}}));
  EXPECT_EQ(service.get_records(), backup);
  is_finished = true;
}

// The leader writes only the changed records, so a write on top of a backup would mix two states.
// A store that was emptied before the restore has issued the backup's revision a second time.
TEST(LeaderElection, RefusesToWriteOnTopOfARestoredBackup) {
  Simulator simulator(1);
  SimulatedMetadataService service(1);
  EventLoop& loop = simulator.add_process("controller", 1).get_loop(0);
  SimulatedMetadataStore store(service, loop);
  LeaderElection election(loop, store, "leader", "controller");
  bool is_finished = false;
  loop.spawn_task(write_across_restores(service, election, is_finished));
  EXPECT_TRUE(simulator.run_until([&] { return is_finished; }, 10s));
}

TEST_F(ControllerTest, FailsOverThroughTheStandby) {
  cluster_.controllers[cluster_.find_leader()]->crash_process({.is_silent = true});
  worker_.process->crash_process();
  EXPECT_TRUE(wait_until_deposed(worker_, 4500ms));
}

TEST_F(ControllerTest, ReplacesALeaderThatMostWorkersCannotReach) {
  const size_t leader_index = cluster_.find_leader();
  SimulatedProcess& leader = *cluster_.controllers[leader_index];
  simulator_.partition_processes(leader, *cluster_.workers[1]->process);
  simulator_.partition_processes(leader, *cluster_.workers[2]->process);
  simulator_.run_for(10s);
  EXPECT_EQ(cluster_.find_leader(), leader_index);

  simulator_.partition_processes(leader, *cluster_.workers[3]->process);
  worker_.process->crash_process();
  EXPECT_TRUE(wait_until_deposed(worker_, 10s));
  EXPECT_NE(cluster_.find_leader(), leader_index);
}

TEST_F(ControllerTest, YieldsLeadershipWhenItLosesTheMetadataStore) {
  const size_t leader_index = cluster_.find_leader();
  cluster_.stores[leader_index]->set_reachable(false);
  simulator_.run_for(5s);
  cluster_.stores[leader_index]->set_reachable(true);
  simulator_.run_for(5s);
  EXPECT_NE(cluster_.find_leader(), leader_index);
  EXPECT_EQ(find_max_epoch(cluster_.get_map()), 1);
}

TEST_F(ControllerTest, PublishesNothingWhileTheMetadataStoreIsDown) {
  const uint64_t version = cluster_.get_map().version;
  cluster_.metadata.set_available(false);
  worker_.process->crash_process();
  cluster_.workers[1]->process->restart_process();
  simulator_.run_for(10s);
  EXPECT_EQ(cluster_.get_map().version, version);
  EXPECT_FALSE(cluster_.workers[1]->client->get_view(0).has_map());

  cluster_.metadata.set_available(true);
  EXPECT_TRUE(cluster_.wait_until_ready());
}

TEST_F(ControllerTest, RaisesCountersAfterTheMetadataIsRestoredOrLost) {
  for (const MetadataRecords& backup : {cluster_.metadata.get_records(), MetadataRecords()}) {
    worker_.process->restart_process();
    cluster_.coordinator->process->restart_process();
    simulator_.run_for(5s);
    const Epoch max_epoch = find_max_epoch(cluster_.get_map());
    // A worker without data must not change the placement, although its name sorts first.
    cluster_.add_node(fmt::format("added-{}", max_epoch), NodeRole::kWorker);
    simulator_.run_for(1s);

    for (SimulatedProcess* controller : cluster_.controllers) controller->restart_process();
    cluster_.metadata.restore_records(backup);
    for (const TestNode& node : cluster_.nodes) {
      node.process->crash_process({.is_power_loss = true});
      node.process->restart_process();
    }
    ASSERT_TRUE(cluster_.wait_until_ready());
    EXPECT_GT(find_min_epoch(cluster_.get_map()), max_epoch);
  }
}

TEST_F(ControllerTest, ExitsOnAnUnknownMetadataFormat) {
  MetadataRecords records = cluster_.metadata.get_records();
  records.at("tessera/tessera/state/header") += "\x08\x63";
  cluster_.metadata.restore_records(records);
  SimulatedProcess& leader = *cluster_.controllers[cluster_.find_leader()];
  leader.restart_process();
  simulator_.run_for(1s);
  EXPECT_THAT(leader.get_termination_reason(), HasSubstr("format version is 99; expected 4"));
}

TEST_F(ControllerTest, AddsALateWorkerWithoutShards) {
  const TestNode& added_worker = cluster_.add_node("worker-5", NodeRole::kWorker);
  ASSERT_TRUE(cluster_.wait_until_ready());
  EXPECT_EQ(worker_.client->get_view(1).get_map().nodes.at(added_worker.get_id()).rpc_address,
            "worker-5:1");
  expect_balanced_primaries();
}

TEST_F(ControllerTest, TerminatesProcessesWithConflictingNames) {
  const TestNode& wrong_role = cluster_.add_node("worker-2", NodeRole::kCoordinator, "host-a");
  const TestNode& successor = cluster_.add_node("worker-1", NodeRole::kWorker, "host-b");
  simulator_.run_for(2s);
  EXPECT_THAT(wrong_role.process->get_termination_reason(), HasSubstr("another role"));
  EXPECT_THAT(worker_.process->get_termination_reason(), HasSubstr("newer process at host-b:1"));
  EXPECT_TRUE(successor.process->is_running());
}

TEST_F(ControllerTest, TerminatesAReplacedCoordinatorThatCouldReachOnlyWorkers) {
  SimulatedProcess& replaced = *cluster_.coordinator->process;
  for (SimulatedProcess* controller : cluster_.controllers) {
    simulator_.partition_processes(replaced, *controller);
  }
  const TestNode& successor =
      cluster_.add_node(cluster_.coordinator->name, NodeRole::kCoordinator, "host-b");
  simulator_.run_for(3s);
  simulator_.heal_partitions();
  simulator_.run_for(5s);
  EXPECT_THAT(replaced.get_termination_reason(), HasSubstr("newer process at host-b:1"));
  EXPECT_TRUE(successor.process->is_running());
  const uint64_t map_version = cluster_.get_map().version;
  simulator_.run_for(5s);
  EXPECT_EQ(cluster_.get_map().version, map_version);
}

TEST_F(ControllerTest, RemovedCoordinatorExitsWithoutAController) {
  for (SimulatedProcess* controller : cluster_.controllers) {
    simulator_.partition_processes(*cluster_.coordinator->process, *controller);
  }
  simulator_.run_for(3s);
  ASSERT_EQ(cluster_.wait_for_outcome(cluster_.start_request(proto::AdminRequest::REMOVE_NODE,
                                                             cluster_.coordinator->name, 0)),
            "");
  simulator_.run_for(500ms);
  EXPECT_THAT(cluster_.coordinator->process->get_termination_reason(), HasSubstr("removed"));
}

// Coordinators derive the last abandonment from the node records.
TEST_F(ControllerTest, KeepsTheRecordOfAnAbandonedWorkerAfterManyRemovals) {
  const auto run_request = [&](proto::AdminRequest::Kind kind, const TestNode& node) {
    return cluster_.wait_for_outcome(cluster_.start_request(kind, node.name));
  };
  cluster_.allows_moves = true;
  worker_.process->crash_process();
  simulator_.run_for(5s);
  ASSERT_EQ(run_request(proto::AdminRequest::ABANDON_WORKER, worker_), "");
  ASSERT_EQ(run_request(proto::AdminRequest::DRAIN_WORKER, worker_), "");
  ASSERT_EQ(run_request(proto::AdminRequest::REMOVE_NODE, worker_), "");
  const uint64_t abandonment_version =
      cluster_.coordinator->client->get_view(0).get_map().abandonment_version;
  ASSERT_GT(abandonment_version, 0);
  for (int index = 0; index < 101; ++index) {
    const TestNode& node =
        cluster_.add_node(fmt::format("removed-{}", index), NodeRole::kCoordinator);
    simulator_.run_for(300ms);
    node.process->crash_process();
    simulator_.run_for(3s);
    ASSERT_EQ(run_request(proto::AdminRequest::REMOVE_NODE, node), "");
  }
  const TestNode& node = cluster_.add_node("new-coordinator", NodeRole::kCoordinator);
  simulator_.run_for(2s);
  EXPECT_EQ(node.client->get_view(0).get_map().abandonment_version, abandonment_version);
}

TEST_F(ControllerTest, RestoredMetadataDoesNotReviveAReplacedWorker) {
  const MetadataRecords backup = cluster_.metadata.get_records();
  worker_.process->pause_process();
  const TestNode& successor = cluster_.add_node(worker_.name, NodeRole::kWorker, "host-b");
  simulator_.run_for(5s);
  successor.process->crash_process();
  cluster_.metadata.restore_records(backup);
  for (SimulatedProcess* controller : cluster_.controllers) controller->restart_process();
  worker_.process->resume_process();
  simulator_.run_for(8s);
  EXPECT_THAT(worker_.process->get_termination_reason(), HasSubstr("newer process at host-b:1"));
}

TEST_F(ControllerTest, HorizonTrailsAJumpOfAllClocks) {
  cluster_.start_quorum_members();
  simulator_.run_for(15s);
  const Timestamp snapshot = worker_.process->get_loop(0).get_wall_time();
  for (const TestNode* worker : cluster_.workers) worker->process->shift_wall_clock(1h);
  simulator_.run_for(10s);
  EXPECT_LE(worker_.client->get_garbage_collection_horizon(), snapshot);
  simulator_.run_for(4s);
  EXPECT_GT(worker_.client->get_garbage_collection_horizon(), snapshot);
}

TEST_F(ControllerTest, HoldsTheHorizonBelowLiveSnapshots) {
  cluster_.start_quorum_members();
  EventLoop& worker_loop = worker_.process->get_loop(0);
  const Timestamp snapshot = worker_loop.get_wall_time();
  cluster_.coordinator->oldest_snapshot = snapshot;
  simulator_.run_for(30s);
  EXPECT_GT(worker_.client->get_garbage_collection_horizon(), 0);
  EXPECT_LE(worker_.client->get_garbage_collection_horizon(), snapshot);

  // A new leader has no report from the paused coordinator, and waits for one.
  cluster_.coordinator->process->pause_process();
  cluster_.controllers[cluster_.find_leader()]->restart_process();
  simulator_.run_for(8s);
  EXPECT_LE(worker_.client->get_garbage_collection_horizon(), snapshot);
  simulator_.run_for(4s);
  EXPECT_GT(worker_.client->get_garbage_collection_horizon(), snapshot);
  EXPECT_LT(worker_.client->get_garbage_collection_horizon(),
            worker_loop.get_wall_time() - Duration(10s).count());
}

TEST_F(ControllerTest, VacuumHorizonTrailsTheOldestReport) {
  cluster_.start_quorum_members();
  EventLoop& worker_loop = worker_.process->get_loop(0);
  simulator_.run_for(15s);
  const Timestamp start_timestamp = worker_loop.get_wall_time();
  simulator_.run_for(2500ms);
  EXPECT_LE(worker_.client->get_vacuum_horizon(), start_timestamp);
  simulator_.run_for(2s);
  EXPECT_GT(worker_.client->get_vacuum_horizon(), start_timestamp);

  // The coordinator can have taken a snapshot after its last report.
  const Timestamp snapshot = worker_loop.get_wall_time();
  cluster_.coordinator->process->pause_process();
  simulator_.run_for(9s);
  EXPECT_LE(worker_.client->get_vacuum_horizon(), snapshot);
  simulator_.run_for(2s);
  EXPECT_GT(worker_.client->get_vacuum_horizon(), snapshot);
}

// Returns the hash of the simulation's trace.
uint64_t run_random_faults(uint64_t seed) {
  ControllerTestCluster cluster(seed);
  Simulator& simulator = cluster.simulator;
  cluster.metadata.set_options({.max_latency = 50ms, .failure_probability = 0.1});
  std::vector<SimulatedProcess*> processes = cluster.controllers;
  for (const TestNode& node : cluster.nodes) processes.push_back(node.process);
  const auto draw_process = [&]() -> SimulatedProcess& {
    return *processes[simulator.generate_random() % processes.size()];
  };

  for (int step = 0; step < 40; ++step) {
    SimulatedProcess& process = draw_process();
    switch (simulator.generate_random() % 8) {
      case 0:
        process.crash_process({.is_silent = simulator.generate_boolean(0.5)});
        break;
      case 1:
        if (process.is_running()) process.pause_process();
        break;
      case 2:
        simulator.block_link(process, draw_process());
        break;
      case 3:
        simulator.heal_partitions();
        process.resume_process();
        break;
      case 4:
        cluster.metadata.set_available(simulator.generate_boolean(0.7));
        break;
      default:
        process.restart_process();
    }
    simulator.run_for(simulator.generate_duration(0s, 2s));
  }

  simulator.heal_partitions();
  cluster.metadata.set_available(true);
  for (SimulatedProcess* process : processes) {
    EXPECT_EQ(process->get_termination_reason(), "");
    process->is_running() ? process->resume_process() : process->restart_process();
  }
  simulator.run_for(15s);
  EXPECT_TRUE(cluster.wait_until_ready());
  for (const TestNode* worker : cluster.workers) {
    EXPECT_EQ(cluster.count_primaries(*worker), kPrimariesPerWorker);
  }
  return simulator.get_trace_hash();
}

// Its nodes' interval of 2 s exceeds the timeout of heartbeats.
class IdleCluster : public testing::Test, public ControllerTestCluster {
 protected:
  IdleCluster() : ControllerTestCluster(1, {.worker_count = 400, .shard_count = 400}) {}

  void SetUp() override {
    ASSERT_TRUE(wait_until_ready());
    simulator.run_for(15s);
  }
};

TEST_F(IdleCluster, SurvivesALostConnectionAndALostLeaderWithoutAMapChange) {
  const uint64_t version = get_map().version;
  SimulatedProcess& leader = *controllers[find_leader()];
  for (size_t index = 0; index < 8; ++index) {
    simulator.reset_connections(*workers[index * 10]->process);
  }
  simulator.run_for(15s);
  leader.crash_process({.is_power_loss = true, .is_silent = true});
  simulator.run_for(10s);
  EXPECT_TRUE(wait_until_ready());
  EXPECT_EQ(get_map().version, version);
}

TEST_F(IdleCluster, DetectsASilentWorkerAtTheNormalPaceOnceAnotherIsActive) {
  const uint64_t version = get_map().version;
  workers[0]->process->pause_process();
  workers[200]->sync_delay = 1ms;
  simulator.run_for(2s);
  EXPECT_EQ(count_primaries(*workers[0]), 0);
  EXPECT_EQ(get_map().version, version + 1);
}

TEST_F(IdleCluster, DetectsASilentWorkerWithoutActivity) {
  workers[0]->process->pause_process();
  simulator.run_for(10s);
  EXPECT_EQ(count_primaries(*workers[0]), 0);
}

TEST(ControllerSimulation, ConvergesAfterRandomFaults) {
  for (const uint64_t seed : list_seeds(100)) {
    if (HasFailure()) return;
    SCOPED_TRACE(fmt::format("seed={}", seed));
    run_random_faults(seed);
  }
}

TEST(ControllerSimulation, RepeatsFromItsSeed) {
  EXPECT_EQ(run_random_faults(7), run_random_faults(7));
}

}  // namespace
}  // namespace tessera
