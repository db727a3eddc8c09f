#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "common/sql_error.h"
#include "metadata/cluster_client.h"
#include "sql/executor/shard_dispatcher.h"
#include "transaction/id_reservation.h"
#include "transaction/lock_revocation.h"
#include "transaction/messages.pb.h"
#include "transaction/undo_reason.h"

namespace tessera {

enum class IsolationLevel : uint8_t { kReadCommitted, kRepeatableRead, kSerializable };

// kUnknown: the id is past the retention period.
enum class TransactionStatus : uint8_t { kInProgress, kCommitted, kAborted, kUnknown };

struct StatementOptions {
  // The transaction's level, or a lower one for a statement that locks what it depends on.
  IsolationLevel isolation_level = IsolationLevel::kReadCommitted;
  // commit_transaction follows this statement directly, and nothing in between can fail.
  bool is_last_statement = false;
  // The longest wait for one lock; 0 means no limit.
  Duration lock_timeout{};
  // The innermost savepoint, or 0.
  uint32_t savepoint_id = 0;
  // The transaction commits sequentially if this is false for any of its statements.
  bool allows_parallel_commit = true;
};

// What a statement sees: a snapshot, and the writes of the transaction's earlier commands.
struct StatementView {
  Timestamp snapshot = 0;
  uint32_t command_id = 0;
};

// A change of a relation's descriptor version on its shards.
struct RelationChange {
  RelationId relation_id = 0;
  // 0 creates the relation. A shard with another version throws kStalePlan.
  uint64_t old_version = 0;
  // 0 drops the relation and its rows. Equal to `old_version`: only takes the lock.
  uint64_t new_version = 0;
  // kAccessExclusive, kWriteBlockingChangeLock or kOnlineChangeLock.
  LockMode lock_mode = LockMode::kAccessExclusive;
  // Only takes the lock, and lets writers through that would otherwise deadlock with this
  // transaction. Repeat the call without this flag before relying on the lock.
  bool is_tentative = false;
};

// The coordinator's side of the successive transactions of one session. A transaction starts with
// its first statement. After an error, the caller must call abort_transaction, roll back to a
// savepoint, or get true from try_undo_statement. Destruction aborts. Not thread-safe.
//
// 40001 and 40P01 mean that the transaction did not commit. 08007 names the transaction id and
// means that it may have. No other error hides a commit.
class DistributedTransaction : public ShardDispatcher {
 public:
  // Starts a statement, with a new snapshot under READ COMMITTED, and clears any cancellation.
  // Streams of earlier statements stay readable at their own snapshots until the transaction ends.
  virtual void begin_statement(const StatementOptions& options) = 0;
  // Precedes a statement that the caller can run again. Returns a savepoint id for its undo.
  virtual uint32_t begin_attempt() = 0;
  // For a statement that has failed, and whose streams have been destroyed.
  // `savepoint_id` is the result of begin_attempt. Returns true once every shard has acknowledged
  // the undo of its writes and locks, so that it can run again. Returns false if it cannot be
  // undone or would fail again. Throws like finish_rollback.
  virtual Task<bool> try_undo_statement(uint32_t savepoint_id, UndoReason reason) = 0;
  // Returns the transaction's id if a request of its last statement has committed it, otherwise 0.
  [[nodiscard]] virtual TransactionId get_committed_id() const = 0;
  // Makes the statement's current and later operations throw `error`, unless it commits first.
  // It has no effect on commit_transaction.
  virtual void cancel_statement(SqlError error) = 0;

  // Locks the relation on `shard_ids` and changes its version there at commit. Later
  // statements of this transaction see the new version.
  virtual Task<> change_relation(RelationChange change, std::span<const ShardId> shard_ids) = 0;

  // Returns the id of a savepoint between the last statement and the next one. It sends nothing.
  [[nodiscard]] virtual uint32_t get_savepoint_id() const = 0;
  // Starts to undo the statements since a savepoint, whose streams must have been destroyed. The
  // next call must be finish_rollback or abort_transaction.
  virtual void start_rollback(uint32_t savepoint_id) = 0;
  // Cannot be canceled. Throws 40001 if a shard has lost the transaction, which must then abort.
  virtual Task<> finish_rollback() = 0;

  // Returns the transaction-wide snapshot if there is one that covers every shard, and otherwise 0.
  [[nodiscard]] virtual Timestamp get_shareable_snapshot() const = 0;
  // Takes a result of that method for an open transaction, before this one has read anything.
  virtual void adopt_snapshot(Timestamp snapshot) = 0;
  // Returns the view of the current statement, which has called acquire_snapshot.
  [[nodiscard]] virtual StatementView get_statement_view() const = 0;
  // Gives the current statement, which may lock rows but not write them, an earlier one's view.
  virtual void adopt_statement_view(StatementView view) = 0;

  // Lets the current statement increment a hot row speculatively. It requires READ COMMITTED, and
  // that there is no savepoint.
  virtual void allow_speculation() = 0;
  // Returns the number of statements that have made a speculative increment.
  [[nodiscard]] virtual size_t count_speculative_increments() const = 0;
  // Removes those increments, after locking the row of the first one exclusively. It is a statement
  // of its own. The caller must then run those statements again, or abort.
  virtual Task<> withdraw_speculative_increments() = 0;

  // Ends the transaction, also when it throws.
  virtual Task<> commit_transaction() = 0;
  virtual void abort_transaction() = 0;
  // Returns when the shards have answered the earlier aborts of this session, those of group
  // members too, and start_rollback, or after a short timeout. Never throws.
  virtual Task<> wait_for_releases() = 0;

  // Returns another transaction of the same SQL session, which must be destroyed before this one.
  // They share advisory locks and cancellation, and are one party to a deadlock. This one commits
  // only if the group member still has its locks, which must be advisory locks of one shard.
  virtual std::unique_ptr<DistributedTransaction> create_group_member() = 0;
  // True if a kWatchTransaction request of a group member has been answered.
  [[nodiscard]] virtual bool has_lost_watched_locks() const = 0;
  // Whether this transaction or a group member has an advisory lock.
  [[nodiscard]] virtual bool has_advisory_locks() const = 0;
  // Throws 40001 unless their shards still have all of those. What the transaction has read before
  // the call was then read under these locks.
  virtual Task<> verify_advisory_locks() = 0;
  // Follows a failed statement. Throws 40001 if a shard has lost the transaction for another reason
  // than that failure.
  virtual Task<> verify_participants() = 0;
  // Later requests and commits fail if one of `tokens` has been revoked. They must stay valid
  // until the next call.
  virtual void set_lock_tokens(std::span<const LockToken> tokens) = 0;
  // True while a commit is in flight that would not notice the loss of a new group member's lock.
  [[nodiscard]] virtual bool is_committing() const = 0;

  // False implies that the transaction has locked and written nothing.
  [[nodiscard]] virtual bool has_transaction_id() const = 0;
  // Returns the ids that this transaction and its group members have now.
  [[nodiscard]] virtual std::vector<TransactionId> list_transaction_ids() const = 0;
  // Returns the id of the current transaction, assigning one if necessary.
  virtual Task<TransactionId> acquire_transaction_id() = 0;
  // Returns the id of the first transaction that takes its first lock, or fails, after the current
  // statement. Transactions that only read are skipped, because drivers run them unasked.
  virtual TransactionId reserve_next_transaction_id(std::optional<ShardId> home_shard) = 0;
  virtual IdReservation& get_id_reservation() = 0;
  // Keeps the current transaction, which the client has not asked for, from taking the reserved id.
  virtual void mark_internal() = 0;
  // Asks the home shard of `id`. With `force_abort`, the result is never kInProgress.
  virtual Task<TransactionStatus> resolve_transaction(TransactionId id, bool force_abort) = 0;
};

// Returns the 08007 error.
SqlError make_unknown_outcome_error(TransactionId id);

// The transactions of one coordinator event loop.
class TransactionDriver {
 public:
  virtual ~TransactionDriver() = default;
  // Requires ClusterView::has_map. The result must be destroyed before this object.
  virtual std::unique_ptr<DistributedTransaction> create_transaction() = 0;
  virtual void fill_report(LoopReport& report) = 0;
  // Asks every live worker. Throws 40001 if one of them does not answer.
  virtual Task<proto::ActivityResponse> fetch_activity() = 0;
};

std::unique_ptr<TransactionDriver> create_transaction_driver(RpcNode& rpc_node,
                                                             ClusterView& cluster_view,
                                                             UniqueIdAllocator& id_allocator);

}  // namespace tessera
