#pragma once

#include "coordinator/state/loop_context.h"
#include "runtime/task_group.h"
#include "transaction/peer_groups.h"

namespace tessera {

template <typename Response>
struct MergedResponse {
  Response response;
  // Set to a shard of a worker loop that has not responded.
  std::optional<ShardId> missed_shard_id;

  // `peer` is the primary of `shard_id`.
  template <typename Request>
  Task<> add_response(RpcPeer& peer, ShardId shard_id, const Request& request, Duration timeout) {
    const auto result = co_await peer.call_method<Response>(request, timeout);
    if (result.status == RpcStatus::kOk) {
      response.MergeFrom(result.response);
    } else {
      missed_shard_id = shard_id;
    }
  }

  // Throws 40001 unless every worker loop has responded.
  void require_all_shards() const {
    if (!missed_shard_id) return;
    throw SqlError(SqlState::kSerializationFailure, "the primary of shard {} did not respond",
                   *missed_shard_id);
  }
};

// Sends `request` to every live worker loop that has a primary.
template <typename Response, typename Request>
Task<MergedResponse<Response>> query_workers(LoopContext& loop, Request request, Duration timeout) {
  MergedResponse<Response> merged;
  TaskGroup calls(loop.event_loop);
  auto groups = group_by_primary(loop.cluster_view, list_all_shards(loop.cluster_view));
  for (const auto& [peer, shard_ids] : groups.get_groups()) {
    if (has_live_primary(loop.cluster_view, shard_ids.front()))
      calls.start_task(merged.add_response(*peer, shard_ids.front(), request, timeout));
  }
  co_await calls.wait_for_tasks();
  co_return merged;
}

}  // namespace tessera
