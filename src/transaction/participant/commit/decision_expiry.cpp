#include "transaction/participant/commit/decision_expiry.h"

#include "runtime/task_group.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

constexpr int kRoundsPerRetentionPeriod = 32;

// Lowers `prepare_watermark` to the peer's response, which is 0 after a failure.
Task<> collect_watermark(RpcPeer& peer, proto::PrepareWatermarkRequest request,
                         Timestamp& prepare_watermark) {
  const auto result = co_await peer.call_method<proto::PrepareWatermarkResponse>(request);
  prepare_watermark = std::min(prepare_watermark, result.response.prepare_watermark());
}

}  // namespace

DecisionExpiry::DecisionExpiry(RpcNode& rpc_node, ClusterView& cluster_view, ShardSet& shards,
                               Duration retention)
    : rpc_node_(rpc_node), cluster_view_(cluster_view), shards_(shards), retention_(retention) {
  rpc_node.register_handler<proto::PrepareWatermarkRequest>(
      [this](proto::PrepareWatermarkRequest request, RpcCaller caller) {
        rpc_node_.get_loop().spawn_task(serve_request(std::move(request), caller));
      });
  rpc_node.get_loop().spawn_task(run_rounds());
}

Task<> DecisionExpiry::run_rounds() {
  EventLoop& loop = rpc_node_.get_loop();
  proto::PrepareWatermarkRequest request;
  while (true) {
    co_await loop.sleep_for(retention_ / kRoundsPerRetentionPeriod);
    if (!shards_.find_primary(0)) continue;
    Timestamp prepare_watermark = kMaxTimestamp;
    auto groups = group_by_primary(cluster_view_, list_all_shards(cluster_view_));
    TaskGroup calls(loop);
    for (const auto& [peer, shard_ids] : groups.get_groups()) {
      request.mutable_shard_ids()->Assign(shard_ids.begin(), shard_ids.end());
      calls.start_task(collect_watermark(*peer, request, prepare_watermark));
    }
    co_await calls.wait_for_tasks();
    request.set_cluster_prepare_watermark(
        std::max(request.cluster_prepare_watermark(), prepare_watermark));
  }
}

Task<> DecisionExpiry::serve_request(proto::PrepareWatermarkRequest request, RpcCaller caller) {
  try {
    proto::PrepareWatermarkResponse response;
    response.set_prepare_watermark(kMaxTimestamp);
    for (const ShardId shard_id : request.shard_ids()) {
      const auto primary = shards_.find_primary(shard_id);
      if (!primary) throw make_unavailable_error(shard_id);
      co_await primary->expire_decisions(retention_, request.cluster_prepare_watermark());
      const Timestamp prepare_watermark = co_await primary->find_prepare_watermark();
      response.set_prepare_watermark(std::min(response.prepare_watermark(), prepare_watermark));
      rpc_node_.get_loop().spawn_task(
          barrier_expiry_.expire_barriers(shard_id, retention_ / kRoundsPerRetentionPeriod));
    }
    rpc_node_.send_response(caller, response);
  } catch (const SqlError& error) {
    rpc_node_.send_error(caller, error);
  }
}

}  // namespace tessera
