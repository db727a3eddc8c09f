#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "common/sql_error.h"
#include "metadata/cluster_client.h"
#include "transaction/id_reservation.h"
#include "transaction/lock_revocation.h"
#include "transaction/messages.pb.h"
#include "transaction/statement_driver.h"

namespace tessera {

class RealTimeOrder;

// kUnknown: the id is past the retention period.
enum class TransactionStatus : uint8_t { kInProgress, kCommitted, kAborted, kUnknown };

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
class DistributedTransaction : public StatementDriver {
 public:
  // Returns the transaction's id if a request of its last statement has committed it, otherwise 0.
  [[nodiscard]] virtual TransactionId get_committed_id() const = 0;

  virtual RealTimeOrder& get_order() = 0;
  // Returns a RoundNumber that is fresh for the start of the current statement.
  virtual uint64_t request_statement_round() = 0;

  // No later commit of the session is below this timestamp, which observe_timestamp raises.
  [[nodiscard]] virtual Timestamp get_latest_timestamp() const = 0;
  virtual void observe_timestamp(Timestamp timestamp) = 0;

  // Locks the relation on `shard_ids` and changes its version there at commit. Later
  // statements of this transaction see the new version.
  virtual Task<> change_relation(RelationChange change, std::span<const ShardId> shard_ids) = 0;

  // Numbers the transaction's changes of tables and publications, from an offset derived from its
  // id. Each later write has that number, by which change feeds find the definitions of its time.
  virtual uint32_t count_definition_change() = 0;
  // Makes the transaction a schema change, which no abandonment can lose: see ReplicaBarrier.
  // `object_name` is for messages.
  virtual void record_schema_change(std::string object_name) = 0;

  // Whether the current statement may make speculative increments, which requires READ COMMITTED.
  virtual void allow_speculation(bool is_allowed) = 0;
  // Returns the number of responses that have reported a speculative increment.
  [[nodiscard]] virtual size_t count_speculative_increments() const = 0;
  // Precedes a rollback that leaves only the first `kept_count` of them.
  virtual void discard_speculative_increments(size_t kept_count) = 0;
  // Removes those increments, after locking the row of the first one exclusively. It is a statement
  // of its own. The caller must then run those statements again, or abort.
  virtual Task<> withdraw_speculative_increments() = 0;
  // `listener` is called for each BlockedProbeNotice of the current and all later transactions.
  virtual void set_blocked_probe_listener(std::function<void()> listener) = 0;
  // The same for each deadlock probe that reaches one of them, or a group member.
  virtual void set_deadlock_probe_listener(std::function<void()> listener) = 0;

  // Ends the transaction, also when it throws.
  virtual Task<> commit_transaction() = 0;
  virtual void abort_transaction() = 0;
  // Returns when the shards have answered the earlier aborts of this session, those of group
  // members too, and start_rollback, or after a short timeout. Never throws.
  virtual Task<> wait_for_releases() = 0;

  // Returns another transaction of the same SQL session, which must be destroyed before this one.
  // They share advisory locks and cancellation, and are one party to a deadlock. This one commits
  // only if the group member still has its locks, which must be advisory locks of one shard.
  virtual std::unique_ptr<DistributedTransaction> create_lock_holder() = 0;
  // True if a kWatchTransaction request of a group member has been answered.
  [[nodiscard]] virtual bool has_lost_watched_locks() const = 0;
  // `handler` runs whenever such a request is answered. It must not destroy a group member.
  virtual void set_lost_lock_handler(std::function<void()> handler) = 0;
  // Returns 0 before the first locking request.
  [[nodiscard]] virtual TransactionId get_transaction_id() const = 0;
  // Returns the epoch of the primary that has the transaction's locks on the shard, or 0.
  [[nodiscard]] virtual Epoch get_participant_epoch(ShardId shard_id) const = 0;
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
  // Lets garbage collection pass the snapshots of the earlier READ COMMITTED statements, none of
  // which may read again.
  virtual void release_statement_snapshots() = 0;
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
