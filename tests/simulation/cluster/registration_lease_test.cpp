// A majority confirms a shard only if none of its workers can have been abandoned.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "controller/cluster_state.h"
#include "controller/controller.h"
#include "controller/stored_state.h"
#include "metadata/heartbeat.h"
#include "simulation/cluster/lost_member_fixture.h"

namespace tessera {
namespace {

class RegistrationLease : public LostMember {
 protected:
  RegistrationLease() : LostMember({.spare_worker_count = 1, .shard_count = 1}) {
    simulator.run_for(3s);
  }

  void crash_all_except(const std::vector<SimulatedProcess*>& surviving_processes) {
    for (SimulatedProcess* process : list_processes()) {
      if (std::ranges::count(surviving_processes, process) == 0) process->crash_process();
      simulator.reset_connections(*process);
    }
    simulator.heal_partitions();
  }
  void restart_coordinators() {
    for (CoordinatorNode& coordinator : coordinators) coordinator.process.restart_process();
  }
  // Cuts off `uninformed_processes`, abandons `first` and `second`, commits a deposit on `survivor`
  // alone, and then erases all knowledge of that outside the disk of `survivor`.
  void lose_abandonment(const std::vector<SimulatedProcess*>& uninformed_processes) {
    const MetadataRecords backup = metadata.get_records();
    for (SimulatedProcess* process : list_processes()) {
      if (std::ranges::count(uninformed_processes, process) > 0) continue;
      for (SimulatedProcess* peer : uninformed_processes)
        simulator.partition_processes(*process, *peer);
    }
    simulator.run_for(4s);
    ASSERT_EQ(abandon_worker(first), "");
    ASSERT_EQ(abandon_worker(second), "");
    ASSERT_EQ(run_with_retries(make_deposit(account)), "");
    crash_all_except(uninformed_processes);
    metadata.restore_records(backup);
    for (SimulatedProcess* controller : controllers) controller->restart_process();
    restart_coordinators();
  }
  void expect_refusal_until_survivor_returns() {
    EXPECT_EQ(read_balance_once(), "error 40001");
    EXPECT_EQ(run_query(open_client(*this), make_deposit(account)), "error 40001");
    survivor.process.restart_process();
    // After the abandonment, the spare worker can have become a member of the log.
    start_process(workers.back().process);
    simulator.run_for(5s);
    EXPECT_THAT(first.process.get_termination_reason(), testing::HasSubstr("abandoned"));
    ASSERT_EQ(abandon_worker(first), "");
    EXPECT_EQ(read_balance_once(), "1");
  }
  proto::ClusterNodeRecord read_stored_record(const WorkerNode& worker) {
    const std::string prefix = "tessera/tessera/state/";
    MetadataRecords records = metadata.get_records();
    std::erase_if(records, [&](const auto& entry) { return !entry.first.starts_with(prefix); });
    return decode_state(StoredState(prefix).load_records(records), prefix)
        .nodes.at(derive_node_id(worker.process.get_name()));
  }
  Task<proto::NodeHeartbeatResponse> send_heartbeat(proto::ClusterNodeRecord node) {
    proto::NodeHeartbeatRequest request;
    write_version_range({}, *request.mutable_node());
    *request.mutable_node() = std::move(node);
    for (const char* address : {"controller0:1", "controller1:1"}) {
      RpcPeer& peer = operator_server.get_node(0).get_peer(address, 0);
      const auto result = co_await peer.call_method<proto::NodeHeartbeatResponse>(request);
      if (result.response.is_leader()) co_return result.response;
    }
    co_return {};
  }
  Task<> request_abandonment(const WorkerNode& worker) {
    proto::AdminRequest request;
    request.set_kind(proto::AdminRequest::ABANDON_WORKER);
    request.set_node_name(worker.process.get_name());
    const AdminCallOptions options{.controller_addresses = {"controller0:1", "controller1:1"}};
    co_await run_admin_request(operator_server.get_node(0), request, options);
  }
  // The primary crashes while no controller runs.
  void interrupt_controllers(Duration duration) {
    run_deposit();
    for (SimulatedProcess* controller : controllers) controller->crash_process();
    first.process.crash_process();
    simulator.run_for(duration);
    for (SimulatedProcess* controller : controllers) controller->restart_process();
  }
};

TEST_F(RegistrationLease, IsolatedMajorityRefusesAfterALostAbandonment) {
  lose_abandonment({&first.process, &second.process});
  expect_refusal_until_survivor_returns();
}

TEST_F(RegistrationLease, AbandonedMajorityDoesNotReplaceTheSurvivor) {
  lose_abandonment({&first.process, &second.process, &workers.back().process});
  simulator.run_for(ControllerOptions().replacement_delay + 10s);
  expect_refusal_until_survivor_returns();
}

TEST_F(RegistrationLease, IsNotGrantedDuringTheWriteOfAnAbandonment) {
  EventLoop& loop = operator_process.get_loop(0);
  const proto::ClusterNodeRecord node = read_stored_record(second);
  ASSERT_TRUE(simulator.run_task(loop, send_heartbeat(node)).grants_registration_lease());
  simulator.isolate_process(second.process);
  simulator.run_for(4s);
  metadata.set_options({.max_latency = 200ms});
  loop.spawn_task(request_abandonment(second));
  ASSERT_TRUE(simulator.run_until([&] { return read_stored_record(second).is_abandoned(); }));

  const proto::NodeHeartbeatResponse response = simulator.run_task(loop, send_heartbeat(node));
  ASSERT_TRUE(response.is_leader());
  ASSERT_EQ(response.rejection_reason(), "") << "the write finished before the heartbeat arrived";
  EXPECT_FALSE(response.grants_registration_lease());
}

TEST_F(RegistrationLease, OutlastsAShortOutageOfAllControllers) {
  interrupt_controllers(kRegistrationLeaseDuration - 4s);
  restart_coordinators();
  EXPECT_EQ(read_balance_once(), "1");
}

TEST_F(RegistrationLease, FailoverAfterItsExpiryNeedsAnAbandonment) {
  interrupt_controllers(kRegistrationLeaseDuration);
  EXPECT_EQ(read_balance_once(), "error 40001");
  ASSERT_EQ(abandon_worker(first), "");
  EXPECT_EQ(read_balance_once(), "1");
}

TEST_F(RegistrationLease, ExpiryStopsNoRunningPrimaryOrCoordinator) {
  survivor.process.crash_process();
  for (SimulatedProcess* controller : controllers) controller->crash_process();
  simulator.run_for(2 * kRegistrationLeaseDuration);
  for (SimulatedProcess* controller : controllers) controller->restart_process();
  coordinators[1].process.restart_process();
  simulator.run_for(5s);
  run_deposit();
  EXPECT_EQ(run_query(open_client(*this, 1), make_balance_query(account)), "error 40001");
  survivor.process.restart_process();
  simulator.run_for(5s);
  EXPECT_EQ(run_query(open_client(*this, 1), make_balance_query(account)), "1");
}

TEST_F(RegistrationLease, UnconfirmedShardDoesNotFailBack) {
  first.process.pause_process();
  simulator.run_for(3s);
  for (SimulatedProcess* controller : controllers) controller->crash_process();
  first.process.resume_process();
  simulator.run_for(2s);
  survivor.process.crash_process();
  simulator.run_for(kRegistrationLeaseDuration);
  for (SimulatedProcess* controller : controllers) controller->restart_process();
  simulator.run_for(10s);
  EXPECT_EQ(read_balance_once(), "0");
}

TEST_F(RegistrationLease, IsNotNeededWhileAllControllersRun) {
  // The controllers' uptime must cover the possible clock drift during the outage.
  simulator.run_for(10s);
  run_deposit();
  metadata.set_available(false);
  first.process.crash_process();
  simulator.run_for(3 * kRegistrationLeaseDuration);
  metadata.set_available(true);
  EXPECT_EQ(read_balance_once(), "1");
}

}  // namespace
}  // namespace tessera
