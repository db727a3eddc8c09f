#include "worker/execution_service.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "changes/block_load.h"
#include "rpc/frame.h"
#include "transaction/participant/access/advisory_locks.h"
#include "transaction/participant/access/replica_wait.h"
#include "transaction/participant/access/savepoints.h"
#include "transaction/participant/bulk/change_requests.h"
#include "transaction/participant/bulk/load_access.h"
#include "transaction/undo_reason.h"
#include "worker/request_admission.h"
#include "worker/response_gate.h"

namespace tessera {
namespace {

// A request commits only if its response certainly fits in a message: the error for an oversized
// response would hide the commit. The coordinator then commits with a request of its own.
constexpr size_t kMaxCommittingBatchSize = kMaxRpcPayloadSize / 2;
// A read of more shards starts from the background queue, so that a burst of them is interleaved
// with other requests.
constexpr size_t kMaxDirectShardCount = 16;

}  // namespace

ExecutionService::ExecutionService(RpcNode& rpc_node, ShardSet& shards,
                                   ProgramRunner& program_runner)
    : rpc_node_(rpc_node),
      shards_(shards),
      program_runner_(program_runner),
      deadlock_detector_(rpc_node),
      admission_queue_(rpc_node.get_loop(), "worker") {
  rpc_node.register_handler<proto::ExecuteRequest>(
      [this](proto::ExecuteRequest request, RpcCaller caller) {
        rpc_node_.get_loop().spawn_task(serve_request(std::move(request), caller));
      });
  rpc_node.register_handler<proto::FetchRequest>(
      [this](const proto::FetchRequest& request, RpcCaller caller) {
        handle_fetch(request, caller);
      });
  rpc_node.register_handler<proto::CancelRequest>(
      [this](const proto::CancelRequest& request, RpcCaller caller) {
        const auto found = streams_.find({caller.connection_id, request.execution_id()});
        if (found != streams_.end()) found->second->execution.get_context().cancel_execution();
      });
}

void ExecutionService::cancel_connection(ConnectionId connection_id) {
  for (auto entry = streams_.lower_bound({connection_id, 0});
       entry != streams_.end() && entry->first.first == connection_id; ++entry) {
    entry->second->execution.get_context().cancel_execution();
  }
}

bool ExecutionService::has_execution(ConnectionId connection_id) const {
  const auto entry = streams_.lower_bound({connection_id, 0});
  return entry != streams_.end() && entry->first.first == connection_id;
}

Timestamp ExecutionService::find_oldest_snapshot() {
  Timestamp oldest = kMaxTimestamp;
  for (const auto& [id, stream] : streams_) {
    if (const Timestamp snapshot = stream->execution.get_context().get_snapshot()) {
      oldest = std::min(oldest, snapshot);
    }
  }
  return oldest;
}

Task<> ExecutionService::serve_request(proto::ExecuteRequest request, RpcCaller caller) {
  AdmittedShards targets;
  try {
    targets = admit_request(shards_, request, caller.connection_id);
  } catch (const SqlError& error) {
    rpc_node_.send_error(caller, error);
    co_return;
  }
  Execution execution(shards_.get_environment(), deadlock_detector_, request, std::move(targets));
  Stream stream{.execution = execution, .caller = caller};
  const StreamId stream_id(caller.connection_id, request.execution_id());
  streams_.emplace(stream_id, &stream);
  const absl::Cleanup unregister_stream = [&] {
    streams_.erase(stream_id);
    if (request.run_program().is_sequential()) sequential_request_ended_.notify_all();
  };

  RequestContext& context = execution.get_context();
  const RequestTarget& first_target = context.get_targets().front();
  ResponseGate gate(execution);
  proto::ExecuteResponse response;
  std::unique_ptr<SqlError> failure;
  bool commits = false;
  try {
    co_await stream_batches(request, stream, response);
    context.forbid_interruption();
    commits = request.run_program().commits() && stream.caller.request_id == caller.request_id &&
              response.batch().size() <= kMaxCommittingBatchSize;
    if (!commits || !first_target.transaction->writes.has_changes())
      co_await gate.prepare_batch(response);
  } catch (SqlError& error) {
    failure = std::make_unique<SqlError>(std::move(error));
  }
  if (failure) {
    context.forbid_interruption();
    if (request.has_watch_transaction() &&
        shards_.is_migrating(request.shard_ids(0), request.transaction_id()))
      *failure = make_draining_error(request.shard_ids(0));
    co_await gate.prepare_error(*failure);
  }
  if (request.has_locking()) end_locking_request(stream, failure.get());

  try {
    if (stream.caller.request_id == 0) co_await wait_for_caller(stream);
    if (failure) co_return rpc_node_.send_error(stream.caller, *failure);
    if (commits) {
      const Timestamp commit_timestamp = co_await first_target.primary->commit_transaction(
          request.transaction_id(), request.run_program().must_log_commit(), request.lock_tokens());
      response.set_is_committed(true);
      response.set_revealed_timestamp(std::max(response.revealed_timestamp(), commit_timestamp));
    }
    send_batch(stream, response);
  } catch (const SqlError& error) {
    if (stream.caller.request_id != 0) rpc_node_.send_error(stream.caller, error);
  }
}

void ExecutionService::end_locking_request(const Stream& stream, const SqlError* failure) {
  RequestContext& context = stream.execution.get_context();
  const bool is_redirected = failure != nullptr && failure->sqlstate == SqlState::kShardDraining;
  const bool has_partial_effect = failure != nullptr && stream.has_started_program &&
                                  (!keeps_unwritten_transaction(*failure) || context.has_written());
  for (const RequestTarget& target : context.get_targets()) {
    const ShardTransactionPointer& transaction = target.transaction;
    --transaction->requests.running_count;
    if (transaction->undo_log) transaction->progress.notify_all();
    // The coordinator does not count a redirected request.
    if (is_redirected && --transaction->requests.accepted_count > 0) continue;
    // A statement that failed halfway must never commit. After a savepoint, the coordinator rolls
    // it back or aborts.
    if (is_redirected || (has_partial_effect && context.request.locking().savepoint_id() == 0)) {
      if (!is_redirected) transaction->requests.failure = std::make_unique<SqlError>(*failure);
      target.primary->abort_transaction(*transaction);
    }
  }
}

Task<> ExecutionService::stream_batches(const proto::ExecuteRequest& request, Stream& stream,
                                        proto::ExecuteResponse& response) {
  Execution& execution = stream.execution;
  RequestContext& context = execution.get_context();
  if (request.locking().savepoint_id() != 0) mark_savepoint(context);
  if (request.has_roll_back()) {
    co_return co_await roll_back_to_savepoint(context, execution.get_validator());
  }
  const bool is_new = request.has_locking() ? !request.locking().holds_other_locks()
                                            : request.transaction_id() == 0;
  if (is_new && !request.is_long()) rpc_node_.get_loop().record_short_request();
  if (is_new && !admission_queue_.try_admit()) co_await admission_queue_.wait_for_admission();
  if (request.run_program().is_sequential()) co_await wait_for_earlier_requests(request, stream);
  if (request.is_long()) {
    co_await context.yield_if_needed();
  } else if (!request.has_locking() && context.get_shard_ids().size() > kMaxDirectShardCount) {
    co_await rpc_node_.get_loop().yield_to_foreground(/*used_time=*/0ns);
  }
  co_await execution.open_relation();
  if (!request.has_acquire_advisory_lock()) context.forbid_interruption();
  SpillWriter& spill_writer = execution.get_spill_writer();
  const absl::Cleanup leave_gates = [&] { spill_writer.leave_gates(); };
  if (!request.has_watch_transaction() && !request.has_verify_advisory_locks() &&
      !spill_writer.try_enter_gates())
    co_await spill_writer.enter_gates();
  switch (request.operation_case()) {
    case proto::ExecuteRequest::kRunProgram:
      break;
    case proto::ExecuteRequest::kValidateReads:
      co_return co_await execution.get_validator().validate_reads();
    case proto::ExecuteRequest::kCheckReads:
      co_return co_await execution.get_validator().check_reads();
    case proto::ExecuteRequest::kAcquireAdvisoryLock:
      co_return response.set_batch(co_await acquire_advisory_lock(context, execution.get_locker()));
    case proto::ExecuteRequest::kInheritAdvisoryLocks:
      co_return inherit_advisory_locks(context);
    case proto::ExecuteRequest::kVerifyAdvisoryLocks:
      co_return verify_advisory_locks(context);
    case proto::ExecuteRequest::kWatchTransaction:
      co_return co_await watch_transaction(context);
    case proto::ExecuteRequest::kWithdrawIncrements:
      co_return co_await withdraw_increments(context, execution.get_locker());
    case proto::ExecuteRequest::kTrackChanges:
      co_return start_change_tracking(context);
    case proto::ExecuteRequest::kTakeChangedKeys:
      co_return response.set_batch(co_await take_changed_keys(context));
    case proto::ExecuteRequest::kAwaitReplicas:
      co_return co_await wait_for_all_replicas(context);
    // These are complete.
    case proto::ExecuteRequest::kOpenRelation:
    case proto::ExecuteRequest::kWaitForWriters:
    case proto::ExecuteRequest::kRollBack:
      co_return;
    case proto::ExecuteRequest::OPERATION_NOT_SET:
      throw SqlError(SqlState::kProtocolViolation, "ExecuteRequest has no operation");
  }

  absl::InlinedVector<std::string_view, 1> inputs(request.inputs().begin(), request.inputs().end());
  inputs.resize(request.shard_ids_size());
  stream.has_started_program = true;
  const auto load =
      request.run_program().is_load() ? std::make_unique<LoadAccess>(execution) : nullptr;
  ShardAccess& access = load ? static_cast<ShardAccess&>(*load) : execution;
  const auto& run = request.run_program();
  const auto program =
      load && run.program() == kBlockLoadProgram
          ? start_block_load(inputs, access)
          : program_runner_.start_program(run.program(), run.arguments(), inputs, access);
  // The next batch is produced while the previous one travels.
  while (co_await program->produce_batch(*response.mutable_batch())) {
    co_await stream.execution.yield_if_needed();
    if (response.batch().empty()) continue;
    if (!context.has_sent_batch()) co_await execution.get_snapshot_reader().prepare_streaming();
    context.record_sent_batch();
    spill_writer.leave_gates();
    co_await wait_for_caller(stream);
    response.set_has_more(true);
    co_await ResponseGate(execution).prepare_batch(response);
    send_batch(stream, response);
    co_await spill_writer.enter_gates();
    response.Clear();
  }
  if (load) co_await load->finish_writes();
}

// One connection carries a transaction's requests to this loop, with increasing execution ids. Only
// those with a common shard are in order: a refused part is sent again after later requests, whose
// results the coordinator does not fetch yet.
Task<> ExecutionService::wait_for_earlier_requests(const proto::ExecuteRequest& request,
                                                   Stream& stream) {
  RequestContext& context = stream.execution.get_context();
  const ConnectionId connection_id = stream.caller.connection_id;
  absl::flat_hash_set<const ShardTransaction*> transactions;
  for (const RequestTarget& target : context.get_targets())
    transactions.insert(target.transaction.get());
  const auto is_earlier_request = [&](const auto& entry) {
    RequestContext& other = entry.second->execution.get_context();
    return other.request.run_program().is_sequential() &&
           std::ranges::any_of(other.get_targets(), [&](const RequestTarget& target) {
             return transactions.contains(target.transaction.get());
           });
  };
  while (std::any_of(streams_.lower_bound({connection_id, 0}),
                     streams_.find({connection_id, request.execution_id()}), is_earlier_request)) {
    co_await context.wait_on_queue(sequential_request_ended_);
    context.check_target(context.get_targets().front());
  }
}

Task<> ExecutionService::wait_for_caller(Stream& stream) {
  while (stream.caller.request_id == 0) {
    if (stream.execution.get_context().is_canceled()) {
      throw SqlError(SqlState::kQueryCanceled, "canceling statement");
    }
    co_await stream.execution.get_context().wait_on_queue(stream.fetch_arrived);
  }
}

void ExecutionService::send_batch(Stream& stream, const proto::ExecuteResponse& response) {
  if (response.holds_hot_lock() ||
      stream.execution.get_context().request.locking().holds_hot_lock())
    rpc_node_.get_loop().expedite_next_message();
  rpc_node_.send_response(std::exchange(stream.caller, {}), response);
}

void ExecutionService::handle_fetch(const proto::FetchRequest& request, RpcCaller caller) {
  const auto found = streams_.find({caller.connection_id, request.execution_id()});
  if (found == streams_.end()) {
    rpc_node_.send_error(caller, SqlError(SqlState::kNotPrimary,
                                          "could not fetch rows: the connection to a worker was "
                                          "lost during the statement"));
    return;
  }
  found->second->caller = caller;
  found->second->fetch_arrived.notify_all();
}

}  // namespace tessera
