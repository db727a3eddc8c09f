#include "transaction/driver/id_assignment.h"

#include "metadata/id_block_allocator.h"
#include "runtime/task_group.h"
#include "transaction/id_block.pb.h"

namespace tessera {
namespace {

// Clients look up a status mostly after a coordinator has failed, and then wait this long.
constexpr Duration kRequestTimeout = 100ms;
constexpr Duration kRepeatedRequestTimeout = 1s;

Task<> query_assignment(RpcPeer& peer, const proto::IdAssignmentRequest& request, bool& is_future) {
  const auto result =
      co_await peer.call_method<proto::IdAssignmentResponse>(request, kRequestTimeout);
  is_future |= result.response.is_future();
}

// One shard proves a reservation, but only all id shards together prove that there is none.
Task<IdAssignment> find_reservation(DriverContext& context, proto::IdAssignmentRequest request) {
  ClusterView& view = context.cluster_view;
  std::vector<ShardId> shard_ids(count_id_shards(view.get_shard_count()));
  uint64_t block = request.unique_id() >> kIdBlockBitCount;
  for (ShardId& shard_id : shard_ids)
    shard_id = get_granting_shard(block++, view.get_shard_count());
  const auto is_available = [&](ShardId shard_id) {
    return has_live_majority(view.get_map(), shard_id);
  };
  RetryPacer pacer(context);
  bool is_lost = false;
  for (Duration timeout = kRequestTimeout;; timeout = kRepeatedRequestTimeout) {
    std::ranges::partition(shard_ids, is_available);
    for (const ShardId shard_id : std::vector(shard_ids)) {
      request.set_shard_id(shard_id);
      const auto result =
          co_await view.get_primary_peer(shard_id).call_method<proto::IdAssignmentResponse>(
              request, timeout);
      if (result.status != RpcStatus::kOk) continue;
      if (result.response.is_reserved()) co_return IdAssignment::kAssigned;
      is_lost |= result.response.is_lost();
      std::erase(shard_ids, shard_id);
    }
    if (shard_ids.empty()) co_return is_lost ? IdAssignment::kUnknown : IdAssignment::kUnassigned;
    if (std::ranges::none_of(shard_ids, is_available) || !co_await pacer.wait_before_retry()) break;
  }
  throw SqlError(SqlState::kSerializationFailure,
                 "could not check that the transaction ID was assigned: shard {} is unavailable",
                 shard_ids[0]);
}

}  // namespace

Task<IdAssignment> find_id_assignment(DriverContext& context, TransactionId id) {
  proto::IdAssignmentRequest request;
  request.set_unique_id(id >> kShardIdBitCount);
  if (context.id_allocator.is_future_id(request.unique_id())) co_return IdAssignment::kUnassigned;
  const IdAssignment assignment = co_await find_reservation(context, request);
  if (assignment != IdAssignment::kAssigned) co_return assignment;
  bool is_future = false;
  TaskGroup calls(context.loop);
  for (const auto& [node_id, node] : context.cluster_view.get_map().nodes) {
    if (node.role == NodeRole::kCoordinator && node.is_alive &&
        node_id != context.cluster_view.get_local_node_id()) {
      calls.start_task(
          query_assignment(context.rpc_node.get_peer(node.rpc_address, 0), request, is_future));
    }
  }
  co_await calls.wait_for_tasks();
  co_return is_future ? IdAssignment::kUnassigned : IdAssignment::kAssigned;
}

void register_id_assignment_handler(RpcNode& rpc_node, const UniqueIdAllocator& id_allocator) {
  rpc_node.register_handler<proto::IdAssignmentRequest>(
      [&](const proto::IdAssignmentRequest& request, RpcCaller caller) {
        proto::IdAssignmentResponse response;
        // This test comes first, because another thread can add a block between the two.
        const uint64_t last_block_id =
            request.unique_id() | ((uint64_t{1} << kIdBlockBitCount) - 1);
        response.set_is_owner(id_allocator.is_future_id(last_block_id));
        response.set_is_future(id_allocator.is_future_id(request.unique_id()));
        rpc_node.send_response(caller, response);
      });
}

}  // namespace tessera
