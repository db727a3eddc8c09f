#include "transaction/driver/read_check.h"

#include "runtime/task_group.h"
#include "transaction/peer_groups.h"
#include "transaction/request_shards.h"

namespace tessera {
namespace {

void check_result(const proto::ExecuteRequest& request,
                  const RpcResult<proto::ExecuteResponse>& result) {
  if (result.status == RpcStatus::kOk) return;
  if (result.error->sqlstate == SqlState::kSerializationFailure) throw SqlError(*result.error);
  throw make_unreachable_error(request.shard_ids(0), *result.error);
}

// Sets `needs_retry` if the transaction is migrating on a shard of `request`.
Task<> send_participant_check(RpcPeer& peer, proto::ExecuteRequest request, bool& needs_retry) {
  const auto result =
      co_await peer.call_method<proto::ExecuteResponse>(request, kUnavailableTimeout);
  if (is_refused_by_drain(result)) {
    needs_retry = true;
  } else {
    check_result(request, result);
  }
}

// Sets `needs_retry` if a shard of `request` has another primary.
Task<> send_read_check(RpcPeer& peer, proto::ExecuteRequest request, RetryPacer& pacer,
                       bool& needs_retry) {
  const auto result = co_await peer.call_method<proto::ExecuteResponse>(request, kNoTimeout);
  if (result.status == RpcStatus::kRemoteError && result.error->sqlstate == SqlState::kNotPrimary &&
      co_await pacer.wait_for_shard(request.shard_ids(0))) {
    needs_retry = true;
  } else {
    check_result(request, result);
  }
}

// The requests name no transaction, because the shard of the failed statement has ended it. Returns
// false if they must be sent again.
Task<bool> try_check_reads(DriverSession& session, RetryPacer& pacer) {
  bool needs_retry = false;
  ClusterView& view = session.context.cluster_view;
  session.transaction.complete_read_sets(view.get_shard_count());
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
    calls.start_task(send_read_check(*peer, std::move(request), pacer, needs_retry));
  }
  co_await calls.wait_for_tasks();
  co_return !needs_retry;
}

// Returns false if the requests must be sent again.
Task<bool> try_check_participants(DriverSession& session) {
  bool needs_retry = false;
  PeerGroups<proto::ExecuteRequest> requests;
  for (const auto& [shard_id, participant] : session.transaction.participants) {
    if (!participant.is_confirmed) continue;
    add_request_shard(requests.open_group(*participant.peer), shard_id, participant.epoch,
                      participant.request_count, "");
  }
  TaskGroup calls(session.context.loop);
  for (auto& [peer, request] : requests.get_groups()) {
    request.set_execution_id(++session.context.last_execution_id);
    request.set_transaction_id(session.transaction.id);
    request.mutable_verify_advisory_locks();
    calls.start_task(send_participant_check(*peer, std::move(request), needs_retry));
  }
  co_await calls.wait_for_tasks();
  co_return !needs_retry;
}

}  // namespace

Task<> check_reads(DriverSession& session) {
  RetryPacer pacer(session.context);
  while (!co_await try_check_reads(session, pacer)) session.throw_if_canceled();
}

Task<> check_ceilings(DriverContext& context, RpcPeer& peer, proto::ExecuteRequest request) {
  request.set_execution_id(++context.last_execution_id);
  request.mutable_verify_advisory_locks();
  check_result(request,
               co_await peer.call_method<proto::ExecuteResponse>(request, kUnavailableTimeout));
}

Task<> check_participants(DriverSession& session) {
  while (!co_await try_check_participants(session))
    co_await session.context.loop.sleep_for(kMigrationPollInterval);
}

}  // namespace tessera
