// The controller chooses and replaces the members of the timestamp quorum.

#include <gmock/gmock.h>

#include "metadata/heartbeat.pb.h"
#include "metadata/quorum/quorum.pb.h"
#include "simulation/cluster/scenario_cluster.h"
#include "simulation/quorum/quorum_tasks.h"

namespace tessera {
namespace {

class QuorumMembership : public testing::Test, public ScenarioCluster {
 protected:
  explicit QuorumMembership(const ClusterShape& cluster_shape = {})
      : ScenarioCluster(cluster_shape) {
    tap.add_listener([this](const TappedFrame& frame) {
      const auto delta = frame.parse_request<proto::ClusterMapDelta>();
      if (delta) published_state_ = delta->quorum();
    });
  }

  std::string list_members() {
    simulator.run_for(10s);
    return run_with_retries(
        "SELECT string_agg(name, ',' ORDER BY name) FROM tessera_nodes WHERE is_quorum_member");
  }
  // Returns a new client with the record that the controller has last published.
  std::pair<EventLoop&, QuorumClient&> create_quorum_client() {
    SimulatedProcess& process = simulator.add_process("quorum-client");
    RpcNode& rpc_node = process.own_object(create_rpc_server(process, "", "tessera")).get_node(0);
    QuorumClient& client = process.own_object(tessera::create_quorum_client(rpc_node));
    client.set_state(published_state_);
    return {process.get_loop(0), client};
  }
  bool make_stable(const QuorumValues& values) {
    const auto [loop, client] = create_quorum_client();
    return simulator.run_task(loop, await_stability(client, values, loop.get_time() + 5s));
  }
  QuorumValues fetch_bound() {
    const auto [loop, client] = create_quorum_client();
    return simulator
        .run_task(loop, await_bound(client, client.request_round(), loop.get_time() + 5s))
        .value();
  }

  proto::QuorumState published_state_;
};

class LargeQuorumMembership : public QuorumMembership {
 protected:
  LargeQuorumMembership() : QuorumMembership({.worker_count = 5}) {}
};

TEST_F(QuorumMembership, CoordinatorsCompleteTheQuorumOfASmallCluster) {
  EXPECT_EQ(list_members(), "coordinator0,coordinator1,worker0,worker1,worker2");
}

TEST_F(LargeQuorumMembership, StableValuesSurviveAReplacementAndAPowerFailure) {
  const std::string all_workers = "worker0,worker1,worker2,worker3,worker4";
  EXPECT_EQ(list_members(), all_workers);
  workers[0].process.crash_process();
  EXPECT_THAT(list_members(),
              testing::MatchesRegex("coordinator.,worker1,worker2,worker3,worker4"));
  workers[0].process.restart_process();
  EXPECT_EQ(list_members(), all_workers);

  // No shard knows of this timestamp, so only the members' disks keep it.
  const QuorumValues values{workers[0].process.get_loop(0).get_wall_time() + Duration(1h).count()};
  ASSERT_TRUE(make_stable(values));
  const uint64_t generation_number = published_state_.generation().number();
  for (SimulatedProcess* process : list_processes())
    process->crash_process({.is_power_loss = true});
  heal_cluster();
  EXPECT_EQ(list_members(), all_workers);
  EXPECT_GT(published_state_.generation().number(), generation_number);
  EXPECT_TRUE(fetch_bound().is_at_least(values));
}

TEST_F(LargeQuorumMembership, RestoredMetadataAdoptsTheNodesGeneration) {
  list_members();
  const MetadataRecords backup = metadata.get_records();
  for (const size_t index : {0, 1}) {
    workers[index].process.restart_process();
    list_members();
  }
  const uint64_t generation_number = published_state_.generation().number();
  for (SimulatedProcess* controller : controllers) controller->restart_process();
  metadata.restore_records(backup);
  list_members();
  EXPECT_EQ(published_state_.generation().number(), generation_number);
}

}  // namespace
}  // namespace tessera
