#include "worker/participant_service.h"

#include "rpc/transport.pb.h"
#include "runtime/task_group.h"
#include "transaction/participant/access/advisory_locks.h"
#include "worker/migration_handlers.h"
#include "worker/monitoring_handlers.h"

namespace tessera {
namespace {

// Others often wait for a smaller transaction, such as DDL or a write to a reference table.
constexpr size_t kMaxUnthrottledMemorySize = size_t{2} << 20;
constexpr Duration kLoadUpdateInterval = 1s;

}  // namespace

ParticipantService::ParticipantService(RpcNode& rpc_node, ClusterView& cluster_view,
                                       MvccStore& store, HybridClock& clock,
                                       ProgramRunner& program_runner, Duration decision_retention)
    : rpc_node_(rpc_node),
      shards_(rpc_node.get_loop(), store, clock, cluster_view.get_quorum()),
      replica_barrier_(cluster_view, shards_),
      executions_(rpc_node, shards_, program_runner),
      receipts_(rpc_node, cluster_view, shards_),
      recovery_(rpc_node, cluster_view, shards_),
      decision_expiry_(rpc_node, cluster_view, shards_, decision_retention) {
  register_method(&ParticipantService::prepare_shards);
  register_method(&ParticipantService::commit_on_home);
  register_method(&ParticipantService::report_load);
  register_method(&ParticipantService::record_id_range);
  register_method(&ParticipantService::report_id_assignment);
  rpc_node.register_handler<proto::FinishRequest>(
      [this](proto::FinishRequest request, RpcCaller caller) {
        rpc_node_.get_loop().spawn_task(finish_shards(std::move(request), caller));
      });
  rpc_node.register_handler<proto::DisconnectRequest>(
      [this](const proto::DisconnectRequest& request, RpcCaller /*caller*/) {
        for (const ShardId shard_id : request.shard_ids()) {
          if (const auto transaction = find_transaction(request.transaction_id(), shard_id))
            get_primary(shard_id)->disconnect_transaction(*transaction);
        }
      });
  rpc_node.register_handler<proto::ActivityRequest>(
      [this](const proto::ActivityRequest& /*request*/, RpcCaller caller) {
        rpc_node_.send_response(caller, list_activity());
      });
  rpc_node.register_handler<proto::RpcIdleQuery>(
      [this](const proto::RpcIdleQuery& query, RpcCaller caller) {
        if (!is_connection_in_use(caller.connection_id))
          return rpc_node_.send_response(caller, query);
        rpc_node_.send_error(caller, SqlError(SqlState::kObjectInUse, "the connection is in use"));
      });
  register_migration_handlers(rpc_node, shards_);
  register_monitoring_handlers(rpc_node, shards_);
  rpc_node.add_disconnect_handler([this](ConnectionId id) { handle_disconnect(id); });
  rpc_node.get_loop().spawn_task(update_load_rates());
}

template <typename Request, typename Response>
void ParticipantService::register_method(Task<Response> (ParticipantService::*method)(Request)) {
  rpc_node_.register_handler<Request>([this, method](Request request, RpcCaller caller) {
    rpc_node_.get_loop().spawn_task(send_result((this->*method)(std::move(request)), caller));
  });
}

template <typename Response>
Task<> ParticipantService::send_result(Task<Response> task, RpcCaller caller) {
  try {
    rpc_node_.send_response(caller, co_await task);
  } catch (const SqlError& error) {
    rpc_node_.send_error(caller, error);
  }
}

void ParticipantService::fill_report(LoopReport& report, bool has_map) {
  report.max_id_block = std::max(report.max_id_block, shards_.get_max_id_block());
  report.oldest_snapshot = std::min(report.oldest_snapshot, executions_.find_oldest_snapshot());
  const ShardEnvironment& environment = shards_.get_environment();
  if (has_map) report.clock = std::max<Timestamp>(environment.clock.get_timestamp(), 1);
  // A starting worker does not know yet whether its replicas have a change index.
  report.horizon_limit = report.is_starting
                             ? environment.store.get_garbage_collection_horizon()
                             : environment.change_retention.get_horizon_limit(environment.store);
  report.has_running_statement = executions_.has_running_request();
  if (has_map) replica_barrier_.fill_report(report);
}

std::shared_ptr<ShardParticipant> ParticipantService::get_primary(ShardId shard_id) {
  auto primary = shards_.find_primary(shard_id);
  if (!primary) throw make_unavailable_error(shard_id);
  return primary;
}

Task<proto::IdRangeResponse> ParticipantService::record_id_range(proto::IdRangeRequest request) {
  co_return co_await get_primary(request.shard_id())->record_id_range(request);
}

Task<proto::IdAssignmentResponse> ParticipantService::report_id_assignment(
    proto::IdAssignmentRequest request) {
  const auto primary = get_primary(request.shard_id());
  const ShardState& state = primary->get_state();
  // Only the absence of a range can be outdated.
  if (!state.is_id_reserved(request.unique_id())) co_await primary->confirm_primary();
  const TransactionId id = make_transaction_id(request.unique_id(), request.shard_id());
  proto::IdAssignmentResponse response;
  response.set_is_reserved(state.is_id_reserved(request.unique_id()));
  response.set_is_lost(state.get_decisions().is_lost(id));
  response.set_is_future(get_id_block(id) > state.get_max_id_block() && !response.is_lost());
  co_return response;
}

Task<> ParticipantService::update_load_rates() {
  EventLoop& loop = rpc_node_.get_loop();
  while (true) {
    co_await loop.sleep_for(kLoadUpdateInterval);
    const TimePoint now = loop.get_time();
    for (const auto& [shard_id, primary] : shards_.get_primaries()) primary->load.update_rates(now);
    shards_.get_environment().hot_keys.update_rates(now);
    shards_.get_environment().contended_keys.update_rates(now);
  }
}

Task<proto::ShardLoadResponse> ParticipantService::report_load(proto::ShardLoadRequest request) {
  const TimePoint now = rpc_node_.get_loop().get_time();
  proto::ShardLoadResponse response;
  std::vector<ShardId> shard_ids;
  for (const auto& [shard_id, primary] : shards_.get_primaries()) {
    primary->load.update_rates(now);
    shard_ids.push_back(shard_id);
    auto& shard = *response.add_shards();
    shard.set_shard_id(shard_id);
    shard.set_reads_per_second(primary->load.get_reads_per_second());
    shard.set_writes_per_second(primary->load.get_writes_per_second());
  }
  std::vector<RelationId> relation_ids(request.relation_ids().begin(),
                                       request.relation_ids().end());
  const std::vector<uint64_t> sizes = co_await shards_.get_environment().store.estimate_shard_sizes(
      std::move(shard_ids), std::move(relation_ids));
  for (int index = 0; index < response.shards_size(); ++index) {
    response.mutable_shards(index)->set_size_bytes(sizes[index]);
  }
  co_return response;
}

ShardTransactionPointer ParticipantService::find_transaction(TransactionId id, ShardId shard_id) {
  const auto primary = shards_.find_primary(shard_id);
  return primary ? primary->get_locks().find_transaction(id) : nullptr;
}

TimeSlice::Mode ParticipantService::choose_slice_mode(TransactionId id,
                                                      absl::Span<const ShardId> shard_ids) {
  // One shard paces its chunks itself.
  if (shard_ids.size() == 1) return TimeSlice::Mode::kUnthrottled;
  size_t memory_size = 0;
  for (const ShardId shard_id : shard_ids) {
    if (const auto transaction = find_transaction(id, shard_id))
      memory_size += transaction->get_memory_size();
  }
  return memory_size > kMaxUnthrottledMemorySize ? TimeSlice::Mode::kLong
                                                 : TimeSlice::Mode::kUnthrottled;
}

Task<proto::PrepareResponse> ParticipantService::prepare_shards(proto::PrepareRequest request) {
  shards_.get_environment().clock.observe_timestamp(request.min_timestamp());
  proto::PrepareResponse response;
  TimeSlice time_slice(rpc_node_.get_loop(),
                       choose_slice_mode(request.transaction_id(), request.shard_ids()));
  std::vector<std::shared_ptr<ShardParticipant>> barrier_primaries;
  TaskGroup votes(rpc_node_.get_loop());
  for (const ShardId shard_id : request.shard_ids()) {
    co_await time_slice.yield_if_expired();
    votes.start_task(prepare_shard(request, shard_id, response, barrier_primaries));
  }
  if (!request.receipt_shard_ids().empty())
    rpc_node_.get_loop().spawn_task(receipts_.send_receipt(request));
  co_await votes.wait_for_tasks();
  if (!barrier_primaries.empty()) {
    std::vector<std::string> names(request.changed_objects().begin(),
                                   request.changed_objects().end());
    co_await replica_barrier_.wait_for_votes(std::move(barrier_primaries), std::move(names));
  }
  co_return response;
}

Task<> ParticipantService::prepare_shard(
    const proto::PrepareRequest& request, ShardId shard_id, proto::PrepareResponse& response,
    std::vector<std::shared_ptr<ShardParticipant>>& barrier_primaries) {
  const TransactionId id = request.transaction_id();
  if (shards_.is_migrating(shard_id, id)) co_return response.add_migrating_shard_ids(shard_id);
  const auto primary = get_primary(shard_id);
  if (!request.changed_objects().empty()) {
    if (const auto transaction = primary->get_locks().find_transaction(id))
      transaction->changed_objects = {request.changed_objects(0)};
  }
  proto::CommitVote vote;
  if (shard_id == get_home_shard(id)) {
    *vote.mutable_participant_shard_ids() = request.participant_shard_ids();
  }
  const Timestamp timestamp =
      co_await (request.participant_shard_ids().empty()
                    ? primary->prepare_transaction(id)
                    : primary->vote_for_transaction(id, vote, request.predecessor_ids(),
                                                    request.lock_tokens()));
  response.set_max_prepare_timestamp(std::max(response.max_prepare_timestamp(), timestamp));
  if (timestamp != 0 && !request.changed_objects().empty()) barrier_primaries.push_back(primary);
}

Task<proto::CommitResponse> ParticipantService::commit_on_home(proto::CommitRequest request) {
  const TransactionId id = request.transaction_id();
  shards_.get_environment().clock.observe_timestamp(request.min_timestamp());
  if (shards_.is_migrating(get_home_shard(id), id)) throw make_draining_error(get_home_shard(id));
  const auto primary = get_primary(get_home_shard(id));
  proto::CommitResponse response;
  if (const auto transaction = primary->get_locks().find_transaction(id))
    transaction->changed_objects.assign(request.changed_objects().begin(),
                                        request.changed_objects().end());
  response.set_commit_timestamp(
      co_await primary->commit_transaction(id, request.must_log_commit(), request.lock_tokens()));
  co_return response;
}

Task<> ParticipantService::finish_shards(proto::FinishRequest request, RpcCaller caller) {
  TimeSlice time_slice(rpc_node_.get_loop(),
                       choose_slice_mode(request.transaction_id(), request.shard_ids()));
  if (time_slice.is_long()) {
    // Recovery would finish all of the shards at once.
    for (const ShardId shard_id : request.shard_ids()) {
      if (const auto transaction = find_transaction(request.transaction_id(), shard_id))
        transaction->resolution.is_outcome_queued = true;
    }
  }
  proto::FinishResponse response;
  for (const ShardId shard_id : request.shard_ids()) {
    co_await time_slice.yield_if_expired();
    if (!request.has_commit_timestamp() && shards_.is_migrating(shard_id, request.transaction_id()))
      response.add_migrating_shard_ids(shard_id);
    const auto primary = shards_.find_primary(shard_id);
    if (!primary) continue;
    const auto transaction = primary->get_locks().find_transaction(request.transaction_id());
    if (!transaction) continue;
    transaction->resolution.is_outcome_queued = false;
    // A coordinator also sends an abort after a statement whose commit has an unknown outcome. Its
    // chunks can be prepared on the home shard and decided there, so only recovery may end them.
    if (transaction->commit.is_restored() && shard_id == get_home_shard(transaction->id)) continue;
    primary->finish_transaction(*transaction,
                                request.has_commit_timestamp()
                                    ? TransactionOutcome::make_commit(request.commit_timestamp())
                                    : TransactionOutcome::make_abort());
  }
  if (caller.request_id != 0) rpc_node_.send_response(caller, response);
}

bool ParticipantService::is_connection_in_use(ConnectionId connection_id) {
  for (const auto& [shard_id, primary] : shards_.get_primaries()) {
    for (const auto& [id, transaction] : primary->get_locks().get_transactions()) {
      if (transaction->connection_id == connection_id) return true;
    }
  }
  return executions_.has_execution(connection_id);
}

void ParticipantService::handle_disconnect(ConnectionId connection_id) {
  executions_.cancel_connection(connection_id);
  for (const auto& [shard_id, primary] : shards_.get_primaries()) {
    std::vector<ShardTransactionPointer> orphans;
    for (const auto& [id, transaction] : primary->get_locks().get_transactions()) {
      if (transaction->connection_id == connection_id) orphans.push_back(transaction);
    }
    for (const auto& transaction : orphans) {
      record_lost_session_lock(*primary, *transaction);
      primary->disconnect_transaction(*transaction);
    }
  }
  recovery_.request_pass();
}

proto::ActivityResponse ParticipantService::list_activity() {
  const TimePoint now = rpc_node_.get_loop().get_time();
  proto::ActivityResponse response;
  for (const auto& [shard_id, primary] : shards_.get_primaries()) {
    for (const auto& [id, transaction] : primary->get_locks().get_transactions()) {
      if (transaction->commit.is_prepared()) {
        auto& prepared = *response.add_prepared_transactions();
        prepared.set_transaction_id(id);
        prepared.set_shard_id(shard_id);
        prepared.set_age_microseconds((now - transaction->commit.get_prepare_time()) / 1us);
        prepared.set_has_coordinator(transaction->connection_id != 0);
      }
    }
  }
  return response;
}

}  // namespace tessera
