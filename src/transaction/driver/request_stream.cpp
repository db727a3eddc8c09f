#include "transaction/driver/request_stream.h"

#include <algorithm>
#include <functional>

#include "common/check.h"
#include "common/prefetch.h"
#include "transaction/driver/commit_protocol.h"
#include "transaction/driver/read_check.h"
#include "transaction/driver/snapshots.h"
#include "transaction/peer_groups.h"
#include "transaction/request_shards.h"

namespace tessera {
namespace {

// DDL is a deadlock's victim only if the cycle has nothing else.
constexpr uint64_t kOrdinaryVictimRank = uint64_t{1} << 63;
// A statement that can be undone and run again is preferred, because no client sees that.
constexpr uint64_t kRetryableVictimRank = uint64_t{1} << 62;

constexpr size_t kMaxWithheldByteCount = size_t{1} << 20;

bool is_refusal(const SqlError& error) {
  return error.sqlstate == SqlState::kNotPrimary || error.sqlstate == SqlState::kShardDraining;
}

// An empty ExecuteRequest with the buffers of the thread's previous one. It must not exist across a
// suspension. Clear would free the submessages, so the request only borrows them.
class ReusedRequest {
 public:
  explicit ReusedRequest(const ShardRequest& source)
      : messages_(get_thread_messages()),
        is_large_(source.program.size() + source.arguments.size() > kMaxReusedByteCount) {
    if (!source.program.empty())
      messages_.request.unsafe_arena_set_allocated_run_program(&messages_.run_program);
    if (source.takes_locks)
      messages_.request.unsafe_arena_set_allocated_locking(&messages_.locking);
  }
  ReusedRequest(const ReusedRequest&) = delete;
  ReusedRequest& operator=(const ReusedRequest&) = delete;
  ~ReusedRequest() {
    if (auto* locking = messages_.request.unsafe_arena_release_locking()) locking->Clear();
    if (auto* run_program = messages_.request.unsafe_arena_release_run_program())
      run_program->Clear();
    if (is_large_) proto::ExecuteRequest::RunProgram().Swap(&messages_.run_program);
    messages_.request.Clear();
  }

  [[nodiscard]] proto::ExecuteRequest& get_message() const { return messages_.request; }

 private:
  static constexpr size_t kMaxReusedByteCount = size_t{16} << 10;

  struct Messages {
    proto::ExecuteRequest request;
    proto::ExecuteRequest::RunProgram run_program;
    proto::ExecuteRequest::Locking locking;
  };

  // Not inlined, because a loop can change its thread between two calls.
  [[gnu::noinline]] static Messages& get_thread_messages() {
    thread_local Messages messages;
    return messages;
  }

  Messages& messages_;
  bool is_large_;
};

// All shards have accepted the relation versions in the first run. Like a read that is still
// running, this one needs only that its relations exist and that its table locks are valid.
void prepare_continued_read(const DriverSession& session, proto::ExecuteRequest& request) {
  if (request.relation_version() != 0) request.set_relation_version(kAnyRelationVersion);
  for (auto& relation : *request.mutable_joined_relations()) {
    if (relation.version() != 0) relation.set_version(kAnyRelationVersion);
  }
  if (request.lock_tokens().empty()) session.add_lock_tokens(request);
}

}  // namespace

bool is_lock_holder(const DriverSession& session, const DriverSession& member) {
  return &member != &session && std::ranges::none_of(member.streams, &RequestStream::takes_locks);
}

RequestStream::RequestStream(DriverSession& session, ShardRequest request,
                             std::optional<uint64_t> new_relation_version,
                             uint32_t rollback_savepoint_id)
    : session_(session),
      request_(std::move(request)),
      new_relation_version_(new_relation_version),
      transaction_number_(session.transaction_number),
      command_id_(session.statement.command_id),
      snapshot_command_id_(session.statement.snapshot_command_id),
      snapshot_(session.statement.snapshot),
      reads_all_shards_(request_.shards.empty() && !request_.program.empty() &&
                        !request_.takes_locks),
      shard_count_(reads_all_shards_ ? session.context.cluster_view.get_shard_count()
                                     : request_.shards.size()),
      savepoint_id_(rollback_savepoint_id),
      is_rollback_(rollback_savepoint_id != 0),
      reports_reads_(is_rollback_ ? session.transaction.is_serializable
                                  : session.statement.options.isolation_level ==
                                            IsolationLevel::kSerializable &&
                                        !request_.program.empty()),
      retry_pacer_(session.context) {
  session.streams.push_back(this);
  if (request_.takes_locks && !is_rollback_) choose_undo_mark();
  request_round();
  if (session.statement.hinted_snapshot && !request_.takes_locks) {
    hinted_snapshot_ = session.statement.hinted_snapshot;
    snapshot_ = hinted_snapshot_->timestamp;
  }
  TESSERA_CHECK(!session.statement.hinted_snapshot || hinted_snapshot_ || request_.program.empty(),
                "command {} locks rows at a hinted snapshot", command_id_);
  needs_snapshot_ = session.statement.options.isolation_level != IsolationLevel::kReadCommitted &&
                    !request_.program.empty() && snapshot_ == 0;
  if (snapshot_ == 0 && !needs_snapshot_ && !request_.takes_locks && !request_.program.empty())
    read_round_ = session.request_statement_round();
  // Otherwise read_batch sends the request, after the snapshot or the earlier requests.
  const bool can_send = !needs_snapshot_ && !waits_for_bound_ && !follows_refused_call() &&
                        session.context.snapshot_validity.try_use_snapshot(
                            session.context.cluster_view.get_map(), snapshot_);
  if (reads_all_shards_) {
    if (can_send && try_send_to_all_loops()) return;
    request_.shards.resize(shard_count_);
    for (ShardId id = 0; id < shard_count_; ++id) request_.shards[id].shard_id = id;
  }
  if (can_send) send_calls(std::exchange(request_.shards, {}));
}

// A mark costs the shard an undo log. A statement's only request needs none if it has one shard,
// and neither does a request that only makes its shards participants or prepares the commit.
void RequestStream::choose_undo_mark() {
  RetryPolicy& policy = session_.transaction.retry_policy;
  if (request_.program.empty() && request_.relation.relation_id == 0 &&
      request_.operation != ShardOperation::kAcquireAdvisoryLock) {
    return;
  }
  is_unmarked_ = shard_count_ == 1 && request_.is_whole_statement && !request_.needs_undo_mark &&
                 session_.statement.options.savepoint_id == 0 && !policy.is_attempt_unordered();
  if (is_unmarked_) return policy.record_unmarked_request(command_id_);
  savepoint_id_ = command_id_;
  if (shard_count_ == 1 && !request_.is_concurrent) return;
  policy.record_unordered_request(command_id_);
  if (!request_.is_load) withholding_budget_ = kMaxWithheldByteCount;
}

// The commit confirms the other requests without a program, and a rollback reveals nothing.
void RequestStream::request_round() {
  const bool has_program = !request_.program.empty();
  if (has_program ? !request_.takes_locks
                  : request_.relation.relation_id == 0 && request_.waits_for_writers_of == 0 &&
                        request_.operation != ShardOperation::kAcquireAdvisoryLock &&
                        request_.operation != ShardOperation::kVerifyAdvisoryLocks) {
    return;
  }
  // Its worker takes a snapshot, and the locks of a scan at an outdated one cannot be undone.
  const bool takes_snapshot = has_program && !request_.is_keyed && snapshot_ == 0;
  round_ = takes_snapshot ? session_.request_statement_round()
                          : session_.order.request_arrival_round(session_.get_round_priority());
  waits_for_bound_ =
      (takes_snapshot || can_commit_on_shard(request_.shards.front().shard_id)) && !find_bound();
}

bool RequestStream::can_commit_on_shard(ShardId shard_id) const {
  const TransactionRecord& transaction = session_.transaction;
  return request_.takes_locks && request_.is_whole_statement && shard_count_ == 1 &&
         session_.statement.options.is_last_statement && !transaction.is_serializable &&
         !session_.has_session_locks() && transaction.changed_objects.empty() &&
         shard_id == get_home_shard(transaction.id) &&
         transaction.participants.size() == transaction.participants.count(shard_id);
}

std::optional<QuorumValues> RequestStream::find_bound() const {
  const RoundNumber round = round_ != 0 ? round_ : session_.statement.round;
  return round != 0 ? session_.order.find_bound(round) : std::nullopt;
}

bool RequestStream::is_keyed_read(const proto::ExecuteResponse& response) const {
  return request_.is_keyed && snapshot_ == 0 && response.snapshot() != 0 && !response.has_written();
}

bool RequestStream::is_confirmed(const proto::ExecuteResponse& response) const {
  if (round_ == 0 || response.is_committed()) return true;
  const std::optional<QuorumValues> bound = find_bound();
  return bound &&
         bound->timestamp <= (is_keyed_read(response) ? response.snapshot() : response.ceiling());
}

Task<bool> RequestStream::confirm_response(const Call& call,
                                           const proto::ExecuteResponse& response) {
  co_await session_.wait_for_bound(round_);
  if (is_confirmed(response)) co_return true;
  // A later request that is in flight must not precede the repetition. It exists only in a
  // pipeline's group, which is undone if a row is missing, beside a chunk that has inserted rows,
  // or beside changes of global indexes, which are sent after their statement's first bound.
  const auto later_streams = std::next(std::ranges::find(session_.streams, this));
  if (is_keyed_read(response) && !response.has_more() && !call.has_received_batch &&
      std::none_of(later_streams, session_.streams.end(),
                   std::mem_fn(&RequestStream::is_locking_rows))) {
    send_calls(call.list_inputs());
    co_return false;
  }
  co_await confirm_primaries(call, response.ceiling());
  co_return true;
}

Task<> RequestStream::confirm_primaries(const Call& call, Timestamp ceiling) {
  const QuorumValues bound = co_await session_.wait_for_bound(round_);
  if (bound.timestamp <= ceiling) co_return;
  proto::ExecuteRequest request;
  request.set_min_timestamp(bound.timestamp);
  for (const CallShard& shard : call.shards)
    add_request_shard(request, shard.id, shard.epoch, /*prior_request_count=*/0, "");
  co_await check_ceilings(session_.context, call.peer, std::move(request));
}

uint64_t RequestStream::get_victim_rank() const {
  const TransactionRecord& transaction = session_.transaction;
  const bool has_own_lock_order =
      shard_count_ > 1 || request_.is_concurrent || request_.is_preliminary_lock ||
      (!is_unmarked_ && transaction.retry_policy.follows_recheck(command_id_));
  const bool is_retryable =
      has_own_lock_order && transaction.retry_policy.is_preferred_victim(
                                command_id_, request_.has_ordered_rows || request_.is_concurrent);
  // DDL can repeat a tentative request too. A second undo could give it 40P01.
  const bool is_first_tentative_attempt = is_retryable && request_.is_concurrent &&
                                          request_.is_tentative &&
                                          !transaction.retry_policy.has_retried_deadlock();
  const bool is_ddl = (transaction.has_changed_relation && !is_first_tentative_attempt) ||
                      request_.waits_for_writers_of != 0;
  // A revalidation can be in a cycle with each other holder of its row. Aborting it ends them all.
  const bool is_revalidation = request_.operation == ShardOperation::kWithdrawIncrements;
  // The exclusive lock that a hidden increment has skipped could have prevented the cycle.
  const bool is_hidden =
      session_.statement.options.hides_increments && !transaction.speculative_shard_ids.empty();
  const Timestamp first_run_time = session_.statement.options.first_run_time;
  return (first_run_time != 0 ? first_run_time : transaction.start_time) |
         (is_ddl ? 0 : kOrdinaryVictimRank) |
         (is_retryable || is_revalidation || is_hidden ? kRetryableVictimRank : 0);
}

// A drain that waits for a lock of this session also waits for this transaction, however young.
Duration RequestStream::get_transaction_age(const proto::ExecuteRequest& request) const {
  const auto holds_lock = [&](const DriverSession* member) {
    return is_lock_holder(session_, *member) &&
           std::ranges::any_of(member->transaction.participants, [&](const auto& entry) {
             return std::ranges::binary_search(request.shard_ids(), entry.first);
           });
  };
  if (session_.lock_group && std::ranges::any_of(session_.lock_group->members, holds_lock))
    return Duration::max();
  return Duration(session_.context.loop.get_wall_time() - session_.transaction.start_time);
}

bool RequestStream::has_call_without_response() const {
  return std::ranges::any_of(calls_, [](const CallPointer& call) { return !call->result; });
}

bool RequestStream::follows_call_without_response() const {
  if (const auto& detached = session_.transaction.detached_calls;
      detached && detached->call_count > 0)
    return true;
  return std::ranges::any_of(session_.streams, [this](const RequestStream* other) {
    return other != this && other->request_.takes_locks && other->has_call_without_response();
  });
}

bool RequestStream::follows_refused_call() const {
  return std::ranges::any_of(session_.streams, [this](const RequestStream* other) {
    return other != this && other->request_.takes_locks &&
           (!other->request_.shards.empty() ||
            std::ranges::any_of(other->calls_, &Call::is_refused));
  });
}

RequestStream::~RequestStream() {
  session_.streams.erase(std::ranges::find(session_.streams, this));
  for (const CallPointer& call : calls_) {
    call->stream = nullptr;
    call->position.reset();
    cancel_call(*call);
    if (call->result || !request_.takes_locks || transaction_number_ != session_.transaction_number)
      continue;
    auto& detached = session_.transaction.detached_calls;
    if (!detached) detached = std::make_shared<DetachedCalls>(session_);
    ++detached->call_count;
    call->detached_calls = detached;
  }
}

void RequestStream::cancel_call(const Call& call) {
  proto::CancelRequest request;
  request.set_execution_id(call.execution_id);
  call.peer.send_message(request);
}

void RequestStream::forward_probe(const proto::DeadlockProbe& probe) const {
  if (!request_.takes_locks) return;
  for (const CallPointer& call : calls_) {
    if (!call->result) call->peer.send_message(probe);
  }
}

void RequestStream::send_calls(std::vector<ShardInput> shards,
                               std::unique_ptr<ReadPosition> position) {
  ClusterView& view = session_.context.cluster_view;
  TransactionRecord& transaction = session_.transaction;
  if (!is_rollback_) session_.context.snapshot_validity.check_snapshot(view.get_map(), snapshot_);
  // A lock group outlives its other members.
  const bool holds_other_locks = !transaction.participants.empty() || shard_count_ > 1 ||
                                 (session_.lock_group && session_.lock_group->members.size() > 1);
  if (!std::ranges::is_sorted(shards, {}, &ShardInput::shard_id))
    std::ranges::sort(shards, {}, &ShardInput::shard_id);

  PeerGroups<CallPointer> groups;
  for (ShardInput& input : shards) {
    const auto known = transaction.participants.find(input.shard_id);
    ParticipantShard participant =
        known != transaction.participants.end()
            ? known->second
            : ParticipantShard{.peer = &view.get_primary_peer(input.shard_id),
                               .epoch = view.get_map().shards[input.shard_id].epoch};
    CallPointer& call = groups.open_group(*participant.peer);
    if (!call) call = std::make_shared<Call>(*participant.peer, this);
    call->shards.push_back(
        {input.shard_id, participant.request_count, participant.epoch, std::move(input.data)});
    if (request_.takes_locks) {
      ++participant.request_count;
      participant.is_confirmed &= savepoint_id_ != 0;
      participant.last_command_id = std::max(participant.last_command_id, command_id_);
      transaction.participants[input.shard_id] = participant;
    }
  }

  // Locks that exist only on this coordinator require its membership lease.
  const bool has_valid_locks = session_.lock_tokens.empty() ||
                               session_.context.loop.get_time() < view.get_lease_expiry_time();
  can_commit_ = has_valid_locks && !shards.empty() &&
                can_commit_on_shard(shards.front().shard_id) && find_bound();
  if (can_commit_) session_.prefetch_stability();
  if (position) groups.get_groups().front().second->position = std::move(position);
  for (auto& [peer, call] : groups.get_groups()) {
    send_call(call, holds_other_locks);
    calls_.push_back(std::move(call));
  }
}

bool RequestStream::try_send_to_all_loops() {
  ClusterView& view = session_.context.cluster_view;
  for (const auto& [shard_id, participant] : session_.transaction.participants) {
    if (participant.peer != &view.get_primary_peer(shard_id) ||
        participant.epoch != view.get_map().shards[shard_id].epoch)
      return false;
  }
  for (const auto& loop : session_.context.loop_shards.list_loops(view)) {
    auto call = std::make_shared<Call>(view.get_primary_peer(loop->shard_ids.front()), this);
    call->loop_shards = loop;
    send_call(call, /*holds_other_locks=*/true);
    calls_.push_back(std::move(call));
  }
  return true;
}

void RequestStream::add_loop_shards(const LoopShards& loop, proto::ExecuteRequest& request) const {
  const auto copy_values = [](const auto& values, auto& field) {
    field.Reserve(static_cast<int>(values.size()));
    std::ranges::copy(values, field.AddNAlreadyReserved(static_cast<int>(values.size())));
  };
  copy_values(loop.shard_ids, *request.mutable_shard_ids());
  copy_values(loop.epochs, *request.mutable_epochs());
  for (const auto& [shard_id, participant] : session_.transaction.participants) {
    const auto found = std::ranges::lower_bound(loop.shard_ids, shard_id);
    if (found == loop.shard_ids.end() || *found != shard_id) continue;
    request.mutable_prior_request_counts()->Resize(static_cast<int>(found - loop.shard_ids.begin()),
                                                   0);
    request.add_prior_request_counts(participant.request_count);
  }
}

void RequestStream::send_call(const CallPointer& call, bool holds_other_locks) {
  const ReusedRequest reused_request(request_);
  proto::ExecuteRequest& request = reused_request.get_message();
  if (call->loop_shards) add_loop_shards(*call->loop_shards, request);
  for (CallShard& shard : call->shards)
    add_request_shard(request, shard.id, shard.epoch, shard.prior_request_count,
                      std::move(shard.input));
  fill_request(request, holds_other_locks);
  if (call->position) request.set_snapshot(call->position->get_snapshot());
  if (call->position || request_.accepts_any_version) prepare_continued_read(session_, request);
  call->execution_id = request.execution_id();
  call->can_commit = request.run_program().commits();
  call->retry_delay_count = retry_delay_count_;
  session_.expedite_if_hot();
  send_rpc(call, request);
  // A refused call is sent again.
  for (int index = 0; index < request.inputs_size(); ++index)
    call->shards[index].input.swap(*request.mutable_inputs(index));
}

void RequestStream::Call::expand_shards() {
  const std::shared_ptr<const LoopShards> loop = std::move(loop_shards);
  for (size_t index = 0; loop && index < loop->shard_ids.size(); ++index)
    shards.push_back({.id = loop->shard_ids[index], .epoch = loop->epochs[index]});
}

std::vector<ShardInput> RequestStream::Call::list_inputs() const {
  std::vector<ShardInput> inputs;
  inputs.reserve(shards.size());
  for (const CallShard& shard : shards) inputs.push_back({shard.id, shard.input});
  return inputs;
}

void RequestStream::fill_request(proto::ExecuteRequest& request, bool holds_other_locks) {
  const TransactionRecord& transaction = session_.transaction;
  const StatementOptions& options = session_.statement.options;
  request.set_execution_id(++session_.context.last_execution_id);
  request.set_relation_id(request_.relation.relation_id);
  request.set_relation_version(request_.relation.version);
  for (const auto& [relation_id, version] : request_.joined_relations) {
    auto& joined_relation = *request.add_joined_relations();
    joined_relation.set_id(relation_id);
    joined_relation.set_version(version);
  }
  request.set_snapshot(snapshot_);
  const std::optional<QuorumValues> bound = find_bound();
  request.set_min_timestamp(
      bound ? session_.compute_min_timestamp(*bound)
            : std::max(session_.latest_timestamp,
                       session_.context.cluster_view.get_quorum().compute_hint()));
  request.set_transaction_id(transaction.id);
  request.set_command_id(snapshot_command_id_ != 0 ? snapshot_command_id_ : command_id_);
  request.set_is_pipelined(follows_call_without_response());
  session_.add_predecessor_ids(request);
  // The version of a transaction's only table changes with its revocation count.
  if ((session_.lock_tokens.size() > 1 || session_.has_session_locks()) && !is_rollback_)
    session_.add_lock_tokens(request);
  request.set_reports_reads(reports_reads_);
  fill_operation(request);
  request.set_is_long(request.has_run_program() &&
                      (session_.statement.is_long || request_.is_load));
  if (request_.precedes_locks) request.set_read_timeout_nanoseconds(options.lock_timeout.count());
  if (const auto& ids = session_.statement.empty_relation_ids)
    request.mutable_empty_relation_ids()->Assign(ids->begin(), ids->end());
  if (!request_.takes_locks) return;
  auto& locking = *request.mutable_locking();
  if (request.has_acquire_advisory_lock() || request.has_inherit_advisory_locks()) {
    locking.set_lock_group_id(session_.open_lock_group().id);
  }
  locking.set_lock_timeout_nanoseconds(options.lock_timeout.count());
  for (const auto& wait : interrupted_waits_) *locking.add_interrupted_waits() = wait;
  locking.set_victim_rank(get_victim_rank());
  locking.set_holds_other_locks(holds_other_locks);
  locking.set_holds_hot_lock(transaction.holds_hot_lock);
  if (retry_delay_count_ > 0)
    locking.set_transaction_age_nanoseconds(get_transaction_age(request).count());
  locking.set_savepoint_id(savepoint_id_);
  locking.set_definition_count(transaction.definition_count);
  locking.set_subtransaction_id(options.subtransaction_id);
  locking.set_has_speculative_increments(!session_.transaction.speculative_shard_ids.empty());
  locking.set_has_hidden_increments(options.hides_increments &&
                                    locking.has_speculative_increments());
  if (const LockMode mode = request_.relation_lock.mode; mode != LockMode::kRowExclusive) {
    locking.set_relation_lock_mode(static_cast<uint32_t>(mode));
  }
  locking.set_is_nowait(request_.relation_lock.wait_policy == LockWaitPolicy::kNoWait);
}

void RequestStream::fill_operation(proto::ExecuteRequest& request) const {
  if (!request_.program.empty()) {
    auto& run = *request.mutable_run_program();
    run.set_program(request_.program.data(), request_.program.size());
    run.set_arguments(request_.arguments);
    run.set_is_repeatable_read(session_.statement.options.isolation_level !=
                               IsolationLevel::kReadCommitted);
    run.set_commits(can_commit_);
    run.set_is_load(request_.is_load);
    run.set_is_sequential(request_.is_sequential);
    run.set_allows_speculation(session_.statement.allows_speculation);
    run.set_must_log_commit(session_.transaction.is_id_disclosed);
  } else if (is_rollback_) {
    request.mutable_roll_back()->set_keeps_locks(request_.keeps_locks);
  } else if (request_.waits_for_writers_of != 0) {
    request.mutable_wait_for_writers()->set_table_id(request_.waits_for_writers_of);
  } else if (request_.operation == ShardOperation::kValidateReads) {
    request.mutable_validate_reads();
  } else if (request_.operation == ShardOperation::kAcquireAdvisoryLock) {
    request.mutable_acquire_advisory_lock();
  } else if (request_.operation == ShardOperation::kInheritAdvisoryLocks) {
    request.mutable_inherit_advisory_locks();
  } else if (request_.operation == ShardOperation::kVerifyAdvisoryLocks) {
    request.mutable_verify_advisory_locks();
  } else if (request_.operation == ShardOperation::kWatchTransaction) {
    request.mutable_watch_transaction();
  } else if (request_.operation == ShardOperation::kWithdrawIncrements) {
    request.mutable_withdraw_increments();
  } else if (request_.operation == ShardOperation::kTrackChanges) {
    request.mutable_track_changes();
  } else if (request_.operation == ShardOperation::kTakeChangedKeys) {
    request.mutable_take_changed_keys();
  } else if (request_.operation == ShardOperation::kAwaitReplicas) {
    request.mutable_await_replicas();
  } else {
    auto& open = *request.mutable_open_relation();
    open.set_is_tentative(request_.is_tentative);
    if (new_relation_version_) open.set_new_version(*new_relation_version_);
  }
}

template <typename Request>
void RequestStream::send_rpc(const CallPointer& call, const Request& request) {
  call->peer.template start_call<proto::ExecuteResponse>(
      request, kNoTimeout, [call = call](RpcResult<proto::ExecuteResponse> result) {
        prefetch_object(*call);
        if (const auto detached = call->detached_calls.lock()) {
          --detached->call_count;
          record_refusal(*call, result, &detached->session.transaction);
        }
        if (call->stream == nullptr) return;
        prefetch_object(*call->stream);
        prefetch_object(call->stream->session_);
        call->stream->record_result(*call, std::move(result));
      });
}

// A shard's request count here is never below the number that the shard has accepted, so a primary
// that finds the two equal has lost none.
void RequestStream::record_refusal(Call& call, const RpcResult<proto::ExecuteResponse>& result,
                                   TransactionRecord* transaction) {
  call.is_refused = !call.has_received_batch && result.status != RpcStatus::kOk &&
                    (result.status == RpcStatus::kNotDelivered || is_refusal(*result.error));
  if (!call.is_refused || transaction == nullptr) return;
  auto& participants = transaction->participants;
  for (const CallShard& shard : call.shards) {
    if (--participants.at(shard.id).request_count == 0) participants.erase(shard.id);
  }
}

void RequestStream::schedule_watch() {
  EventLoop& loop = session_.context.loop;
  loop.start_timer(loop.get_time() + kMigrationPollInterval, [call = calls_.front()] {
    RequestStream* stream = call->stream;
    if (stream == nullptr) return;
    stream->calls_.clear();
    stream->send_calls({{.shard_id = call->shards[0].id}});
  });
}

void RequestStream::record_result(Call& call, RpcResult<proto::ExecuteResponse> result) {
  if (request_.operation == ShardOperation::kWatchTransaction && is_refused_by_drain(result))
    return schedule_watch();
  const bool is_counted =
      request_.takes_locks && transaction_number_ == session_.transaction_number;
  record_refusal(call, result, is_counted ? &session_.transaction : nullptr);
  if (is_counted && result.status == RpcStatus::kOk && !result.response.has_more()) {
    for (const CallShard& shard : call.shards)
      session_.transaction.participants.at(shard.id).is_confirmed = true;
  }
  // A rollback that fails leaves the shard to the rollback of an enclosing savepoint.
  if (is_rollback_ && result.status == RpcStatus::kOk &&
      transaction_number_ == session_.transaction_number) {
    for (const CallShard& shard : call.shards) {
      ParticipantShard& participant = session_.transaction.participants.at(shard.id);
      participant.last_command_id = savepoint_id_ - 1;
      participant.has_failed_read = false;
    }
  }
  if (request_.operation == ShardOperation::kWatchTransaction) {
    LockGroup& group = session_.open_lock_group();
    group.has_lost_watched_locks = true;
    if (group.lost_lock_handler) group.lost_lock_handler();
  }
  call.result = std::move(result);
  session_.wakeup.notify_all();
}

RequestStream::CallPointer RequestStream::take_finished_call() {
  if (!can_commit_) session_.throw_if_canceled();
  const auto finished = std::ranges::find_if(
      calls_, [](const CallPointer& call) { return call->result.has_value(); });
  if (finished == calls_.end()) {
    if (session_.cancellation) cancel_call(*calls_.front());
    return nullptr;
  }
  CallPointer call = std::move(*finished);
  calls_.erase(finished);
  return call;
}

Task<bool> RequestStream::read_batch(std::string& batch) {
  return session_.order.has_connection() || is_rollback_ ? receive_batch(batch)
                                                         : receive_stable_batch(batch);
}

Task<bool> RequestStream::receive_stable_batch(std::string& batch) {
  std::exception_ptr error;
  bool has_batch = false;
  try {
    has_batch = co_await receive_batch(batch);
  } catch (const SqlError& failure) {
    if (failure.sqlstate == SqlState::kTransactionResolutionUnknown) throw;
    error = std::current_exception();
  }
  const TransactionRecord& transaction = session_.transaction;
  co_await wait_until_stable(session_, transaction.is_committed ? transaction.id : 0);
  if (error) std::rethrow_exception(error);
  co_return has_batch;
}

Task<bool> RequestStream::receive_batch(std::string& batch) {
  if (transaction_number_ != session_.transaction_number) {
    throw SqlError(SqlState::kInvalidCursorState, "the statement's transaction has ended");
  }
  if (std::exchange(needs_snapshot_, false))
    snapshot_ = co_await acquire_transaction_snapshot(session_);
  if (std::exchange(waits_for_bound_, false)) co_await session_.wait_for_bound(round_);
  if (!request_.shards.empty()) send_calls(std::exchange(request_.shards, {}));
  if (hinted_snapshot_ || read_round_ != 0) co_await confirm_read();
  while (!calls_.empty() && (withheld_batches_.empty() || withholding_budget_ > 0)) {
    const TimePoint wait_start_time = session_.context.loop.get_time();
    CallPointer call = take_finished_call();
    for (; !call; call = take_finished_call())
      co_await session_.wakeup.wait_for_notification(session_.context.loop);
    // NOLINTNEXTLINE(bugprone-unchecked-optional-access)
    RpcResult<proto::ExecuteResponse> result = std::move(*call->result);
    call->result.reset();
    can_commit_ = false;
    if (try_repeat_read(*call, result)) continue;
    if (snapshot_ != 0 && !is_rollback_ && !call->can_commit) check_snapshot_generation(session_);
    if (result.error && result.error->cause == ErrorCause::kChangedRow && !calls_.empty()) {
      recheck_error_ = std::move(result.error);
      withheld_batches_.clear();
      continue;
    }
    if (result.status != RpcStatus::kOk) {
      call->expand_shards();
      const Duration wait_duration = session_.context.loop.get_time() - wait_start_time;
      retry_pacer_.record_unreachable_primary(
          has_same_primaries(*call) ? get_unreachable_duration(result, wait_duration) : 0s);
      co_await handle_failure(*call, result.status, *result.error);
      continue;
    }
    proto::ExecuteResponse& response = result.response;
    session_.observe_timestamp(response.timestamp());
    session_.transaction.is_committed |= response.is_committed();
    session_.transaction.needs_receipts |= response.requests_receipts();
    if (response.accepts_receipts()) {
      for (const CallShard& shard : call->shards) session_.transaction.add_receipt_shard(shard.id);
    }
    session_.transaction.holds_hot_lock |= response.holds_hot_lock();
    session_.reveal_timestamp(response.revealed_timestamp());
    session_.expedite_if_hot();
    if (response.is_speculative()) {
      session_.transaction.speculative_shard_ids.push_back(call->shards[0].id);
    }
    for (const TransactionId id : response.predecessor_ids()) {
      auto& known_ids = session_.transaction.predecessor_ids;
      if (std::ranges::count(known_ids, id) == 0) known_ids.push_back(id);
    }
    if (!response.read_ranges().empty()) record_reads(*call, response);
    if (!is_confirmed(response) && !co_await confirm_response(*call, response)) continue;
    advance_read(*call, response);
    if (response.has_more()) {
      call->has_received_batch = true;
      proto::FetchRequest fetch;
      fetch.set_execution_id(call->execution_id);
      send_rpc(call, fetch);
      calls_.push_back(call);
    }
    if (response.batch().empty() || recheck_error_) continue;
    if (withholding_budget_ == 0) {
      batch = std::move(*response.mutable_batch());
      co_return true;
    }
    withholding_budget_ -= std::min(withholding_budget_, response.batch().size());
    withheld_batches_.push_back(std::move(*response.mutable_batch()));
  }
  if (recheck_error_) throw SqlError(*recheck_error_);
  if (withheld_batches_.empty()) co_return false;
  batch = std::move(withheld_batches_.front());
  withheld_batches_.pop_front();
  co_return true;
}

// It precedes the wait for the calls, because the bound of a round is kept only for a short time.
Task<> RequestStream::confirm_read() {
  if (!hinted_snapshot_) {
    min_worker_snapshot_ = (co_await session_.wait_for_bound(read_round_)).timestamp;
    read_round_ = 0;
    co_return;
  }
  const Timestamp snapshot = co_await confirm_snapshot(session_, *hinted_snapshot_);
  hinted_snapshot_.reset();
  if (std::exchange(snapshot_, snapshot) == snapshot) co_return;
  count_repeated_read();
  std::vector<ShardInput> shards;
  for (const CallPointer& call : std::exchange(calls_, {})) {
    call->stream = nullptr;
    if (!call->result || call->result->response.has_more()) cancel_call(*call);
    call->expand_shards();
    std::ranges::move(call->list_inputs(), std::back_inserter(shards));
  }
  if (!reads_all_shards_ || !try_send_to_all_loops()) send_calls(std::move(shards));
}

bool RequestStream::try_repeat_read(Call& call, const RpcResult<proto::ExecuteResponse>& result) {
  const Timestamp snapshot =
      result.error ? result.error->read_timestamp : result.response.snapshot();
  // Without a snapshot, the result depends on no row.
  if (snapshot == 0 || snapshot >= min_worker_snapshot_) return false;
  count_repeated_read();
  if (result.response.has_more()) cancel_call(call);
  session_.observe_timestamp(min_worker_snapshot_);
  call.expand_shards();
  send_calls(call.list_inputs());
  return true;
}

void RequestStream::record_reads(Call& call, const proto::ExecuteResponse& response) {
  for (const proto::ReadRange& range : response.read_ranges()) {
    if (!range.is_on_all_shards() || reads_all_shards_) {
      session_.transaction.record_read(range);
      continue;
    }
    proto::ReadRange shard_range = range;
    shard_range.set_is_on_all_shards(false);
    for (const CallShard& shard : call.shards) {
      shard_range.set_shard_id(shard.id);
      session_.transaction.record_read(shard_range);
    }
  }
}

void RequestStream::advance_read(Call& call, proto::ExecuteResponse& response) {
  if (!call.position && !call.has_received_batch && !request_.takes_locks &&
      response.snapshot() != 0) {
    call.expand_shards();
    call.position =
        std::make_unique<ReadPosition>(session_.context, response.snapshot(), call.list_inputs());
  }
  if (!call.position) return;
  if (call.position->has_restarted()) retry_pacer_.restart_timeout();
  call.position->filter_batch(*response.mutable_batch());
  if (!response.has_more()) continue_read(std::move(call.position));
}

void RequestStream::continue_read(std::unique_ptr<ReadPosition> position) {
  std::vector<ShardInput> shards = position->take_next_shards();
  if (shards.empty()) return;
  for (const ShardInput& shard : shards) {
    const auto participant = session_.transaction.participants.find(shard.shard_id);
    if (participant != session_.transaction.participants.end() &&
        participant->second.peer !=
            &session_.context.cluster_view.get_primary_peer(shard.shard_id)) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not continue the read: shard {} lost the transaction's locks",
                     shard.shard_id);
    }
  }
  send_calls(std::move(shards), std::move(position));
}

void RequestStream::record_failed_reads(const Call& call) {
  for (const CallShard& shard : call.shards) {
    session_.transaction.record_read(make_read_range(shard.id, request_.relation.relation_id, {}));
    for (const RelationVersion& relation : request_.joined_relations) {
      session_.transaction.record_read(make_read_range(shard.id, relation.relation_id, {}));
    }
  }
}

bool RequestStream::has_same_primaries(const Call& call) const {
  return std::ranges::all_of(call.shards, [&](const CallShard& shard) {
    return &session_.context.cluster_view.get_primary_peer(shard.id) == &call.peer;
  });
}

Task<bool> RequestStream::wait_before_retry(const Call& call) {
  if (call.retry_delay_count < retry_delay_count_) co_return true;
  ++retry_delay_count_;
  co_return co_await retry_pacer_.wait_for_shard(call.shards[0].id);
}

bool RequestStream::can_resend(const Call& call, RpcStatus status) const {
  if (call.has_received_batch && !call.position) return false;
  // A worker answers 40001 instead of a refusal if it has lost the transaction's state.
  if (status == RpcStatus::kRemoteError) return true;
  if (request_.takes_locks && !call.is_refused) return false;
  // Any other locking request to one of the shards depends on the unreachable primary.
  return std::ranges::none_of(call.shards, [&](const CallShard& shard) {
    return session_.transaction.participants.contains(shard.id);
  });
}

bool RequestStream::record_lost_read(const Call& call) {
  const ClusterMap& map = session_.context.cluster_view.get_map();
  for (const CallShard& shard : call.shards) {
    if (map.shards[shard.id].epoch == shard.epoch) continue;
    if (std::ranges::count(failed_shard_ids_, shard.id) > 0) return true;
    failed_shard_ids_.push_back(shard.id);
  }
  return false;
}

Task<> RequestStream::handle_failure(Call& call, RpcStatus status, const SqlError& error) {
  const ShardId first_shard_id = call.shards[0].id;
  // A handler of the error can write what it reveals.
  session_.reveal_timestamp(error.read_timestamp);
  if (call.can_commit && !call.has_received_batch &&
      (status == RpcStatus::kOutcomeUnknown ||
       error.sqlstate == SqlState::kTransactionResolutionUnknown)) {
    // Even if the transaction committed, the statement's results are lost.
    co_await resolve_commit(session_);
    throw make_unknown_outcome_error(session_.transaction.id);
  }
  if (!request_.takes_locks && (status != RpcStatus::kRemoteError || is_refusal(error) ||
                                error.sqlstate == SqlState::kSerializationFailure)) {
    auto& participants = session_.transaction.participants;
    for (const CallShard& shard : call.shards) {
      if (const auto entry = participants.find(shard.id); entry != participants.end())
        entry->second.has_failed_read = true;
    }
  }
  session_.throw_if_canceled();
  if (status == RpcStatus::kRemoteError && !is_refusal(error)) {
    // Such a request has neither read nor written a row.
    const bool has_refused_relation =
        error.sqlstate == SqlState::kStalePlan || error.cause == ErrorCause::kOutdatedSnapshot;
    if (is_unmarked_ && !call.has_received_batch &&
        (has_refused_relation || keeps_unwritten_transaction(error))) {
      session_.transaction.retry_policy.record_unmarked_failure();
    }
    if (round_ != 0 && error.read_timestamp != 0 &&
        error.sqlstate != SqlState::kSerializationFailure)
      co_await confirm_primaries(call, error.read_timestamp);
    // Deferrable keys are checked below the transaction's isolation level.
    const bool is_duplicate = error.sqlstate == SqlState::kUniqueViolation;
    if (is_duplicate ? session_.transaction.is_serializable
                     : reports_reads_ && !has_refused_relation) {
      if (is_duplicate) co_await check_reads(session_);
      record_failed_reads(call);
    }
    throw SqlError(error);
  }
  if (error.sqlstate == SqlState::kShardDraining) retry_pacer_.restart_timeout();
  if (proto::InterruptedLockWait wait;
      error.cause == ErrorCause::kInterruptedLockWait && wait.ParseFromString(error.cause_data)) {
    interrupted_waits_.push_back(std::move(wait));
  }
  if (!can_resend(call, status) || !co_await wait_before_retry(call) || !can_resend(call, status) ||
      (status == RpcStatus::kOutcomeUnknown && record_lost_read(call))) {
    throw make_unreachable_error(first_shard_id, error);
  }
  if (call.position) {
    if (call.has_received_batch) {
      call.position->restart_read();
    } else {
      call.position->return_shards(call.shards.size());
    }
    co_return continue_read(std::move(call.position));
  }
  std::vector<ShardInput> shards = call.list_inputs();
  // A shard that has refused every request has nothing to undo.
  std::erase_if(shards, [this](const ShardInput& shard) {
    return is_rollback_ && !session_.transaction.participants.contains(shard.shard_id);
  });
  send_calls(std::move(shards));
}

}  // namespace tessera
