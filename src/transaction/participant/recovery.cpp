#include "transaction/participant/recovery.h"

#include "runtime/task_group.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

constexpr Duration kPassInterval = 100ms;
// A prepared transaction with a connected coordinator is left alone for this long.
constexpr Duration kPreparedTimeout = 1s;

}  // namespace

TransactionRecovery::TransactionRecovery(RpcNode& rpc_node, ClusterView& cluster_view,
                                         ShardSet& shards)
    : rpc_node_(rpc_node), cluster_view_(cluster_view), shards_(shards) {
  rpc_node.register_handler<proto::ResolveRequest>(
      [this](proto::ResolveRequest request, RpcCaller caller) {
        rpc_node_.get_loop().spawn_task(answer_request(std::move(request), caller));
      });
  rpc_node.get_loop().spawn_task(run_passes());
}

Task<> TransactionRecovery::run_passes() {
  EventLoop& loop = rpc_node_.get_loop();
  while (true) {
    co_await shards_.get_recovery_queue().wait_for_notification(loop,
                                                                loop.get_time() + kPassInterval);
    start_pass();
  }
}

void TransactionRecovery::start_pass() {
  EventLoop& loop = rpc_node_.get_loop();
  const TimePoint overdue_time = loop.get_time() - kPreparedTimeout;
  PeerGroups<std::vector<InDoubt>> batches;
  for (const auto& [shard_id, primary] : shards_.get_primaries()) {
    for (const auto& [id, transaction] : primary->get_locks().get_transactions()) {
      if (transaction->state != ShardTransaction::State::kPrepared || transaction->is_resolving ||
          (transaction->connection_id != 0 && transaction->prepare_time > overdue_time)) {
        continue;
      }
      transaction->is_resolving = true;
      batches.open_group(cluster_view_.get_primary_peer(get_home_shard(id)))
          .push_back({primary, transaction});
    }
  }
  for (auto& [peer, batch] : batches.get_groups()) {
    loop.spawn_task(ask_home_shards(*peer, std::move(batch)));
  }
}

Task<> TransactionRecovery::ask_home_shards(RpcPeer& peer, std::vector<InDoubt> batch) {
  proto::ResolveRequest request;
  for (const InDoubt& in_doubt : batch) request.add_transaction_ids(in_doubt.transaction->id);
  const auto result = co_await peer.call_method<proto::ResolveResponse>(request);
  for (int index = 0; index < request.transaction_ids_size(); ++index) {
    const auto& [primary, transaction] = batch[index];
    transaction->is_resolving = false;
    const proto::Verdict& verdict = index < result.response.verdicts_size()
                                        ? result.response.verdicts(index)
                                        : proto::Verdict::default_instance();
    transaction->is_home_unavailable = verdict.status() == proto::Verdict::UNAVAILABLE;
    if (!transaction->is_home_unavailable && verdict.status() != proto::Verdict::IN_PROGRESS) {
      primary->finish_transaction(*transaction, verdict.commit_timestamp());
    }
  }
}

Task<proto::Verdict> TransactionRecovery::resolve_and_notify(ShardParticipant& home,
                                                             TransactionId id, bool force_abort) {
  const ShardTransactionPointer transaction = home.get_locks().find_transaction(id);
  proto::Verdict verdict = co_await home.resolve_transaction(id, force_abort);
  if (transaction && verdict.status() == proto::Verdict::ABORTED) {
    proto::AbortNotice notice;
    notice.set_transaction_id(id);
    rpc_node_.send_to_connection(transaction->connection_id, notice);
  }
  co_return verdict;
}

Task<> TransactionRecovery::answer_request(proto::ResolveRequest request, RpcCaller caller) {
  proto::ResolveResponse response;
  TaskGroup lookups(rpc_node_.get_loop());
  for (const TransactionId id : request.transaction_ids()) {
    proto::Verdict& verdict = *response.add_verdicts();
    if (const auto primary = shards_.find_primary(get_home_shard(id))) {
      lookups.start_task(resolve_and_notify(*primary, id, request.force_abort()), verdict);
    }
  }
  co_await lookups.wait_for_tasks();
  rpc_node_.send_response(caller, response);
}

}  // namespace tessera
