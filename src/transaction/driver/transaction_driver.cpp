#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_set.h>

#include "metadata/id_block_allocator.h"
#include "runtime/task_group.h"
#include "transaction/driver/abort_notice.h"
#include "transaction/driver/commit_protocol.h"
#include "transaction/driver/id_assignment.h"
#include "transaction/driver/probe_forwarding.h"
#include "transaction/driver/read_check.h"
#include "transaction/driver/request_stream.h"
#include "transaction/driver/snapshots.h"
#include "transaction/driver/transaction_adopter.h"
#include "transaction/peer_groups.h"
#include "transaction/shard_choice.h"
#include "transaction/status_relay.h"
#include "transaction/time_slice.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

void cancel_session(DriverSession& session, const SqlError& error) {
  if (session.is_rolling_back) return;
  session.cancellation = std::make_unique<SqlError>(error);
  session.wakeup.notify_all();
}

void encode_holder_id(const DriverSession& holder, std::string& output) {
  encode_value(Value::from_integer(static_cast<int64_t>(holder.transaction.id)), output);
}

// A change feed sorts the definition changes of all transactions with one commit timestamp by their
// numbers, so each transaction needs its own range. Fibonacci hashing to 31 bits keeps the offsets
// of ids that differ by `n` at least 2^31 / 3n apart.
uint32_t compute_definition_offset(TransactionId id) {
  return static_cast<uint32_t>(((id >> kShardIdBitCount) * 0x9E3779B97F4A7C15) >> 33);
}

class DriverTransaction final : public DistributedTransaction {
 public:
  DriverTransaction(DriverContext& context, SessionIndex& session_index)
      : session_{.context = context}, session_index_(session_index), time_slice_(context.loop) {}
  DriverTransaction(const DriverTransaction&) = delete;
  DriverTransaction& operator=(const DriverTransaction&) = delete;
  ~DriverTransaction() override {
    DriverTransaction::abort_transaction();
    if (session_.lock_group) std::erase(session_.lock_group->members, &session_);
  }

  [[nodiscard]] uint32_t get_shard_count() const override {
    return session_.context.cluster_view.get_shard_count();
  }
  [[nodiscard]] uint64_t get_lost_id_block() const override {
    return session_.context.cluster_view.get_map().lost_id_block;
  }

  void begin_statement(const StatementOptions& options) override {
    // A loop in a routine can get here within hours. get_savepoint_id needs the next id too.
    if (session_.last_command_id == UINT32_MAX - 1)
      throw SqlError(SqlState::kProgramLimitExceeded,
                     "cannot have more than 2^32-2 commands in a transaction");
    record_start();
    const bool has_own_snapshot = options.isolation_level == IsolationLevel::kReadCommitted;
    reset_statement({.options = options,
                     .command_id = ++session_.last_command_id,
                     .snapshot = has_own_snapshot ? 0 : session_.transaction.snapshot});
    session_.transaction.allows_parallel_commit &= options.allows_parallel_commit;
    session_.transaction.is_serializable |=
        options.isolation_level == IsolationLevel::kSerializable;
    time_slice_.restart_slice();
    session_.context.loop.record_short_request();
  }

  StatementRecord suspend_statement() override {
    if (std::ranges::any_of(session_.streams, &RequestStream::is_locking_rows)) {
      throw SqlError(SqlState::kInternalError, "cannot suspend command {} while it is locking rows",
                     session_.statement.command_id);
    }
    return session_.statement;
  }

  void resume_statement(const StatementRecord& state) override { session_.statement = state; }

  uint32_t begin_attempt() override {
    session_.transaction.retry_policy.record_attempt(get_savepoint_id());
    return get_savepoint_id();
  }

  [[nodiscard]] bool requires_lock_order() const override {
    return session_.transaction.retry_policy.follows_deadlock(session_.statement.command_id);
  }

  Task<bool> try_undo_statement(uint32_t savepoint_id, UndoReason reason) override {
    TransactionRecord& transaction = session_.transaction;
    if (transaction.is_committed || !transaction.retry_policy.allows_retry(savepoint_id, reason)) {
      co_return false;
    }
    send_rollback(savepoint_id, /*keeps_locks=*/reason == UndoReason::kChangedRow);
    if (reason == UndoReason::kChangedRow) {
      // The locks stay, so a wait that outlasts this undo proves no persistent cycle.
      co_await wait_for_rollback();
      transaction.retry_policy.record_recheck_retry(get_savepoint_id());
      co_return true;
    }
    co_await finish_rollback();
    if (reason == UndoReason::kDeadlock) {
      transaction.retry_policy.record_deadlock_retry(get_savepoint_id());
    }
    co_return true;
  }

  [[nodiscard]] bool has_transaction_id() const override { return session_.transaction.id != 0; }

  [[nodiscard]] std::vector<TransactionId> list_transaction_ids() const override {
    std::vector<TransactionId> ids{session_.transaction.id};
    if (session_.lock_group) {
      for (const DriverSession* member : session_.lock_group->members) {
        if (member != &session_) ids.push_back(member->transaction.id);
      }
    }
    std::erase(ids, 0);
    return ids;
  }

  RealTimeOrder& get_order() override { return session_.order; }
  RoundNumber request_statement_round() override { return session_.request_statement_round(); }

  [[nodiscard]] Timestamp get_latest_timestamp() const override {
    return session_.latest_timestamp;
  }
  void observe_timestamp(Timestamp timestamp) override { session_.observe_timestamp(timestamp); }
  [[nodiscard]] TransactionId get_committed_id() const override {
    return session_.transaction.is_committed ? session_.transaction.id : 0;
  }

  void cancel_statement(SqlError error) override {
    if (!session_.lock_group) return cancel_session(session_, error);
    for (DriverSession* member : session_.lock_group->members) cancel_session(*member, error);
  }

  Task<> yield_if_needed() override {
    co_await time_slice_.yield_if_expired();
    session_.statement.is_long = time_slice_.is_long();
    session_.throw_if_canceled();
  }

  Task<> acquire_snapshot(SnapshotKind kind) override {
    return tessera::acquire_snapshot(session_, kind);
  }

  Task<> stabilize_snapshot() override { return tessera::stabilize_snapshot(session_); }

  LockAttempts* find_lock_attempts() override {
    const StatementRecord& statement = session_.statement;
    const bool has_own_snapshot =
        statement.options.isolation_level == IsolationLevel::kReadCommitted &&
        statement.snapshot_command_id == 0;
    return has_own_snapshot ? &session_.context.lock_attempts : nullptr;
  }

  [[nodiscard]] Timestamp get_shareable_snapshot() const override {
    return session_.transaction.snapshot;
  }

  void adopt_snapshot(Timestamp snapshot) override {
    session_.observe_timestamp(snapshot);
    session_.retain_snapshot(snapshot);
    session_.transaction.snapshot = snapshot;
  }

  [[nodiscard]] StatementSnapshot get_statement_snapshot() const override {
    const StatementRecord& statement = session_.statement;
    const HintedSnapshot* hinted = statement.hinted_snapshot.get();
    return {
        hinted != nullptr && hinted->round == 0 ? hinted->timestamp : statement.snapshot,
        statement.snapshot_command_id != 0 ? statement.snapshot_command_id : statement.command_id};
  }

  void adopt_statement_snapshot(StatementSnapshot snapshot) override {
    session_.statement.snapshot = snapshot.timestamp;
    session_.statement.hinted_snapshot.reset();
    session_.statement.snapshot_command_id = snapshot.command_id;
  }

  void adopt_snapshot_timestamp(StatementSnapshot snapshot) override {
    adopt_statement_snapshot({snapshot.timestamp, session_.statement.command_id});
  }

  [[nodiscard]] std::optional<StatementSnapshot> find_adopted_snapshot() const override {
    if (session_.statement.snapshot_command_id == 0) return std::nullopt;
    return get_statement_snapshot();
  }

  [[nodiscard]] bool is_created_since(RelationId relation_id, uint32_t command_id) const override {
    const auto& creations = session_.transaction.creation_command_ids;
    const auto creation = creations.find(relation_id);
    return creation != creations.end() && creation->second >= command_id;
  }

  std::unique_ptr<ShardStream> start_request(ShardRequest request) override {
    if (request.takes_locks) join_shards(request);
    session_.transaction.has_locking_program |= request.takes_locks && !request.program.empty();
    if (auto& shard_ids = session_.transaction.advisory_shard_ids;
        request.operation == ShardOperation::kAcquireAdvisoryLock &&
        std::ranges::count(shard_ids, request.shards.front().shard_id) == 0) {
      shard_ids.push_back(request.shards.front().shard_id);
    }
    auto stream = std::make_unique<RequestStream>(session_, std::move(request), std::nullopt);
    if (!home_request_) return stream;
    return std::make_unique<HomeAwaitingStream>(*this, std::move(stream));
  }

  Task<> change_relation(RelationChange change, std::span<const ShardId> shard_ids) override {
    session_.transaction.has_changed_relation = true;
    if (!shard_ids.empty()) co_await lock_shards(change, shard_ids);
    if (change.old_version == 0 && change.new_version != 0)
      session_.transaction.creation_command_ids[change.relation_id] = session_.statement.command_id;
  }

  [[nodiscard]] uint32_t get_savepoint_id() const override { return session_.last_command_id + 1; }

  void start_rollback(uint32_t savepoint_id) override {
    send_rollback(savepoint_id, /*keeps_locks=*/false);
  }

  // The rollback is a locking request, so its count reveals a lost request or primary.
  void send_rollback(uint32_t savepoint_id, bool keeps_locks) {
    enter_rollback();
    ShardRequest request{.takes_locks = true, .keeps_locks = keeps_locks};
    const ClusterView& view = session_.context.cluster_view;
    for (const auto& [shard_id, participant] : session_.transaction.participants) {
      if (participant.last_command_id >= savepoint_id || participant.has_failed_read ||
          participant.epoch != view.get_map().shards[shard_id].epoch)
        request.shards.push_back({.shard_id = shard_id});
    }
    if (request.shards.empty()) return;
    rollback_request_ =
        std::make_unique<RequestStream>(session_, std::move(request), std::nullopt, savepoint_id);
  }

  Task<> finish_rollback() override {
    co_await wait_for_rollback();
    session_.transaction.retry_policy.record_undo();
  }

  Task<> wait_for_rollback() {
    enter_rollback();
    const std::unique_ptr<RequestStream> stream = std::move(rollback_request_);
    co_await finish_home_request();
    std::string batch;
    if (stream) co_await stream->read_batch(batch);
    session_.is_rolling_back = false;
  }

  void record_schema_change(std::string object_name) override {
    std::vector<std::string>& names = session_.transaction.changed_objects;
    if (names.size() < SchemaLag::kMaxObjectCount && std::ranges::count(names, object_name) == 0)
      names.push_back(std::move(object_name));
  }

  uint32_t count_definition_change() override {
    TransactionRecord& transaction = session_.transaction;
    if (transaction.definition_count == 0)
      transaction.definition_count = compute_definition_offset(transaction.id);
    return ++transaction.definition_count;
  }

  void allow_speculation(bool is_allowed) override {
    session_.statement.allows_speculation = is_allowed;
  }

  void discard_speculative_increments(size_t kept_count) override {
    session_.transaction.speculative_shard_ids.resize(kept_count);
  }

  [[nodiscard]] size_t count_speculative_increments() const override {
    return session_.transaction.speculative_shard_ids.size();
  }

  void set_blocked_probe_listener(std::function<void()> listener) override {
    session_.blocked_probe_listener = std::move(listener);
  }

  void set_deadlock_probe_listener(std::function<void()> listener) override {
    session_.deadlock_probe_listener = std::move(listener);
  }

  // All shards withdraw at once. Otherwise two transactions that share two rows would deadlock.
  Task<> withdraw_speculative_increments() override {
    const auto shard_ids = std::exchange(session_.transaction.speculative_shard_ids, {});
    ShardRequest request{.takes_locks = true, .operation = ShardOperation::kWithdrawIncrements};
    for (const ShardId shard_id : absl::btree_set<ShardId>(shard_ids.begin(), shard_ids.end())) {
      request.shards.push_back({shard_id, shard_id == shard_ids.front() ? "first" : ""});
    }
    RequestStream stream(session_, std::move(request), std::nullopt);
    std::string batch;
    co_await stream.read_batch(batch);
  }

  Task<> commit_transaction() override {
    const absl::Cleanup end_on_exit = [this] { end_transaction(); };
    TransactionRecord& transaction = session_.transaction;
    transaction.is_committing = true;
    // A late refusal must not remove a participant from now on.
    transaction.detached_calls.reset();
    if (transaction.id != 0 && !transaction.is_committed) {
      reset_statement({.command_id = session_.last_command_id});
      const RoundNumber round = session_.order.request_arrival_round(session_.get_round_priority());
      try {
        if (home_request_ || !session_.transaction.has_home_participant())
          co_await join_home_shard();
        if (session_.has_session_locks()) co_await inherit_session_locks();
        // A reader is serialized at its snapshot.
        if (transaction.is_serializable && transaction.has_locking_program)
          co_await validate_reads();
      } catch (const SqlError&) {
        send_abort(session_);
        throw;
      }
      co_await run_commit_protocol(session_, round);
    }
    if (!session_.order.is_stable()) co_await wait_until_stable(session_, transaction.id);
  }

  void abort_transaction() override {
    if (!session_.transaction.is_committed) send_abort(session_);
    end_transaction();
  }

  Task<> wait_for_releases() override {
    EventLoop& loop = session_.context.loop;
    const TimePoint deadline = loop.get_time() + kReleaseTimeout;
    while (rollback_request_ && rollback_request_->has_call_without_response()) {
      if (!co_await session_.wakeup.wait_for_notification(loop, deadline)) co_return;
    }
    PendingAborts* aborts = session_.pending_aborts.get();
    if (aborts == nullptr || aborts->call_count == 0) co_return;
    co_await aborts->answered.wait_for_notification(loop, deadline);
    // The new primary would serve other requests before the abort, and SKIP LOCKED would omit rows.
    if (aborts->call_count > 0 && aborts->migrating_count > 0) {
      co_await aborts->answered.wait_for_notification(
          loop, deadline - kReleaseTimeout + kUnavailableTimeout);
    }
  }

  std::unique_ptr<DistributedTransaction> create_lock_holder() override {
    auto group_member = std::make_unique<DriverTransaction>(session_.context, session_index_);
    session_.open_lock_group().members.push_back(&group_member->session_);
    group_member->session_.lock_group = session_.lock_group;
    group_member->session_.pending_aborts = session_.open_pending_aborts();
    return group_member;
  }

  [[nodiscard]] bool has_lost_watched_locks() const override {
    return session_.lock_group && session_.lock_group->has_lost_watched_locks;
  }

  void set_lost_lock_handler(std::function<void()> handler) override {
    session_.open_lock_group().lost_lock_handler = std::move(handler);
  }

  [[nodiscard]] TransactionId get_transaction_id() const override {
    return session_.transaction.id;
  }

  [[nodiscard]] Epoch get_participant_epoch(ShardId shard_id) const override {
    const auto participant = session_.transaction.participants.find(shard_id);
    return participant == session_.transaction.participants.end() ? 0 : participant->second.epoch;
  }

  [[nodiscard]] bool has_advisory_locks() const override {
    const TransactionRecord& transaction = session_.transaction;
    return session_.has_session_locks() ||
           (!transaction.advisory_shard_ids.empty() && !transaction.is_committed);
  }

  // A shard loses all transactions of a connection at once, so its oldest holder represents them.
  // The request's count of earlier requests verifies this transaction's own locks.
  Task<> verify_advisory_locks() override {
    if (!has_advisory_locks()) co_return;
    absl::btree_map<ShardId, std::string> holder_ids;
    for (const ShardId shard_id : session_.transaction.advisory_shard_ids) holder_ids[shard_id];
    for (const DriverSession* member : session_.open_lock_group().members) {
      if (!is_lock_holder(session_, *member)) continue;
      std::string& ids = holder_ids[get_home_shard(member->transaction.id)];
      if (ids.empty()) encode_holder_id(*member, ids);
    }
    if (holder_ids.empty()) co_return;
    ShardRequest request{.operation = ShardOperation::kVerifyAdvisoryLocks};
    for (auto& [shard_id, ids] : holder_ids) request.shards.push_back({shard_id, std::move(ids)});
    RequestStream stream(session_, std::move(request), std::nullopt);
    std::string batch;
    co_await stream.read_batch(batch);
  }

  Task<> verify_participants() override {
    if (!session_.transaction.is_committed) co_await check_participants(session_);
  }

  void set_lock_tokens(std::span<const LockToken> tokens) override {
    if (!tokens.empty()) record_start();
    session_.lock_tokens = tokens;
  }

  void release_statement_snapshots() override {
    if (session_.transaction.snapshot == 0) session_.release_snapshot();
  }

  [[nodiscard]] bool is_committing() const override {
    return session_.transaction.is_committing ||
           std::ranges::any_of(session_.streams, &RequestStream::can_commit);
  }

  Task<TransactionId> acquire_transaction_id() override {
    if (session_.transaction.id == 0) assign_id(choose_random_shard());
    session_.transaction.is_id_disclosed = true;
    co_await join_home_shard();
    co_return session_.transaction.id;
  }

  TransactionId reserve_next_transaction_id(std::optional<ShardId> home_shard) override {
    // An id that has been disclosed stays valid, whatever home shard a later call asks for.
    TransactionId id = id_reservation_.get_pending_id();
    if (id == 0) id = allocate_id(home_shard.value_or(choose_random_shard()));
    id_reservation_.reserve_id(id, has_transaction_id());
    return id;
  }

  IdReservation& get_id_reservation() override { return id_reservation_; }

  void mark_internal() override { id_reservation_.mark_internal(); }

  Task<TransactionStatus> resolve_transaction(TransactionId id, bool force_abort) override {
    if (get_home_shard(id) >= get_shard_count() || get_id_block(id) == 0) {
      throw SqlError(SqlState::kInvalidParameterValue, "{} is not a transaction id of this cluster",
                     id);
    }
    const IdAssignment assignment = co_await find_id_assignment(session_.context, id);
    if (assignment == IdAssignment::kUnknown) co_return TransactionStatus::kUnknown;
    if (assignment == IdAssignment::kUnassigned) {
      // After a restore, it can be an id that the source has assigned beyond the skipped ones.
      if (session_.context.cluster_view.get_map().skipped_id_block > kMaxInitialSkippedBlock)
        co_return TransactionStatus::kUnknown;
      throw SqlError(SqlState::kInvalidParameterValue, "transaction ID {} is in the future", id);
    }
    RealTimeOrder& order = session_.order;
    const QuorumValues bound = co_await order.wait_for_bound(order.request_round());
    const proto::TransactionStatus transaction_status =
        co_await fetch_transaction_status(session_, id, force_abort, bound.timestamp);
    co_await order.wait_until_stable();
    switch (transaction_status.code()) {
      case proto::TransactionStatus::IN_PROGRESS:
        co_return TransactionStatus::kInProgress;
      case proto::TransactionStatus::COMMITTED:
        co_return TransactionStatus::kCommitted;
      case proto::TransactionStatus::ABORTED:
        broadcast_abort_notice(session_.context, id);
        co_return TransactionStatus::kAborted;
      case proto::TransactionStatus::EXPIRED:
        broadcast_abort_notice(session_.context, id);
        co_return TransactionStatus::kUnknown;
      default:
        throw SqlError(SqlState::kSerializationFailure,
                       "could not look up transaction {}: shard {} is unavailable", id,
                       get_home_shard(id));
    }
  }

 private:
  // Returns nothing before the home shard knows the transaction. Otherwise a lookup of a reserved
  // id after the statement could overtake `home_request_`, and abort the transaction.
  class HomeAwaitingStream final : public ShardStream {
   public:
    HomeAwaitingStream(DriverTransaction& owner, std::unique_ptr<ShardStream> stream)
        : owner_(owner), stream_(std::move(stream)) {}

    Task<bool> read_batch(std::string& batch) override {
      const bool has_batch = co_await stream_->read_batch(batch);
      co_await owner_.finish_home_request();
      co_return has_batch;
    }
    [[nodiscard]] size_t count_open_calls() const override { return stream_->count_open_calls(); }

   private:
    DriverTransaction& owner_;
    const std::unique_ptr<ShardStream> stream_;
  };

  void reset_statement(const StatementRecord& state) {
    session_.statement = state;
    session_.is_rolling_back = false;
    session_.cancellation.reset();
  }

  // Keeps the statement's snapshot and options, which a suspended portal can still use.
  void enter_rollback() {
    session_.is_rolling_back = true;
    session_.cancellation.reset();
  }

  ShardId choose_random_shard() {
    return choose_live_shard(session_.context.cluster_view.get_map(),
                             session_.context.loop.generate_random());
  }

  [[nodiscard]] TransactionId allocate_id(ShardId home_shard) const {
    return make_transaction_id(session_.context.id_allocator.allocate_unique_id(), home_shard);
  }

  // A transaction starts with its first statement, or with the table locks of its first plan.
  void record_start() {
    if (session_.last_command_id == 0 && session_.lock_tokens.empty())
      initial_lost_id_block_ = get_lost_id_block();
  }

  void assign_id(ShardId home_shard) {
    record_start();
    // Its plans can name lost relations, and the shards recognize that only by an earlier id.
    if (initial_lost_id_block_ != get_lost_id_block()) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not write: a worker was abandoned after the transaction had started");
    }
    TransactionRecord& transaction = session_.transaction;
    const TransactionId reserved_id = id_reservation_.take_id();
    transaction.is_id_disclosed = reserved_id != 0;
    transaction.id = reserved_id != 0 ? reserved_id : allocate_id(home_shard);
    transaction.start_time = session_.context.loop.get_wall_time();
    session_index_.emplace(transaction.id, &session_);
  }

  // Assigns the id for a locking request. A reserved id can have its home on another shard.
  void join_shards(const ShardRequest& request) {
    if (session_.transaction.id != 0) return;
    assign_id(request.shards.front().shard_id);
    const ShardId home_shard = get_home_shard(session_.transaction.id);
    if (std::ranges::count(request.shards, home_shard, &ShardInput::shard_id) == 0) {
      start_home_request();
    }
  }

  Task<> lock_shards(RelationChange change, std::span<const ShardId> shard_ids) {
    ShardRequest request{.relation = {change.relation_id, change.old_version}, .takes_locks = true};
    request.is_tentative = change.is_tentative;
    request.relation_lock = {change.lock_mode};
    for (const ShardId shard_id : shard_ids) request.shards.push_back({.shard_id = shard_id});
    join_shards(request);
    RequestStream stream(session_, std::move(request), change.new_version);
    std::string batch;
    co_await stream.read_batch(batch);
    co_await finish_home_request();
  }

  // Session-level locks exist only in a primary's memory. As locks of this transaction they are
  // prepared, so it either commits before another session can have them, or does not commit.
  Task<> inherit_session_locks() {
    absl::btree_map<ShardId, std::string> holder_ids;
    for (const DriverSession* member : session_.lock_group->members) {
      if (!is_lock_holder(session_, *member)) continue;
      encode_holder_id(*member, holder_ids[get_home_shard(member->transaction.id)]);
    }
    if (holder_ids.empty()) co_return;
    ShardRequest request{.takes_locks = true, .operation = ShardOperation::kInheritAdvisoryLocks};
    for (auto& [shard_id, ids] : holder_ids) request.shards.push_back({shard_id, std::move(ids)});
    RequestStream stream(session_, std::move(request), std::nullopt);
    std::string batch;
    co_await stream.read_batch(batch);
  }

  // A shard without reads must still test the writes against other transactions' reads.
  Task<> validate_reads() {
    TransactionRecord& transaction = session_.transaction;
    transaction.complete_read_sets(get_shard_count());
    for (const auto& [shard_id, participant] : transaction.participants)
      transaction.read_sets[shard_id];
    ShardRequest request{.takes_locks = true, .operation = ShardOperation::kValidateReads};
    for (const auto& [shard_id, reads] : transaction.read_sets)
      request.shards.push_back({shard_id, reads.encode_ranges()});
    session_.statement.snapshot = transaction.snapshot;
    RequestStream stream(session_, std::move(request), std::nullopt);
    std::string batch;
    co_await stream.read_batch(batch);
  }

  // The home shard takes a transaction that it does not know for aborted.
  void start_home_request() {
    ShardRequest request{.shards = {{.shard_id = get_home_shard(session_.transaction.id)}},
                         .takes_locks = true};
    home_request_ = std::make_unique<RequestStream>(session_, std::move(request), std::nullopt);
  }

  Task<> finish_home_request() {
    const std::unique_ptr<RequestStream> stream = std::move(home_request_);
    std::string batch;
    if (stream) co_await stream->read_batch(batch);
  }

  // Precedes everything that lets others ask for the transaction status: the disclosure of the id,
  // and the commit. The request that assigned the id can have been refused or never sent.
  Task<> join_home_shard() {
    co_await finish_home_request();
    if (session_.transaction.has_home_participant()) co_return;
    start_home_request();
    co_await finish_home_request();
  }

  void end_transaction() {
    TransactionRecord& transaction = session_.transaction;
    home_request_.reset();
    rollback_request_.reset();
    if (transaction.id != 0) session_index_.erase(transaction.id);
    session_.release_snapshot();
    transaction = {};
    session_.last_command_id = session_.statement.command_id = 0;
    ++session_.transaction_number;
    id_reservation_.end_transaction();
  }

  DriverSession session_;
  SessionIndex& session_index_;
  TimeSlice time_slice_;
  // Introduces the transaction to a home shard that its statements have not used.
  std::unique_ptr<RequestStream> home_request_;
  std::unique_ptr<RequestStream> rollback_request_;
  IdReservation id_reservation_;
  // ClusterMap::lost_id_block at the start of the transaction.
  uint64_t initial_lost_id_block_ = 0;
};

Task<> add_activity(RpcPeer& peer, ShardId shard_id, proto::ActivityResponse& activity) {
  const proto::ActivityRequest request;
  const auto result = co_await peer.call_method<proto::ActivityResponse>(request);
  if (result.status != RpcStatus::kOk) throw make_unreachable_error(shard_id, *result.error);
  activity.MergeFrom(result.response);
}

class LoopTransactionDriver final : public TransactionDriver {
 public:
  LoopTransactionDriver(RpcNode& rpc_node, ClusterView& cluster_view,
                        UniqueIdAllocator& id_allocator)
      : context_{.loop = rpc_node.get_loop(),
                 .rpc_node = rpc_node,
                 .cluster_view = cluster_view,
                 .id_allocator = id_allocator} {
    register_id_assignment_handler(rpc_node, id_allocator);
    register_status_relay(rpc_node, cluster_view);
    rpc_node.register_handler<proto::DeadlockProbe>(
        [this](const proto::DeadlockProbe& probe, RpcCaller /*caller*/) {
          const auto target = session_index_.find(probe.target_transaction_id());
          if (target != session_index_.end()) forward_deadlock_probe(*target->second, probe);
        });
    rpc_node.register_handler<proto::ReceiptRequest>(
        [this](const proto::ReceiptRequest& request, RpcCaller /*caller*/) {
          const auto holder = session_index_.find(request.transaction_id());
          if (holder == session_index_.end()) return;
          holder->second->transaction.needs_receipts = true;
          holder->second->transaction.add_receipt_shard(request.shard_id());
        });
    rpc_node.register_handler<proto::BlockedProbeNotice>(
        [this](const proto::BlockedProbeNotice& notice, RpcCaller /*caller*/) {
          const auto holder = session_index_.find(notice.transaction_id());
          if (holder != session_index_.end() && holder->second->blocked_probe_listener)
            holder->second->blocked_probe_listener();
        });
    register_abort_notice_handler(context_, [this](TransactionId id) {
      const auto target = session_index_.find(id);
      if (target != session_index_.end()) send_abort(*target->second);
    });
  }

  std::unique_ptr<DistributedTransaction> create_transaction() override {
    return std::make_unique<DriverTransaction>(context_, session_index_);
  }

  void fill_report(LoopReport& report) override {
    if (context_.snapshots.empty()) return;
    report.oldest_snapshot = std::min(report.oldest_snapshot, *context_.snapshots.begin());
    report.max_timestamp = std::max(report.max_timestamp, *context_.snapshots.rbegin());
  }

  Task<proto::ActivityResponse> fetch_activity() override {
    proto::ActivityResponse activity;
    TaskGroup calls(context_.loop);
    auto groups = group_by_primary(context_.cluster_view, list_all_shards(context_.cluster_view));
    for (const auto& [peer, shard_ids] : groups.get_groups()) {
      if (has_live_primary(context_.cluster_view, shard_ids.front())) {
        calls.start_task(add_activity(*peer, shard_ids.front(), activity));
      }
    }
    co_await calls.wait_for_tasks();
    co_return activity;
  }

 private:
  DriverContext context_;
  SessionIndex session_index_;
  TransactionAdopter adopter_{context_, session_index_};
};

}  // namespace

std::unique_ptr<TransactionDriver> create_transaction_driver(RpcNode& rpc_node,
                                                             ClusterView& cluster_view,
                                                             UniqueIdAllocator& id_allocator) {
  return std::make_unique<LoopTransactionDriver>(rpc_node, cluster_view, id_allocator);
}

}  // namespace tessera
