#include "transaction/driver/commit_protocol.h"

#include "runtime/task_group.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

// Returns one request per worker event loop, which names its participants.
template <typename Request>
PeerGroups<Request> group_participants(const TransactionRecord& transaction, bool includes_home) {
  PeerGroups<Request> groups;
  for (const auto& [shard_id, participant] : transaction.participants) {
    if (!includes_home && shard_id == get_home_shard(transaction.id)) continue;
    Request& request = groups.open_group(*participant.peer);
    request.set_transaction_id(transaction.id);
    request.add_shard_ids(shard_id);
  }
  return groups;
}

// `commit_timestamp` is 0 for an abort.
void send_outcome(const TransactionRecord& transaction, Timestamp commit_timestamp) {
  auto groups = group_participants<proto::FinishRequest>(transaction, commit_timestamp == 0);
  for (auto& [peer, request] : groups.get_groups()) {
    request.set_commit_timestamp(commit_timestamp);
    peer->send_message(request);
  }
}

// Returns the 40001 error for a request that was refused or not delivered.
SqlError make_refusal_error(ShardId shard_id, RpcStatus status, const SqlError& error) {
  return status == RpcStatus::kRemoteError ? error : make_unreachable_error(shard_id, error);
}

Task<> collect_vote(RpcPeer& peer, const proto::PrepareRequest& request,
                    Timestamp& max_prepare_timestamp) {
  const auto result = co_await peer.call_method<proto::PrepareResponse>(request);
  if (result.status != RpcStatus::kOk) {
    throw make_refusal_error(request.shard_ids(0), result.status, *result.error);
  }
  max_prepare_timestamp = std::max(max_prepare_timestamp, result.response.max_prepare_timestamp());
}

// Returns 0 if no participant had anything to prepare.
Task<Timestamp> prepare_participants(DriverSession& session) {
  auto groups = group_participants<proto::PrepareRequest>(session.transaction, false);
  Timestamp max_prepare_timestamp = 0;
  TaskGroup votes(session.context.loop);
  for (const auto& [peer, request] : groups.get_groups()) {
    votes.start_task(collect_vote(*peer, request, max_prepare_timestamp));
  }
  try {
    co_await votes.wait_for_tasks();
  } catch (const SqlError&) {
    send_abort(session.transaction);
    throw;
  }
  co_return max_prepare_timestamp;
}

}  // namespace

void send_abort(const TransactionRecord& transaction) { send_outcome(transaction, 0); }

Task<> run_commit_protocol(DriverSession& session) {
  const TransactionRecord& transaction = session.transaction;
  const ShardId home_shard = get_home_shard(transaction.id);
  const Timestamp max_prepare_timestamp =
      transaction.participants.size() > 1 ? co_await prepare_participants(session) : 0;

  proto::CommitRequest request;
  request.set_transaction_id(transaction.id);
  request.set_min_timestamp(std::max(session.latest_timestamp, max_prepare_timestamp));
  request.set_must_log_commit(max_prepare_timestamp != 0 || transaction.is_id_disclosed);
  const auto result = co_await transaction.participants.at(home_shard)
                          .peer->call_method<proto::CommitResponse>(request);

  Timestamp commit_timestamp = result.response.commit_timestamp();
  if (result.status != RpcStatus::kOk) {
    if (result.status != RpcStatus::kOutcomeUnknown &&
        result.error->sqlstate != SqlState::kTransactionResolutionUnknown) {
      send_abort(transaction);
      throw make_refusal_error(home_shard, result.status, *result.error);
    }
    commit_timestamp = co_await resolve_commit(session);
  }
  session.observe_timestamp(commit_timestamp);
  if (max_prepare_timestamp == 0) co_return;
  // A prepared transaction moves with its shard.
  ClusterView& view = session.context.cluster_view;
  for (auto& [shard_id, participant] : session.transaction.participants) {
    participant.peer = &view.get_primary_peer(shard_id);
  }
  send_outcome(transaction, commit_timestamp);
}

Task<proto::Verdict> fetch_verdict(DriverContext& context, TransactionId id, bool force_abort) {
  proto::ResolveRequest request;
  request.add_transaction_ids(id);
  request.set_force_abort(force_abort);
  RetryPacer retry_pacer(context);
  do {
    const auto result = co_await context.cluster_view.get_primary_peer(get_home_shard(id))
                            .call_method<proto::ResolveResponse>(request);
    if (result.response.verdicts_size() == 1 &&
        result.response.verdicts(0).status() != proto::Verdict::UNAVAILABLE) {
      co_return result.response.verdicts(0);
    }
  } while (co_await retry_pacer.wait_before_retry());
  co_return proto::Verdict();
}

Task<Timestamp> resolve_commit(DriverSession& session) {
  const TransactionId id = session.transaction.id;
  const proto::Verdict verdict = co_await fetch_verdict(session.context, id, /*force_abort=*/true);
  if (verdict.status() == proto::Verdict::COMMITTED) co_return verdict.commit_timestamp();
  if (verdict.status() != proto::Verdict::ABORTED) throw make_unknown_outcome_error(id);
  send_abort(session.transaction);
  throw SqlError(SqlState::kSerializationFailure,
                 "could not commit: shard {} lost its primary or its connection",
                 get_home_shard(id))
      .with_hint("The transaction did not commit and can be retried.");
}

SqlError make_unknown_outcome_error(TransactionId id) {
  return SqlError(SqlState::kTransactionResolutionUnknown,
                  "the outcome of transaction {} is unknown", id)
      .with_hint(fmt::format("Run SELECT tessera_resolve_xact('{}') before retrying.", id));
}

}  // namespace tessera
