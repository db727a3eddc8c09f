#include "worker/ceiling_service.h"

#include <algorithm>

#include "metadata/quorum/quorum.pb.h"
#include "transaction/participant/commit/shard_participant.h"

namespace tessera {
namespace {

// The request usually arrives while the primaries are still starting.
constexpr Duration kPrimaryStartTimeout = 500ms;
constexpr Duration kPrimaryStartPollInterval = 5ms;

bool serves_requested_shards(const ClusterView& cluster_view, const ShardSet& shards,
                             const proto::ShardCeilingRequest& request) {
  if (!cluster_view.has_map() || cluster_view.get_map().version < request.map_version())
    return false;
  return std::ranges::all_of(request.shard_ids(), [&](ShardId id) {
    const auto primary = shards.find_primary(id);
    return primary && primary->get_epoch() >= cluster_view.get_map().shards[id].epoch;
  });
}

Task<> report_shard_ceiling(RpcNode& rpc_node, const ClusterView& cluster_view, ShardSet& shards,
                            proto::ShardCeilingRequest request, RpcCaller caller) {
  EventLoop& loop = rpc_node.get_loop();
  const TimePoint deadline = loop.get_time() + kPrimaryStartTimeout;
  while (!serves_requested_shards(cluster_view, shards, request)) {
    if (loop.get_time() >= deadline) {
      rpc_node.send_error(caller, SqlError(SqlState::kConnectionFailure, "a shard is not served"));
      co_return;
    }
    co_await loop.sleep_for(kPrimaryStartPollInterval);
  }
  // The clock is above the ceilings of earlier primaries. Later ones have the fence in their maps.
  ShardEnvironment& environment = shards.get_environment();
  environment.clock.observe_timestamp(environment.store.get_garbage_collection_horizon());
  proto::ShardCeilingResponse response;
  response.set_timestamp(environment.clock.generate_timestamp());
  rpc_node.send_response(caller, response);
}

}  // namespace

void register_ceiling_service(RpcNode& rpc_node, const ClusterView& cluster_view,
                              ShardSet& shards) {
  rpc_node.register_handler<proto::ShardCeilingRequest>(
      [&rpc_node, &cluster_view, &shards](proto::ShardCeilingRequest request, RpcCaller caller) {
        rpc_node.get_loop().spawn_task(
            report_shard_ceiling(rpc_node, cluster_view, shards, std::move(request), caller));
      });
}

}  // namespace tessera
