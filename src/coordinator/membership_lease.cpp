#include "coordinator/membership_lease.h"

#include "metadata/heartbeat.pb.h"

namespace tessera {
namespace {

constexpr Duration kAcquisitionTimeout = 3s;
constexpr Duration kRequestInterval = 50ms;
constexpr Duration kFirstPollInterval = 250us;
// On a data connection, large results can delay a response beyond the lease duration. A waiting
// statement then uses dedicated connections, which cost a socket per loop and worker.
constexpr Duration kDedicatedRequestInterval = 400ms;

// A worker responds with an empty map if it has no newer one than the caller.
bool confirms_membership(const proto::ClusterMapDelta& map, const ClusterView& view) {
  if (map.version() == 0) return view.get_map().nodes.contains(view.get_local_node_id());
  return std::ranges::any_of(map.nodes(), [&](const auto& node) {
    return node.id() == view.get_local_node_id() &&
           node.incarnation() == view.get_local_incarnation();
  });
}

void request_confirmations(LoopContext& loop, uint32_t peer_loop_index) {
  ClusterView& view = loop.cluster_view;
  const TimePoint now = loop.event_loop.get_time();
  const ClusterMap& map = view.get_map();
  proto::ClusterMapRequest request;
  request.set_map_version(map.version);
  for (const NodeId id :
       map.shards[loop.event_loop.generate_random() % map.shards.size()].replicas) {
    loop.rpc_node.get_peer(map.nodes.at(id).rpc_address, peer_loop_index)
        .start_call<proto::ClusterMapDelta>(
            request, kMembershipLeaseDuration,
            [&view, now](const RpcResult<proto::ClusterMapDelta>& result) {
              if (result.status == RpcStatus::kOk && confirms_membership(result.response, view))
                view.renew_lease(now);
            });
  }
}

}  // namespace

bool check_membership_lease(LoopContext& loop) {
  const TimePoint now = loop.event_loop.get_time();
  const TimePoint expiry_time = loop.cluster_view.get_lease_expiry_time();
  if (now + kMembershipLeaseDuration / 2 >= expiry_time &&
      loop.cluster_view.try_start_lease_request(kRequestInterval)) {
    request_confirmations(loop, 0);
  }
  return now < expiry_time;
}

Task<> acquire_membership_lease(SessionContext& session) {
  LoopContext& loop = session.loop;
  const TimePoint deadline = loop.event_loop.get_time() + kAcquisitionTimeout;
  TimePoint dedicated_request_time = loop.event_loop.get_time() + kDedicatedRequestInterval;
  for (Duration interval = kFirstPollInterval; !check_membership_lease(loop);
       interval = std::min(2 * interval, kRequestInterval)) {
    if (loop.event_loop.get_time() >= deadline) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not confirm that this coordinator is a member of the cluster")
          .with_hint("Retry the transaction, if possible on another coordinator.");
    }
    if (loop.event_loop.get_time() >= dedicated_request_time) {
      dedicated_request_time = loop.event_loop.get_time() + kDedicatedRequestInterval;
      request_confirmations(loop, kHeartbeatLoopIndex);
    }
    co_await session.transaction.sleep_for(interval);
  }
}

}  // namespace tessera
