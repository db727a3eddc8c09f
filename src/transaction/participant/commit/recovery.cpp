#include "transaction/participant/commit/recovery.h"

#include <numeric>

#include "runtime/task_group.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

constexpr Duration kPassInterval = 100ms;
// A prepared transaction with a connected coordinator is left alone for this long.
constexpr Duration kPreparedTimeout = 1s;

// Combines two answers about the votes of one transaction. VOTED means that all shards have voted.
proto::Verdict combine_votes(const proto::Verdict& left, const proto::Verdict& right) {
  // A shard that is unavailable can have a fence, so it overrides one that has not voted yet.
  for (const auto status :
       {proto::Verdict::COMMITTED, proto::Verdict::ABORTED, proto::Verdict::EXPIRED,
        proto::Verdict::UNAVAILABLE, proto::Verdict::IN_PROGRESS}) {
    if (left.status() == status) return left;
    if (right.status() == status) return right;
  }
  return left.commit_timestamp() > right.commit_timestamp() ? left : right;
}

bool is_final(const proto::Verdict& verdict) {
  return verdict.status() != proto::Verdict::UNAVAILABLE &&
         verdict.status() != proto::Verdict::IN_PROGRESS;
}

}  // namespace

TransactionRecovery::TransactionRecovery(RpcNode& rpc_node, ClusterView& cluster_view,
                                         ShardSet& shards)
    : rpc_node_(rpc_node), cluster_view_(cluster_view), shards_(shards) {
  rpc_node.register_handler<proto::ResolveRequest>(
      [this](proto::ResolveRequest request, RpcCaller caller) {
        rpc_node_.get_loop().spawn_task(answer_request(std::move(request), caller));
      });
  rpc_node.register_handler<proto::VoteRequest>(
      [this](proto::VoteRequest request, RpcCaller caller) {
        rpc_node_.get_loop().spawn_task(answer_vote_request(std::move(request), caller));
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
    if (is_final(verdict)) primary->finish_transaction(*transaction, verdict.commit_timestamp());
  }
}

Task<proto::Verdict> TransactionRecovery::resolve_and_notify(std::shared_ptr<ShardParticipant> home,
                                                             TransactionId id, bool force_abort) {
  const ShardTransactionPointer transaction = home->get_locks().find_transaction(id);
  proto::Verdict verdict = co_await home->resolve_transaction(id, force_abort);
  if (verdict.status() == proto::Verdict::VOTED) {
    verdict = co_await count_votes(*home, id, force_abort, std::move(verdict));
  }
  if (transaction && verdict.status() == proto::Verdict::ABORTED) {
    proto::AbortNotice notice;
    notice.set_transaction_id(id);
    rpc_node_.send_to_connection(transaction->connection_id, notice);
  }
  co_return verdict;
}

// The result needs no log entry on the home shard: it follows from durable votes and fences, so
// every later question gets the same one.
Task<proto::Verdict> TransactionRecovery::count_votes(ShardParticipant& home, TransactionId id,
                                                      bool force_abort, proto::Verdict home_vote) {
  const std::vector<ShardId> shard_ids = home.get_state().find_vote(id)->participant_shard_ids;
  std::vector<proto::Verdict> votes(shard_ids.size());
  TaskGroup calls(rpc_node_.get_loop());
  proto::VoteRequest request;
  request.set_transaction_id(id);
  request.set_force_abort(force_abort);
  for (size_t index = 0; index < shard_ids.size(); ++index) {
    request.set_shard_id(shard_ids[index]);
    calls.start_task(fetch_vote(request), votes[index]);
  }
  co_await calls.wait_for_tasks();
  proto::Verdict verdict =
      std::accumulate(votes.begin(), votes.end(), std::move(home_vote), combine_votes);
  if (verdict.status() == proto::Verdict::VOTED) verdict.set_status(proto::Verdict::COMMITTED);
  if (const auto transaction = home.get_locks().find_transaction(id);
      transaction && is_final(verdict)) {
    home.finish_transaction(*transaction, verdict.commit_timestamp());
  }
  co_return verdict;
}

Task<proto::Verdict> TransactionRecovery::fetch_vote(proto::VoteRequest request) {
  RpcPeer& peer = cluster_view_.get_primary_peer(request.shard_id());
  co_return (co_await peer.call_method<proto::Verdict>(request)).response;
}

Task<> TransactionRecovery::answer_vote_request(proto::VoteRequest request, RpcCaller caller) {
  proto::Verdict vote;
  if (const auto primary = shards_.find_primary(request.shard_id())) {
    vote = co_await primary->resolve_transaction(request.transaction_id(), request.force_abort());
  }
  rpc_node_.send_response(caller, vote);
}

Task<> TransactionRecovery::answer_request(proto::ResolveRequest request, RpcCaller caller) {
  proto::ResolveResponse response;
  TaskGroup lookups(rpc_node_.get_loop());
  for (const TransactionId id : request.transaction_ids()) {
    proto::Verdict& verdict = *response.add_verdicts();
    if (const auto primary = shards_.find_primary(get_home_shard(id))) {
      lookups.start_task(resolve_and_notify(primary, id, request.force_abort()), verdict);
    }
  }
  co_await lookups.wait_for_tasks();
  rpc_node_.send_response(caller, response);
}

}  // namespace tessera
