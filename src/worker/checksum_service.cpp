#include "worker/checksum_service.h"

#include <xxhash.h>

#include "transaction/replica_checksum.pb.h"
#include "transaction/time_slice.h"

namespace tessera {
namespace {

constexpr size_t kChecksumBatchSize = 1024;

// A shard snapshot bypasses the row cache, so it shows the stored rows, and it is safe to read
// while the replica is being copied or removed.
// Until then, all replicas can lack an acknowledged commit below the snapshot.
Task<> wait_for_undecided_writers(ShardParticipant& primary,
                                  std::span<const RelationId> relation_ids) {
  constexpr Duration kHomeShardCheckInterval = 100ms;
  EventLoop& loop = primary.get_environment().loop;
  for (const auto& writer : primary.get_locks().find_undecided_in_relations(relation_ids)) {
    while (!writer->commit.has_ended()) {
      if (writer->resolution.is_home_unavailable)
        throw make_unavailable_error(get_home_shard(writer->id));
      co_await writer->progress.wait_for_notification(loop,
                                                      loop.get_time() + kHomeShardCheckInterval);
    }
  }
}

Task<proto::ReplicaChecksum> compute_checksum(EventLoop& loop, ShardSet& shards,
                                              const proto::ReplicaChecksumRequest& request) {
  if (const auto primary = shards.find_primary(request.shard_id())) {
    co_await wait_for_undecided_writers(*primary, absl::MakeConstSpan(request.relation_ids()));
    // The replicas differ for as long as a spill is being merged.
    for (const RelationId relation_id : request.relation_ids())
      co_await primary->get_spill_merger().merge_range(relation_id, {});
  }
  proto::ReplicaChecksum result;
  result.set_applied_index(shards.get_applied_index(request.shard_id()));
  MvccStore& store = shards.get_environment().store;
  co_await store.limit_buffered_writes(request.shard_id(), /*min_share=*/0);
  const auto shard_snapshot = store.create_shard_snapshot(request.shard_id());
  TimeSlice time_slice(loop);
  uint64_t checksum = 0;
  for (const RelationId relation_id : request.relation_ids()) {
    for (std::optional<std::string> start = ""; start;) {
      RowBuffer rows;
      const KeyRange range{.start = std::move(*start)};
      start = co_await store.scan_shard_snapshot(
          *shard_snapshot, {.relation_id = relation_id, .shard_id = request.shard_id()}, range,
          request.snapshot(), kChecksumBatchSize, rows);
      for (size_t index = 0; index < rows.get_row_count(); ++index) {
        for (const std::string_view bytes : {rows.get_key(index), rows.get_value(index)})
          checksum = XXH3_64bits_withSeed(bytes.data(), bytes.size(), checksum);
      }
      result.set_row_count(result.row_count() + rows.get_row_count());
      co_await time_slice.yield_if_expired();
    }
  }
  result.set_checksum(checksum);
  co_return result;
}

Task<> send_checksum(RpcNode& rpc_node, ShardSet& shards, proto::ReplicaChecksumRequest request,
                     RpcCaller caller) {
  try {
    rpc_node.send_response(caller, co_await compute_checksum(rpc_node.get_loop(), shards, request));
  } catch (const SqlError& error) {
    rpc_node.send_error(caller, error);
  }
}

}  // namespace

void register_checksum_service(RpcNode& rpc_node, const ClusterView& cluster_view,
                               ShardSet& shards) {
  rpc_node.register_handler<proto::ReplicaChecksumRequest>(
      [&](proto::ReplicaChecksumRequest request, RpcCaller caller) {
        if (request.receiver_id() != cluster_view.get_local_node_id()) {
          return rpc_node.send_error(
              caller, SqlError(SqlState::kSerializationFailure, "another worker has its address"));
        }
        // As after any read, the primary prepares later transactions above the snapshot.
        shards.get_environment().clock.observe_timestamp(request.snapshot());
        rpc_node.get_loop().spawn_task(send_checksum(rpc_node, shards, std::move(request), caller));
      });
}

}  // namespace tessera
