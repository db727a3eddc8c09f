#include "transaction/driver/commit_protocol.h"

#include "common/check.h"
#include "runtime/task_group.h"
#include "transaction/driver/transaction_adopter.h"
#include "transaction/parallel_commit.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

// Every shard of a parallel commit logs a vote, even if it has no writes, and recovery needs them
// all.
constexpr size_t kMaxParallelShardCount = 6;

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

// Returns the 40001 error for a request that was refused or not delivered.
SqlError make_refusal_error(ShardId shard_id, RpcStatus status, const SqlError& error) {
  return status == RpcStatus::kRemoteError ? error : make_unreachable_error(shard_id, error);
}

template <typename Response>
bool is_outcome_unknown(const RpcResult<Response>& result) {
  return result.status == RpcStatus::kOutcomeUnknown ||
         (result.error && result.error->sqlstate == SqlState::kTransactionResolutionUnknown);
}

// The answers to the PrepareRequests of one transaction.
struct Votes {
  // 0 if no participant had anything to prepare.
  Timestamp max_timestamp = 0;
  // A vote of a parallel commit may or may not have been logged.
  bool has_unknown_vote = false;
};

// Returns the shards that must be asked again.
Task<std::vector<ShardId>> request_vote(DriverSession& session, RpcPeer& peer,
                                        const proto::PrepareRequest& request, Votes& votes) {
  session.expedite_if_hot();
  const auto result = co_await peer.call_method<proto::PrepareResponse>(request);
  if (is_outcome_unknown(result) && !request.participant_shard_ids().empty()) {
    votes.has_unknown_vote = true;
  } else if (result.status != RpcStatus::kOk) {
    throw make_refusal_error(request.shard_ids(0), result.status, *result.error);
  }
  votes.max_timestamp = std::max(votes.max_timestamp, result.response.max_prepare_timestamp());
  const auto& shard_ids = result.response.migrating_shard_ids();
  co_return std::vector<ShardId>(shard_ids.begin(), shard_ids.end());
}

// The workers limit the time for which a transaction counts as migrating.
Task<> repeat_vote_request(DriverSession& session, proto::PrepareRequest request, ShardId shard_id,
                           Votes& votes) {
  request.clear_shard_ids();
  request.add_shard_ids(shard_id);
  for (bool is_migrating = true; is_migrating;) {
    co_await session.context.loop.sleep_for(kMigrationPollInterval);
    RpcPeer& peer = *session.transaction.participants.at(shard_id).peer;
    is_migrating = !(co_await request_vote(session, peer, request, votes)).empty();
  }
}

Task<> collect_vote(DriverSession& session, RpcPeer& peer, const proto::PrepareRequest& request,
                    Votes& votes) {
  const std::vector<ShardId> shard_ids = co_await request_vote(session, peer, request, votes);
  if (shard_ids.empty()) co_return;
  TaskGroup calls(session.context.loop);
  for (const ShardId shard_id : shard_ids)
    calls.start_task(repeat_vote_request(session, request, shard_id, votes));
  co_await calls.wait_for_tasks();
}

// Aborts the transaction and throws after a no vote.
Task<Votes> collect_votes(DriverSession& session, PeerGroups<proto::PrepareRequest> requests) {
  Votes votes;
  TaskGroup calls(session.context.loop);
  for (const auto& [peer, request] : requests.get_groups()) {
    calls.start_task(collect_vote(session, *peer, request, votes));
  }
  try {
    co_await calls.wait_for_tasks();
  } catch (const SqlError&) {
    send_abort(session);
    throw;
  }
  co_return votes;
}

// A prepared transaction moves with its shard.
void send_commit(DriverSession& session, Timestamp commit_timestamp, bool includes_home) {
  ClusterView& view = session.context.cluster_view;
  for (auto& [shard_id, participant] : session.transaction.participants) {
    participant.peer = &view.get_primary_peer(shard_id);
  }
  auto requests = group_participants<proto::FinishRequest>(session.transaction, includes_home);
  for (auto& [peer, request] : requests.get_groups()) {
    request.set_commit_timestamp(commit_timestamp);
    peer->send_message(request);
  }
}

// The connection outlives the transaction, so a shard that has not voted would otherwise keep its
// locks and report it as in progress without end. If the message is lost, so is the connection.
void send_disconnect(const TransactionRecord& transaction) {
  auto requests = group_participants<proto::DisconnectRequest>(transaction, /*includes_home=*/true);
  for (const auto& [peer, request] : requests.get_groups()) peer->send_message(request);
}

bool can_commit_in_parallel(const TransactionRecord& transaction) {
  return transaction.allows_parallel_commit && transaction.participants.size() > 1 &&
         transaction.participants.size() <= kMaxParallelShardCount &&
         !transaction.has_changed_relation && transaction.changed_objects.empty();
}

// Aborts the transaction and throws if `round` does not end.
Task<Timestamp> wait_for_min_timestamp(DriverSession& session, RoundNumber round) {
  try {
    co_return session.compute_min_timestamp(co_await session.order.wait_for_bound(round));
  } catch (const SqlError&) {
    send_abort(session);
    throw;
  }
}

// The votes must follow the round, because recovery computes the commit timestamp from them alone.
Task<> commit_in_parallel(DriverSession& session, RoundNumber round) {
  const TransactionRecord& transaction = session.transaction;
  const Timestamp min_timestamp = co_await wait_for_min_timestamp(session, round);
  session.prefetch_stability();
  auto requests = group_participants<proto::PrepareRequest>(transaction, /*includes_home=*/true);
  for (auto& [peer, request] : requests.get_groups()) {
    request.set_min_timestamp(min_timestamp);
    session.add_predecessor_ids(request);
    session.add_lock_tokens(request);
    for (const auto& [shard_id, participant] : transaction.participants) {
      if (shard_id != get_home_shard(transaction.id)) request.add_participant_shard_ids(shard_id);
      if (transaction.needs_receipts && participant.accepts_receipts)
        request.add_receipt_shard_ids(shard_id);
    }
    request.set_holds_hot_lock(transaction.holds_hot_lock);
  }
  const Votes votes = co_await collect_votes(session, std::move(requests));
  Timestamp commit_timestamp = compute_commit_timestamp(votes.max_timestamp);
  if (votes.has_unknown_vote) commit_timestamp = co_await resolve_commit(session);
  session.reveal_timestamp(commit_timestamp);
  send_commit(session, commit_timestamp, /*includes_home=*/true);
}

Task<> commit_sequentially(DriverSession& session, RoundNumber round) {
  const TransactionRecord& transaction = session.transaction;
  const ShardId home_shard = get_home_shard(transaction.id);
  const std::vector<std::string>& objects = transaction.changed_objects;
  Timestamp max_prepare_timestamp = 0;
  if (transaction.participants.size() > 1) {
    auto requests = group_participants<proto::PrepareRequest>(transaction, /*includes_home=*/false);
    for (auto& [peer, request] : requests.get_groups())
      request.mutable_changed_objects()->Assign(objects.begin(), objects.end());
    max_prepare_timestamp = (co_await collect_votes(session, std::move(requests))).max_timestamp;
  }

  proto::CommitRequest request;
  request.set_transaction_id(transaction.id);
  request.set_min_timestamp(
      std::max(co_await wait_for_min_timestamp(session, round), max_prepare_timestamp));
  session.prefetch_stability();
  session.add_lock_tokens(request);
  request.mutable_changed_objects()->Assign(objects.begin(), objects.end());
  request.set_must_log_commit(max_prepare_timestamp != 0 || transaction.is_id_disclosed);
  const auto call_home_shard = [&] {
    return transaction.participants.at(home_shard)
        .peer->call_method<proto::CommitResponse>(request);
  };
  session.expedite_if_hot();
  auto result = co_await call_home_shard();
  while (is_refused_by_drain(result)) {
    co_await session.context.loop.sleep_for(kMigrationPollInterval);
    result = co_await call_home_shard();
  }

  Timestamp commit_timestamp = result.response.commit_timestamp();
  if (is_outcome_unknown(result)) {
    commit_timestamp = co_await resolve_commit(session);
  } else if (result.status != RpcStatus::kOk) {
    send_abort(session);
    throw make_refusal_error(home_shard, result.status, *result.error);
  }
  session.reveal_timestamp(commit_timestamp);
  if (max_prepare_timestamp != 0) send_commit(session, commit_timestamp, /*includes_home=*/false);
}

}  // namespace

void send_abort(DriverSession& session) {
  auto requests =
      group_participants<proto::FinishRequest>(session.transaction, /*includes_home=*/true);
  DriverContext& context = session.context;
  const TransactionId id = session.transaction.id;
  for (const auto& [peer, request] : requests.get_groups()) {
    const std::shared_ptr<PendingAborts>& aborts = session.open_pending_aborts();
    // A client that retries after a failover must not wait for the former primary. Its successor
    // has the locks if they have migrated.
    bool is_awaited = false;
    for (const ShardId shard_id : request.shard_ids()) {
      if (!has_live_primary(context.cluster_view, shard_id)) continue;
      if (peer == &context.cluster_view.get_primary_peer(shard_id)) {
        is_awaited = true;
      } else {
        context.loop.spawn_task(forward_abort(context, id, shard_id, aborts));
      }
    }
    if (is_awaited) ++aborts->call_count;
    peer->start_call<proto::FinishResponse>(
        request, kReleaseTimeout, [&context, id, aborts, is_awaited](const auto& result) {
          for (const ShardId shard_id : result.response.migrating_shard_ids())
            context.loop.spawn_task(abort_migrating_transaction(context, id, shard_id, aborts));
          if (is_awaited) aborts->finish_call();
        });
  }
}

Task<> run_commit_protocol(DriverSession& session, RoundNumber round) {
  TESSERA_CHECK(session.transaction.has_home_participant(),
                "the home shard of transaction {} is not a participant", session.transaction.id);
  return can_commit_in_parallel(session.transaction) ? commit_in_parallel(session, round)
                                                     : commit_sequentially(session, round);
}

Task<> wait_until_stable(DriverSession& session, TransactionId committed_id) {
  try {
    co_await session.order.wait_until_stable(committed_id == 0 ? &session.cancellation : nullptr);
  } catch (const SqlError& error) {
    if (committed_id == 0) throw;
    throw make_unknown_outcome_error(committed_id)
        .with_detail(fmt::format("It cannot be acknowledged: {}.", error.message));
  }
}

Task<proto::TransactionStatus> fetch_transaction_status(DriverSession& session, TransactionId id,
                                                        bool force_abort, Timestamp bound) {
  DriverContext& context = session.context;
  proto::ResolveRequest request;
  request.add_transaction_ids(id);
  request.set_force_abort(force_abort);
  request.set_min_timestamp(bound);
  RetryPacer retry_pacer(context);
  do {
    const auto result = co_await context.cluster_view.get_primary_peer(get_home_shard(id))
                            .call_method<proto::ResolveResponse>(request);
    if (result.response.statuses_size() == 1 &&
        result.response.statuses(0).code() != proto::TransactionStatus::UNAVAILABLE) {
      const proto::TransactionStatus& status = result.response.statuses(0);
      session.reveal_timestamp(std::max(status.revealed_timestamp(), status.commit_timestamp()));
      co_return status;
    }
  } while (co_await retry_pacer.wait_for_shard(get_home_shard(id)));
  co_return proto::TransactionStatus();
}

Task<Timestamp> resolve_commit(DriverSession& session) {
  const TransactionId id = session.transaction.id;
  const proto::TransactionStatus transaction_status =
      co_await fetch_transaction_status(session, id, /*force_abort=*/true, /*bound=*/0);
  if (transaction_status.code() == proto::TransactionStatus::COMMITTED)
    co_return transaction_status.commit_timestamp();
  if (transaction_status.code() != proto::TransactionStatus::ABORTED) {
    send_disconnect(session.transaction);
    throw make_unknown_outcome_error(id);
  }
  send_abort(session);
  throw SqlError(SqlState::kSerializationFailure,
                 "could not commit: a shard of transaction {} lost its primary or its connection",
                 id)
      .with_hint("The transaction did not commit and can be retried.");
}

SqlError make_unknown_outcome_error(TransactionId id) {
  return SqlError(SqlState::kTransactionResolutionUnknown,
                  "the outcome of transaction {} is unknown", id)
      .with_hint(fmt::format("Run SELECT tessera_resolve_xact('{}') before retrying.", id));
}

}  // namespace tessera
