#include "transaction/participant/commit/decision_expiry.h"

#include "runtime/task_group.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

constexpr int kRoundsPerRetentionPeriod = 32;

// Lowers `settled_timestamp` to the peer's answer, which is 0 after a failure.
Task<> collect_answer(RpcPeer& peer, proto::SettlementRequest request,
                      Timestamp& settled_timestamp) {
  const auto result = co_await peer.call_method<proto::SettlementResponse>(request);
  settled_timestamp = std::min(settled_timestamp, result.response.settled_timestamp());
}

}  // namespace

DecisionExpiry::DecisionExpiry(RpcNode& rpc_node, ClusterView& cluster_view, ShardSet& shards,
                               Duration retention)
    : rpc_node_(rpc_node), cluster_view_(cluster_view), shards_(shards), retention_(retention) {
  rpc_node.register_handler<proto::SettlementRequest>(
      [this](proto::SettlementRequest request, RpcCaller caller) {
        rpc_node_.get_loop().spawn_task(answer_request(std::move(request), caller));
      });
  rpc_node.get_loop().spawn_task(run_rounds());
}

Task<> DecisionExpiry::run_rounds() {
  EventLoop& loop = rpc_node_.get_loop();
  proto::SettlementRequest request;
  while (true) {
    co_await loop.sleep_for(retention_ / kRoundsPerRetentionPeriod);
    if (!shards_.find_primary(0)) continue;
    Timestamp settled_timestamp = kMaxTimestamp;
    auto groups = group_by_primary(cluster_view_, list_all_shards(cluster_view_));
    TaskGroup calls(loop);
    for (const auto& [peer, shard_ids] : groups.get_groups()) {
      request.mutable_shard_ids()->Assign(shard_ids.begin(), shard_ids.end());
      calls.start_task(collect_answer(*peer, request, settled_timestamp));
    }
    co_await calls.wait_for_tasks();
    request.set_cluster_settled_timestamp(
        std::max(request.cluster_settled_timestamp(), settled_timestamp));
  }
}

Task<> DecisionExpiry::answer_request(proto::SettlementRequest request, RpcCaller caller) {
  // The wall clock, because the hybrid clock follows the fastest clock of the cluster.
  const Timestamp cutoff =
      std::min<Timestamp>(request.cluster_settled_timestamp(),
                          rpc_node_.get_loop().get_wall_time() - retention_.count());
  try {
    proto::SettlementResponse response;
    response.set_settled_timestamp(kMaxTimestamp);
    for (const ShardId shard_id : request.shard_ids()) {
      const auto primary = shards_.find_primary(shard_id);
      if (!primary) throw make_unavailable_error(shard_id);
      co_await primary->expire_decisions(cutoff);
      const Timestamp settled_timestamp = co_await primary->find_settled_timestamp();
      response.set_settled_timestamp(std::min(response.settled_timestamp(), settled_timestamp));
    }
    rpc_node_.send_response(caller, response);
  } catch (const SqlError& error) {
    rpc_node_.send_error(caller, error);
  }
}

}  // namespace tessera
