#include "worker/vacuum_service.h"

#include "replication/protocol_constants.h"
#include "transaction/vacuum.pb.h"

namespace tessera {
namespace {

// The vacuum horizon trails the oldest snapshot by 3 s, or 5 s after a clock jump. If it takes
// longer, a transaction or an unreachable node can need the old versions, which then stay, as they
// do in PostgreSQL.
constexpr Duration kHorizonTimeout = 7s;
// Followers learn of a commit with the primary's next tick at the latest.
constexpr Duration kApplyDelay = 2 * kReplicationTickInterval;

Task<> wait_for_horizon(EventLoop& loop, const ClusterClient& cluster_client, MvccStore& store,
                        Timestamp horizon) {
  const TimePoint deadline = loop.get_time() + kHorizonTimeout;
  while (cluster_client.get_vacuum_horizon() < horizon && loop.get_time() < deadline) {
    co_await loop.sleep_for(kReplicationTickInterval);
  }
  store.raise_garbage_collection_horizon(std::min(horizon, cluster_client.get_vacuum_horizon()));
}

Task<proto::VacuumResponse> run_vacuum(EventLoop& loop, const ClusterClient& cluster_client,
                                       MvccStore& store, HybridClock& clock,
                                       proto::VacuumRequest request,
                                       std::vector<ShardId> shard_ids) {
  co_await loop.sleep_for(kApplyDelay);
  const Timestamp start_timestamp = clock.generate_timestamp();
  if (request.is_full()) {
    co_await wait_for_horizon(loop, cluster_client, store, start_timestamp);
    co_await store.rewrite_rows(std::move(shard_ids),
                                {request.relation_ids().begin(), request.relation_ids().end()});
  } else if (co_await store.reclaim_space() != kMaxTimestamp) {
    co_await wait_for_horizon(loop, cluster_client, store, start_timestamp);
    co_await store.reclaim_space();
  }
  co_return proto::VacuumResponse();
}

}  // namespace

void register_vacuum_handler(RpcNode& rpc_node, DiskWatchdog& watchdog,
                             const ClusterClient& cluster_client, const ClusterView& cluster_view,
                             MvccStore& store, HybridClock& clock, size_t loop_index,
                             size_t loop_count) {
  rpc_node.register_handler<proto::VacuumRequest>(
      [&, loop_index, loop_count](proto::VacuumRequest request, RpcCaller caller) {
        const size_t shard_count = cluster_view.has_map() ? cluster_view.get_shard_count() : 0;
        std::vector<ShardId> shard_ids;
        for (ShardId shard_id = 0; shard_id < shard_count; ++shard_id) {
          if (get_owning_loop(shard_id, shard_count, loop_count) == loop_index) {
            shard_ids.push_back(shard_id);
          }
        }
        watchdog.start_request(run_vacuum(rpc_node.get_loop(), cluster_client, store, clock,
                                          std::move(request), std::move(shard_ids)),
                               caller);
      });
}

}  // namespace tessera
