#include "coordinator/state/membership_lease.h"

#include "metadata/membership.pb.h"
#include "transaction/shard_choice.h"

namespace tessera {
namespace {

constexpr Duration kAcquisitionTimeout = 3s;
constexpr Duration kRequestInterval = 50ms;
constexpr Duration kFirstPollInterval = 250us;
// On a data connection, large results can delay a response beyond the lease duration. A waiting
// statement then uses dedicated connections, which cost a socket per loop and worker.
constexpr Duration kDedicatedRequestInterval = 400ms;
constexpr Duration kDeparturePollInterval = 100ms;

// `handle_response` is not called if the request fails.
template <typename Handler>
void ask_worker(LoopContext& loop, NodeId worker_id, ShardId shard_id, uint32_t peer_loop_index,
                Handler handle_response) {
  const ClusterView& view = loop.cluster_view;
  proto::MembershipRequest request;
  request.set_node_id(view.get_local_node_id());
  request.set_incarnation(view.get_local_incarnation());
  request.set_shard_id(shard_id);
  request.set_receiver_id(worker_id);
  loop.rpc_node.get_peer(view.get_map().nodes.at(worker_id).rpc_address, peer_loop_index)
      .start_call<proto::MembershipResponse>(
          request, kMembershipLeaseDuration,
          [handle_response](const RpcResult<proto::MembershipResponse>& result) {
            if (result.status == RpcStatus::kOk) handle_response(result.response);
          });
}

// A map from before the registration of the caller's process also precedes its departure.
bool confirms_membership(const proto::MembershipResponse& response, const ClusterView& view) {
  return response.is_member() ||
         (response.map_version() != 0 && response.map_version() < view.get_local_incarnation() &&
          view.get_map().nodes.contains(view.get_local_node_id()));
}

// Returns how many replicas include a majority of each placement in which a move can end.
ptrdiff_t get_quorum_size(const ShardPlacement& shard) {
  return std::ssize(shard.replicas) -
         (std::ssize(shard.replicas) - shard.added_replica_count - 1) / 2;
}

void request_confirmations(LoopContext& loop, uint32_t peer_loop_index) {
  const TimePoint now = loop.event_loop.get_time();
  const ShardId shard_id =
      choose_live_shard(loop.cluster_view.get_map(), loop.event_loop.generate_random());
  const ShardPlacement& shard = loop.cluster_view.get_map().shards[shard_id];
  const auto missing_count = std::make_shared<ptrdiff_t>(get_quorum_size(shard));
  for (const NodeId id : shard.replicas) {
    ask_worker(
        loop, id, shard_id, peer_loop_index,
        [&view = loop.cluster_view, now, missing_count,
         replicas_version = shard.replicas_version](const proto::MembershipResponse& response) {
          if (!confirms_membership(response, view)) return;
          // The other coordinators do not wait for the replicas of an earlier placement.
          if (response.replicas_version() <= replicas_version && --*missing_count == 0)
            view.renew_lease(now);
          if (response.has_map_age_nanoseconds())
            view.renew_lease(now - Duration(response.map_age_nanoseconds()));
        });
  }
}

// Returns the workers whose map can be older than `min_version`, if they are a majority of a shard.
std::set<NodeId> list_outdated_majorities(const ClusterMap& map, uint64_t min_version,
                                          std::map<NodeId, uint64_t>& map_versions) {
  std::set<NodeId> worker_ids;
  const auto is_outdated = [&](NodeId id) {
    return map_versions[id] < min_version && !map.nodes.at(id).is_abandoned;
  };
  for (const ShardPlacement& shard : map.shards) {
    for (const uint32_t omitted_count : {0U, shard.added_replica_count}) {
      const auto replicas = std::span(shard.replicas).first(shard.replicas.size() - omitted_count);
      if (2 * std::ranges::count_if(replicas, is_outdated) > std::ssize(replicas))
        std::ranges::copy_if(replicas, std::inserter(worker_ids, worker_ids.end()), is_outdated);
    }
  }
  return worker_ids;
}

}  // namespace

Task<> confirm_departures(LoopContext& loop) {
  ClusterView& view = loop.cluster_view;
  const auto map_versions = std::make_shared<std::map<NodeId, uint64_t>>();
  while (true) {
    while (view.get_departure_map_version() == 0) co_await view.wait_for_change();
    const std::set<NodeId> worker_ids =
        list_outdated_majorities(view.get_map(), view.get_departure_map_version(), *map_versions);
    if (worker_ids.empty()) view.start_grace_period();
    for (const NodeId id : worker_ids) {
      ask_worker(loop, id, 0, 0, [map_versions, id](const proto::MembershipResponse& response) {
        (*map_versions)[id] = response.map_version();
      });
    }
    co_await loop.event_loop.sleep_for(kDeparturePollInterval);
  }
}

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
