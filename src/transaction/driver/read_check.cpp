#include "transaction/driver/read_check.h"

#include "runtime/task_group.h"
#include "transaction/peer_groups.h"
#include "transaction/request_shards.h"

namespace tessera {
namespace {

Task<> send_check(RpcPeer& peer, proto::ExecuteRequest request, Duration timeout = kNoTimeout) {
  const auto result = co_await peer.call_method<proto::ExecuteResponse>(request, timeout);
  if (result.status == RpcStatus::kOk) co_return;
  if (result.error->sqlstate == SqlState::kSerializationFailure) throw SqlError(*result.error);
  throw make_unreachable_error(request.shard_ids(0), *result.error);
}

}  // namespace

// The requests name no transaction, because the shard of the failed statement has ended it.
Task<> check_reads(DriverSession& session) {
  ClusterView& view = session.context.cluster_view;
  PeerGroups<proto::ExecuteRequest> requests;
  for (const auto& [shard_id, reads] : session.transaction.read_sets) {
    add_request_shard(requests.open_group(view.get_primary_peer(shard_id)), shard_id,
                      view.get_map().shards[shard_id].epoch, /*prior_request_count=*/0,
                      reads.encode_ranges());
  }
  TaskGroup calls(session.context.loop);
  for (auto& [peer, request] : requests.get_groups()) {
    request.set_execution_id(++session.context.last_execution_id);
    request.set_snapshot(session.transaction.snapshot);
    request.mutable_check_reads();
    calls.start_task(send_check(*peer, std::move(request)));
  }
  co_await calls.wait_for_tasks();
}

Task<> check_participants(DriverSession& session, std::vector<ShardId> shard_ids) {
  PeerGroups<proto::ExecuteRequest> requests;
  for (const ShardId shard_id : shard_ids) {
    const ParticipantShard& participant = session.transaction.participants.at(shard_id);
    add_request_shard(requests.open_group(*participant.peer), shard_id, participant.epoch,
                      participant.request_count, "");
  }
  TaskGroup calls(session.context.loop);
  for (auto& [peer, request] : requests.get_groups()) {
    request.set_execution_id(++session.context.last_execution_id);
    request.set_transaction_id(session.transaction.id);
    request.mutable_verify_advisory_locks();
    calls.start_task(send_check(*peer, std::move(request), kUnavailableTimeout));
  }
  co_await calls.wait_for_tasks();
}

}  // namespace tessera
