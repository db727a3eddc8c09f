// A request for a dead worker reaches another one, which has taken its address.

#include <gtest/gtest.h>

#include "metadata/heartbeat.h"
#include "metadata/membership.pb.h"
#include "simulation/cluster/lost_member_fixture.h"
#include "transaction/replica_checksum.pb.h"

namespace tessera {
namespace {

class ReusedAddress : public LostMember {
 protected:
  // Sends `request`, which is for `receiver`, to `first`.
  template <typename Response, typename Request>
  RpcResult<Response> send_to_first(Request request, const WorkerNode& receiver) {
    request.set_receiver_id(derive_node_id(receiver.process.get_name()));
    RpcPeer& peer = operator_server.get_node(0).get_peer(first.process.get_name() + ":1", 0);
    return simulator.run_task(operator_process.get_loop(0), peer.call_method<Response>(request));
  }
};

TEST_F(ReusedAddress, WorkerReportsNoMembershipForAnother) {
  const proto::MembershipRequest request;
  EXPECT_NE(send_to_first<proto::MembershipResponse>(request, first).response.map_version(), 0);
  EXPECT_EQ(send_to_first<proto::MembershipResponse>(request, second).response.map_version(), 0);
}

TEST_F(ReusedAddress, WorkerComputesNoChecksumForAnother) {
  const proto::ReplicaChecksumRequest request;
  EXPECT_EQ(send_to_first<proto::ReplicaChecksum>(request, first).status, RpcStatus::kOk);
  EXPECT_NE(send_to_first<proto::ReplicaChecksum>(request, second).status, RpcStatus::kOk);
}

}  // namespace
}  // namespace tessera
