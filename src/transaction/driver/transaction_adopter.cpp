#include "transaction/driver/transaction_adopter.h"

#include <algorithm>

namespace tessera {

TransactionAdopter::TransactionAdopter(DriverContext& context, const SessionIndex& sessions)
    : context_(context), sessions_(sessions) {
  context.cluster_view.add_listener([this] { handle_map_change(); });
}

void TransactionAdopter::handle_map_change() {
  const ClusterMap& map = context_.cluster_view.get_map();
  absl::btree_map<ShardId, proto::AdoptRequest> requests;
  for (const auto& [id, session] : sessions_) {
    for (const auto& [shard_id, participant] : session->transaction.participants) {
      const Epoch epoch = map.shards[shard_id].epoch;
      if (participant.epoch != epoch && requested_epochs_[shard_id] != epoch)
        requests[shard_id].add_transaction_ids(id);
    }
  }
  for (auto& [shard_id, request] : requests) {
    request.set_shard_id(shard_id);
    request.set_epoch(map.shards[shard_id].epoch);
    requested_epochs_[shard_id] = request.epoch();
    // The order of `sessions_` is not deterministic.
    std::ranges::sort(*request.mutable_transaction_ids());
    context_.loop.spawn_task(adopt_transactions(std::move(request)));
  }
}

Task<> TransactionAdopter::adopt_transactions(proto::AdoptRequest request) {
  ClusterView& view = context_.cluster_view;
  const ShardId shard_id = request.shard_id();
  RpcPeer& peer = view.get_primary_peer(shard_id);
  RetryPacer retry_pacer(context_);
  auto result = co_await peer.call_method<proto::AdoptResponse>(request);
  while (result.status != RpcStatus::kOk) {
    if (!co_await retry_pacer.wait_for_shard(shard_id)) co_return;
    if (view.get_map().shards[shard_id].epoch != request.epoch()) co_return;
    result = co_await peer.call_method<proto::AdoptResponse>(request);
  }
  for (const TransactionId id : result.response.transaction_ids()) {
    const auto session = sessions_.find(id);
    if (session != sessions_.end() &&
        session->second->transaction.participants.contains(shard_id)) {
      ParticipantShard& participant = session->second->transaction.participants.at(shard_id);
      participant.peer = &peer;
      participant.epoch = request.epoch();
    } else {
      proto::DisconnectRequest disconnection;
      disconnection.set_transaction_id(id);
      disconnection.add_shard_ids(shard_id);
      peer.send_message(disconnection);
    }
  }
}

Task<> forward_abort(DriverContext& context, TransactionId id, ShardId shard_id,
                     std::shared_ptr<PendingAborts> aborts) {
  proto::ForwardedAbortRequest request;
  request.set_transaction_id(id);
  request.set_shard_id(shard_id);
  ++aborts->call_count;
  RetryPacer retry_pacer(context);
  do {
    const auto result =
        co_await context.cluster_view.get_primary_peer(shard_id).call_method<proto::FinishResponse>(
            request);
    if (result.status == RpcStatus::kOk) break;
  } while (co_await retry_pacer.wait_for_shard(shard_id));
  aborts->finish_call();
}

Task<> abort_migrating_transaction(DriverContext& context, TransactionId id, ShardId shard_id,
                                   std::shared_ptr<PendingAborts> aborts) {
  ++aborts->migrating_count;
  co_await forward_abort(context, id, shard_id, aborts);
  --aborts->migrating_count;
}

}  // namespace tessera
