// The status that `tessera admin wait` reads from the controller.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metadata/heartbeat.pb.h"
#include "simulation/cluster/lost_member_fixture.h"

namespace tessera {
namespace {

class ReplicaStatus : public LostMember {
 protected:
  ReplicaStatus() : LostMember({.shard_count = 1}) {}

  Task<std::vector<std::string>> fetch_lagging_nodes() {
    std::vector<std::string> names;
    for (const char* address : {"controller0:1", "controller1:1"}) {
      RpcPeer& peer = operator_server.get_node(0).get_peer(address, 0);
      const auto result =
          co_await peer.call_method<proto::ClusterStatusResponse>(proto::ClusterStatusRequest());
      names.insert(names.end(), result.response.lagging_nodes().begin(),
                   result.response.lagging_nodes().end());
    }
    co_return names;
  }
};

TEST_F(ReplicaStatus, NamesAFollowerThatReceivesNoEntries) {
  const auto get_lagging_nodes = [&] {
    simulator.run_for(3s);
    return simulator.run_task(operator_process.get_loop(0), fetch_lagging_nodes());
  };
  ASSERT_THAT(get_lagging_nodes(), testing::IsEmpty());
  simulator.partition_processes(first.process, second.process);
  ASSERT_EQ(run_with_retries(make_deposit(account)), "");
  simulator.run_for(10s);
  ASSERT_EQ(run_with_retries("SELECT primary_worker FROM tessera_shards"),
            first.process.get_name());
  EXPECT_THAT(get_lagging_nodes(), testing::Contains(second.process.get_name()));
}

}  // namespace
}  // namespace tessera
