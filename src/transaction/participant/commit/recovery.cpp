#include "transaction/participant/commit/recovery.h"

#include <numeric>

#include "runtime/task_group.h"
#include "transaction/peer_groups.h"
#include "transaction/status_relay.h"

namespace tessera {
namespace {

constexpr Duration kPassInterval = 200ms;
// A prepared transaction with a connected coordinator is left alone for this long.
constexpr Duration kPreparedTimeout = 1s;
// The same while some shard is known to be unavailable.
constexpr Duration kOutagePreparedTimeout = 100ms;
// A home shard has had enough time to fail over.
constexpr Duration kInDoubtTimeout = 4s;
// A failed resolution is repeated after 1 / kRetryDelayDivisor of the transaction's age.
constexpr int kRetryDelayDivisor = 8;
constexpr Duration kMinRetryDelay = 1ms;
constexpr Duration kEpochPollInterval = 20ms;

bool has_unavailable_shard(const ClusterView& view) {
  const ClusterMap& map = view.get_map();
  return !std::ranges::all_of(map.nodes, [](const auto& entry) { return entry.second.is_alive; }) &&
         !std::ranges::all_of(list_all_shards(view), [&map](ShardId shard_id) {
           return has_live_majority(map, shard_id);
         });
}

// Combines two responses about the votes of one transaction. VOTED means that all shards have
// voted.
proto::TransactionStatus combine_votes(const proto::TransactionStatus& left,
                                       const proto::TransactionStatus& right) {
  // A shard that is unavailable can have a commit barrier, so it overrides one that has not voted
  // yet.
  for (const auto code : {proto::TransactionStatus::COMMITTED, proto::TransactionStatus::ABORTED,
                          proto::TransactionStatus::EXPIRED, proto::TransactionStatus::UNAVAILABLE,
                          proto::TransactionStatus::IN_PROGRESS}) {
    if (left.code() == code) return left;
    if (right.code() == code) return right;
  }
  return left.commit_timestamp() > right.commit_timestamp() ? left : right;
}

bool is_final(const proto::TransactionStatus& status) {
  return status.code() != proto::TransactionStatus::UNAVAILABLE &&
         status.code() != proto::TransactionStatus::IN_PROGRESS;
}

// `status` is final. No participant is prepared for a commit that has expired. One that was lost
// with abandoned replicas is presumed to have aborted.
TransactionOutcome get_outcome(const proto::TransactionStatus& status) {
  return status.code() == proto::TransactionStatus::COMMITTED
             ? TransactionOutcome::make_commit(status.commit_timestamp())
             : TransactionOutcome::make_abort();
}

// Returns the status of ShardParticipant::resolve_transaction, with its revealed timestamp.
Task<proto::TransactionStatus> resolve_on_primary(ShardParticipant& primary, TransactionId id,
                                                  bool force_abort, Timestamp bound) {
  proto::TransactionStatus status = co_await primary.resolve_transaction(id, force_abort, bound);
  status.set_revealed_timestamp(primary.get_revealed_timestamp(/*limit=*/0));
  co_return status;
}

}  // namespace

TransactionRecovery::TransactionRecovery(RpcNode& rpc_node, ClusterView& cluster_view,
                                         ShardSet& shards)
    : rpc_node_(rpc_node), cluster_view_(cluster_view), shards_(shards) {
  rpc_node.register_handler<proto::ResolveRequest>(
      [this](proto::ResolveRequest request, RpcCaller caller) {
        rpc_node_.get_loop().spawn_task(serve_request(std::move(request), caller));
      });
  rpc_node.register_handler<proto::CommitVoteRequest>(
      [this](proto::CommitVoteRequest request, RpcCaller caller) {
        rpc_node_.get_loop().spawn_task(serve_vote_request(std::move(request), caller));
      });
  register_status_relay(rpc_node, cluster_view);
  cluster_view.add_listener([this] {
    has_unavailable_shard_ = has_unavailable_shard(cluster_view_);
    shards_.get_environment().lost_id_block = cluster_view_.get_map().lost_id_block;
  });
  rpc_node.get_loop().spawn_task(run_passes());
}

template <typename Response, typename Request>
Task<std::optional<RpcResult<Response>>> TransactionRecovery::call_until_failover(
    RpcPeer& peer, ShardId shard_id, const Request& request) {
  struct Call {
    std::optional<RpcResult<Response>> result;
    WaitQueue finished;
  };
  const auto call = std::make_shared<Call>();
  const Epoch epoch = cluster_view_.get_map().shards[shard_id].epoch;
  peer.start_call<Response>(request, kNoTimeout, [call](RpcResult<Response> result) {
    call->result = std::move(result);
    call->finished.notify_all();
  });
  EventLoop& loop = rpc_node_.get_loop();
  while (!call->result && cluster_view_.get_map().shards[shard_id].epoch == epoch) {
    co_await call->finished.wait_for_notification(loop, loop.get_time() + kEpochPollInterval);
  }
  co_return std::move(call->result);
}

template <typename Response, typename Request>
Task<Response> TransactionRecovery::call_primary(ShardId shard_id, Request request) {
  auto result = co_await call_until_failover<Response>(cluster_view_.get_primary_peer(shard_id),
                                                       shard_id, request);
  if (result && result->status != RpcStatus::kOk) {
    const size_t relay_index = relay_index_;
    if (RpcPeer* relay = find_relay_peer(rpc_node_, cluster_view_, shard_id, relay_index)) {
      const proto::StatusRelayRequest relay_request = make_relay_request(shard_id, request);
      result = co_await call_until_failover<Response>(*relay, shard_id, relay_request);
      if (result && result->status != RpcStatus::kOk) relay_index_ = relay_index + 1;
    }
  }
  if (!result) co_return Response();
  co_return std::move(result->response);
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
  const TimePoint overdue_time =
      loop.get_time() - (has_unavailable_shard_ ? kOutagePreparedTimeout : kPreparedTimeout);
  PeerGroups<std::vector<InDoubt>> batches;
  for (const auto& [shard_id, primary] : shards_.get_primaries()) {
    for (const auto& [id, transaction] : primary->get_locks().get_transactions()) {
      if (!transaction->commit.is_prepared() || transaction->resolution.is_running ||
          transaction->resolution.is_outcome_queued ||
          (transaction->connection_id != 0 &&
           transaction->commit.get_prepare_time() > overdue_time)) {
        continue;
      }
      transaction->resolution.is_running = true;
      batches.open_group(cluster_view_.get_primary_peer(get_home_shard(id)))
          .push_back({primary, transaction});
    }
  }
  for (auto& [peer, batch] : batches.get_groups()) {
    loop.spawn_task(ask_home_shards(std::move(batch)));
  }
}

Task<> TransactionRecovery::ask_home_shards(std::vector<InDoubt> batch) {
  // A restored transaction can end only after its predecessors.
  std::ranges::sort(batch, {}, [](const InDoubt& in_doubt) {
    return in_doubt.transaction->commit.get_timestamp();
  });
  proto::ResolveRequest request;
  for (const InDoubt& in_doubt : batch) request.add_transaction_ids(in_doubt.transaction->id);
  const auto response = co_await call_primary<proto::ResolveResponse>(
      get_home_shard(request.transaction_ids(0)), request);
  EventLoop& loop = rpc_node_.get_loop();
  Duration retry_delay = kPassInterval;
  for (int index = 0; index < request.transaction_ids_size(); ++index) {
    const auto& [primary, transaction] = batch[index];
    transaction->resolution.is_running = false;
    const proto::TransactionStatus& status = index < response.statuses_size()
                                                 ? response.statuses(index)
                                                 : proto::TransactionStatus::default_instance();
    const Duration age = loop.get_time() - transaction->commit.get_prepare_time();
    transaction->resolution.is_home_unavailable =
        status.code() == proto::TransactionStatus::UNAVAILABLE &&
        (has_unavailable_shard_ || age > kInDoubtTimeout);
    if (is_final(status)) primary->finish_transaction(*transaction, get_outcome(status));
    if (transaction->commit.is_prepared() &&
        status.code() != proto::TransactionStatus::IN_PROGRESS) {
      retry_delay = std::clamp(age / kRetryDelayDivisor, kMinRetryDelay, retry_delay);
    }
  }
  if (retry_delay < kPassInterval && !std::exchange(is_retry_scheduled_, true)) {
    co_await loop.sleep_for(retry_delay);
    is_retry_scheduled_ = false;
    request_pass();
  }
}

Task<proto::TransactionStatus> TransactionRecovery::resolve_and_notify(
    std::shared_ptr<ShardParticipant> home, TransactionId id, bool force_abort, Timestamp bound) {
  const ShardTransactionPointer transaction = home->get_locks().find_transaction(id);
  proto::TransactionStatus status = co_await resolve_on_primary(*home, id, force_abort, bound);
  if (status.code() == proto::TransactionStatus::VOTED) {
    status = co_await count_votes(*home, id, force_abort, bound, std::move(status));
  }
  if (transaction && status.code() == proto::TransactionStatus::ABORTED) {
    proto::AbortNotice notice;
    notice.set_transaction_id(id);
    rpc_node_.send_to_connection(transaction->connection_id, notice);
  }
  co_return status;
}

// The result needs no log entry on the home shard: it follows from durable votes and commit
// barriers, so every later question gets the same one.
Task<proto::TransactionStatus> TransactionRecovery::count_votes(
    ShardParticipant& home, TransactionId id, bool force_abort, Timestamp bound,
    proto::TransactionStatus home_vote) {
  const std::vector<ShardId> shard_ids = home.get_state().find_vote(id)->participant_shard_ids;
  std::vector<proto::TransactionStatus> votes(shard_ids.size());
  TaskGroup calls(rpc_node_.get_loop());
  proto::CommitVoteRequest request;
  request.set_transaction_id(id);
  request.set_force_abort(force_abort);
  request.set_min_timestamp(bound);
  for (size_t index = 0; index < shard_ids.size(); ++index) {
    request.set_shard_id(shard_ids[index]);
    calls.start_task(call_primary<proto::TransactionStatus>(shard_ids[index], request),
                     votes[index]);
  }
  co_await calls.wait_for_tasks();
  Timestamp revealed_timestamp = home_vote.revealed_timestamp();
  for (const proto::TransactionStatus& vote : votes)
    revealed_timestamp = std::max(revealed_timestamp, vote.revealed_timestamp());
  proto::TransactionStatus status =
      std::accumulate(votes.begin(), votes.end(), std::move(home_vote), combine_votes);
  status.set_revealed_timestamp(revealed_timestamp);
  if (status.code() == proto::TransactionStatus::VOTED)
    status.set_code(proto::TransactionStatus::COMMITTED);
  if (const auto transaction = home.get_locks().find_transaction(id);
      transaction && is_final(status)) {
    home.finish_transaction(*transaction, get_outcome(status));
  }
  co_return status;
}

Task<> TransactionRecovery::serve_vote_request(proto::CommitVoteRequest request, RpcCaller caller) {
  proto::TransactionStatus vote;
  if (const auto primary = shards_.find_primary(request.shard_id())) {
    vote = co_await resolve_on_primary(*primary, request.transaction_id(), request.force_abort(),
                                       request.min_timestamp());
  }
  rpc_node_.send_response(caller, vote);
}

Task<> TransactionRecovery::serve_request(proto::ResolveRequest request, RpcCaller caller) {
  proto::ResolveResponse response;
  TaskGroup lookups(rpc_node_.get_loop());
  for (const TransactionId id : request.transaction_ids()) {
    proto::TransactionStatus& status = *response.add_statuses();
    if (const auto primary = shards_.find_primary(get_home_shard(id))) {
      lookups.start_task(
          resolve_and_notify(primary, id, request.force_abort(), request.min_timestamp()), status);
    }
  }
  co_await lookups.wait_for_tasks();
  rpc_node_.send_response(caller, response);
}

}  // namespace tessera
