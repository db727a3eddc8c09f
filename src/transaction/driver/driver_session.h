#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <memory>

#include "transaction/distributed_transaction.h"
#include "transaction/driver/driver_context.h"
#include "transaction/driver/retry_policy.h"
#include "transaction/read_set.h"
#include "transaction/real_time_order.h"

namespace tessera {

class RequestStream;
struct DriverSession;

// The concurrent transactions of one SQL session.
struct LockGroup {
  uint64_t id = 0;
  // The first member runs the session's statements. Each other one holds a session-level lock.
  std::vector<DriverSession*> members;
  bool has_lost_watched_locks = false;
  std::function<void()> lost_lock_handler{};
};

// The unanswered aborts of one SQL session's transactions. Their calls can outlive the session.
struct PendingAborts {
  void finish_call() {
    if (--call_count == 0) answered.notify_all();
  }

  size_t call_count = 0;
  // The calls for transactions whose locks are known to outlive their shard's primary.
  size_t migrating_count = 0;
  WaitQueue answered;
};

// A shard that has been sent a locking request.
struct ParticipantShard {
  // Later messages go to the same primary, because only it has the locks and writes.
  RpcPeer* peer = nullptr;
  Epoch epoch = 0;
  uint32_t request_count = 0;
  // At least the id of the last command whose locks and writes the shard can have.
  uint32_t last_command_id = 0;
  // The shard has completed a locking request, and has no later one whose failure would abort the
  // transaction there.
  bool is_confirmed = false;
  // That failure can mean that the shard has lost the transaction, which the next rollback
  // verifies.
  bool has_failed_read = false;
  // As in ExecuteResponse.
  bool accepts_receipts = false;
};

// The locking calls of one transaction whose streams were destroyed before their responses.
struct DetachedCalls {
  DriverSession& session;
  size_t call_count = 0;
};

// The coordinator's record of one transaction.
struct TransactionRecord {
  // 0 until the transaction takes a lock or a client asks for the id.
  TransactionId id = 0;
  Timestamp start_time = 0;
  // A client knows the id, so the outcome must be recorded even if nothing was written.
  bool is_id_disclosed = false;
  bool has_changed_relation = false;
  // The first arguments of record_schema_change.
  std::vector<std::string> changed_objects;
  // The last result of count_definition_change.
  uint32_t definition_count = 0;
  // It has sent a program that can lock or write rows.
  bool has_locking_program = false;
  bool allows_parallel_commit = true;
  // See ExecuteResponse.requests_receipts.
  bool needs_receipts = false;
  // As in ExecuteResponse.
  bool holds_hot_lock = false;
  // An ExecuteRequest has committed the transaction.
  bool is_committed = false;
  bool is_committing = false;
  // The snapshot under REPEATABLE READ; 0 until the first statement has taken it.
  Timestamp snapshot = 0;
  // The highest timestamp that the session has seen during this transaction. It covers loaded rows
  // and the commits that DDL has waited for.
  Timestamp min_snapshot = 0;
  // The entry in DriverContext::snapshots, or 0.
  Timestamp oldest_snapshot = 0;
  // The generation of the timestamp quorum in which `oldest_snapshot` was taken.
  uint64_t snapshot_generation = 0;
  absl::btree_map<ShardId, ParticipantShard> participants;
  bool is_serializable = false;
  absl::btree_map<ShardId, ReadSet> read_sets;
  // What it has read on all shards, until complete_read_sets.
  ReadSet common_reads;
  // The relations that it has created, even if a rollback to a savepoint has undone that.
  absl::btree_map<RelationId, uint32_t> creation_command_ids;
  // Transactions that were committing when this one took a row lock over from them, and theirs.
  std::vector<TransactionId> predecessor_ids;
  // DriverSession::latest_timestamp covers the commits of this many of them.
  size_t observed_predecessor_count = 0;
  // The shard of each speculative increment, in statement order.
  absl::InlinedVector<ShardId, 4> speculative_shard_ids;
  // The shards that have been asked for an advisory lock.
  std::vector<ShardId> advisory_shard_ids;
  RetryPolicy retry_policy;
  // Null until there is one.
  std::shared_ptr<DetachedCalls> detached_calls;

  // No other transaction can change a created relation. Neither is it a copy of rows that others
  // can change, because SERIALIZABLE can rewrite and index only the tables that it has created.
  void record_read(const proto::ReadRange& range) {
    if (!creation_command_ids.contains(range.relation_id()))
      (range.is_on_all_shards() ? common_reads : read_sets[range.shard_id()]).add_range(range);
  }
  // Precedes each use of `read_sets`.
  void complete_read_sets(uint32_t shard_count) {
    const proto::ReadRanges common = std::exchange(common_reads, {}).list_ranges();
    for (const proto::ReadRange& range : common.ranges()) {
      for (ShardId id = 0; id < shard_count; ++id) read_sets[id].add_range(range);
    }
  }

  void add_receipt_shard(ShardId shard_id) {
    const auto participant = participants.find(shard_id);
    if (participant != participants.end()) participant->second.accepts_receipts = true;
  }

  [[nodiscard]] bool has_home_participant() const {
    return participants.contains(get_home_shard(id));
  }
};

// What a session's transaction, streams and commit protocol share.
struct DriverSession {
  DriverContext& context;
  TransactionRecord transaction;
  StatementRecord statement;
  // A rollback is in progress, and cannot be canceled.
  bool is_rolling_back = false;
  std::unique_ptr<SqlError> cancellation;
  // Increase with each transaction and statement.
  uint64_t transaction_number = 0;
  uint32_t last_command_id = 0;
  // The highest timestamp that the session has seen. Its later reads and commits are above it.
  Timestamp latest_timestamp = 1;
  absl::InlinedVector<RequestStream*, 2> streams;
  // Notified by results and by cancellation.
  WaitQueue wakeup;
  // Null until the session uses an advisory lock.
  std::shared_ptr<LockGroup> lock_group;
  std::span<const LockToken> lock_tokens;
  // Null until the first abort or group member.
  std::shared_ptr<PendingAborts> pending_aborts;
  // Both can be empty.
  std::function<void()> blocked_probe_listener{};
  std::function<void()> deadlock_probe_listener{};
  RealTimeOrder order{context.loop, context.cluster_view.get_quorum()};

  [[nodiscard]] RoundPriority get_round_priority() const {
    return transaction.holds_hot_lock ? RoundPriority::kUrgent : RoundPriority::kNormal;
  }
  // Returns a round that is fresh for the start of the current statement.
  RoundNumber request_statement_round() {
    if (statement.round == 0) statement.round = order.request_round(get_round_priority());
    return statement.round;
  }
  // Throws the cancellation, or 40001 without a majority.
  Task<QuorumValues> wait_for_bound(RoundNumber round) {
    return order.wait_for_bound(round, &cancellation);
  }
  // Returns the `min_timestamp` of a request that follows the round with `bound`. That round can be
  // as old as a long statement, and so can the stable timestamp of an otherwise idle loop. The hint
  // keeps the commit out of the snapshots that other sessions have taken meanwhile.
  [[nodiscard]] Timestamp compute_min_timestamp(const QuorumValues& bound) const {
    // At least the hint's margin, so that the next round proposes a higher timestamp anyway.
    constexpr Timestamp kMaxCommitLag = Duration(20ms).count();
    const QuorumClient& quorum = context.cluster_view.get_quorum();
    return std::max({latest_timestamp, bound.timestamp, quorum.get_stable_values().timestamp,
                     std::max(quorum.compute_hint(), kMaxCommitLag) - kMaxCommitLag});
  }
  // Accompanies a request that commits. The round normally makes the commit timestamp stable during
  // the replication.
  void prefetch_stability() const { context.cluster_view.get_quorum().request_round(); }
  // The session has learned of commits up to `timestamp`.
  void reveal_timestamp(Timestamp timestamp) {
    observe_timestamp(timestamp);
    order.reveal_timestamp(timestamp, get_round_priority());
  }

  const std::shared_ptr<PendingAborts>& open_pending_aborts() {
    if (!pending_aborts) pending_aborts = std::make_shared<PendingAborts>();
    return pending_aborts;
  }
  LockGroup& open_lock_group() {
    if (!lock_group)
      lock_group =
          std::make_shared<LockGroup>(LockGroup{context.loop.generate_random() | 1U, {this}});
    return *lock_group;
  }
  [[nodiscard]] bool has_session_locks() const {
    return lock_group && lock_group->members.size() > 1 && lock_group->members.front() == this;
  }
  void observe_timestamp(Timestamp timestamp) {
    latest_timestamp = std::max(latest_timestamp, timestamp);
    transaction.min_snapshot = std::max(transaction.min_snapshot, timestamp);
  }
  // Protects `snapshot` and later ones from garbage collection until release_snapshot.
  void retain_snapshot(Timestamp snapshot) {
    if (transaction.oldest_snapshot != 0) return;
    transaction.oldest_snapshot = snapshot;
    transaction.snapshot_generation = context.cluster_view.get_quorum().get_generation_number();
    context.snapshots.insert(snapshot);
  }
  void release_snapshot() {
    if (const Timestamp snapshot = std::exchange(transaction.oldest_snapshot, 0))
      context.snapshots.erase(context.snapshots.find(snapshot));
  }
  template <typename Request>
  void add_predecessor_ids(Request& request) const {
    for (const TransactionId id : transaction.predecessor_ids) request.add_predecessor_ids(id);
  }
  template <typename Request>
  void add_lock_tokens(Request& request) const {
    request.mutable_lock_tokens()->Add(lock_tokens.begin(), lock_tokens.end());
  }
  // Precedes a message to a worker or the client.
  void expedite_if_hot() const {
    if (transaction.holds_hot_lock) context.loop.expedite_next_message();
  }
  void throw_if_canceled() const {
    if (cancellation && !transaction.is_committed) throw SqlError(*cancellation);
  }
};

}  // namespace tessera
