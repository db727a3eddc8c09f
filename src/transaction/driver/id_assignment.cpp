#include "transaction/driver/id_assignment.h"

#include "metadata/id_block_allocator.h"
#include "runtime/task_group.h"
#include "transaction/id_block.pb.h"

namespace tessera {
namespace {

// Clients look up a status mostly after a coordinator has failed, and then wait this long.
constexpr Duration kRequestTimeout = 100ms;
constexpr Duration kUnknownBlockRequestTimeout = 1s;

Task<> query_assignment(RpcPeer& peer, const proto::IdAssignmentRequest& request, bool& is_future) {
  const auto result =
      co_await peer.call_method<proto::IdAssignmentResponse>(request, kRequestTimeout);
  is_future |= result.response.is_future();
}

// Without a response, the home shard would report "aborted" for the id of another cluster.
Task<bool> is_future_block(DriverContext& context, const proto::IdAssignmentRequest& request) {
  RetryPacer pacer(context);
  do {
    const auto result =
        co_await context.cluster_view.get_primary_peer(kIdBlockShardId)
            .call_method<proto::IdAssignmentResponse>(request, kUnknownBlockRequestTimeout);
    if (result.status == RpcStatus::kOk) co_return result.response.is_future();
  } while (co_await pacer.wait_for_shard(kIdBlockShardId));
  throw SqlError(SqlState::kSerializationFailure,
                 "could not check that the transaction ID was assigned: shard {} is unavailable",
                 kIdBlockShardId);
}

}  // namespace

Task<bool> is_future_transaction_id(DriverContext& context, TransactionId id) {
  proto::IdAssignmentRequest request;
  request.set_unique_id(id >> kShardIdBitCount);
  if (context.id_allocator.is_future_id(request.unique_id())) co_return true;
  const bool is_block_known = get_id_block(id) <= context.id_allocator.get_max_known_block();
  if (!is_block_known && co_await is_future_block(context, request)) co_return true;
  bool is_future = false;
  TaskGroup calls(context.loop);
  if (is_block_known && has_live_majority(context.cluster_view.get_map(), kIdBlockShardId)) {
    calls.start_task(query_assignment(context.cluster_view.get_primary_peer(kIdBlockShardId),
                                      request, is_future));
  }
  for (const auto& [node_id, node] : context.cluster_view.get_map().nodes) {
    if (node.role == NodeRole::kCoordinator && node.is_alive &&
        node_id != context.cluster_view.get_local_node_id()) {
      calls.start_task(
          query_assignment(context.rpc_node.get_peer(node.rpc_address, 0), request, is_future));
    }
  }
  co_await calls.wait_for_tasks();
  co_return is_future;
}

void register_id_assignment_handler(RpcNode& rpc_node, const UniqueIdAllocator& id_allocator) {
  rpc_node.register_handler<proto::IdAssignmentRequest>(
      [&](const proto::IdAssignmentRequest& request, RpcCaller caller) {
        proto::IdAssignmentResponse response;
        response.set_is_future(id_allocator.is_future_id(request.unique_id()));
        rpc_node.send_response(caller, response);
      });
}

}  // namespace tessera
