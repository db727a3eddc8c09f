#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "common/sql_error.h"
#include "sql/executor/shard_dispatcher.h"
#include "transaction/undo_reason.h"

namespace tessera {

struct HintedSnapshot;

enum class IsolationLevel : uint8_t { kReadCommitted, kRepeatableRead, kSerializable };

struct StatementOptions {
  // The transaction's level, or a lower one for a statement that locks what it depends on.
  IsolationLevel isolation_level = IsolationLevel::kReadCommitted;
  // commit_transaction follows this statement directly, and nothing in between can fail.
  bool is_last_statement = false;
  // The longest wait for one lock; 0 means no limit.
  Duration lock_timeout{};
  // The innermost savepoint, or 0.
  uint32_t savepoint_id = 0;
  // Identifies that savepoint. Savepoints with no statement between them share `savepoint_id`.
  uint32_t subtransaction_id = 0;
  // The transaction commits sequentially if this is false for any of its statements.
  bool allows_parallel_commit = true;
  // After a deadlock, a transaction with speculative increments runs again without an error.
  bool hides_increments = false;
  // For such a rerun, the wall time that ranks it in deadlocks. Otherwise 0.
  Timestamp first_run_time = 0;
};

// What a statement sees: the commits up to `timestamp`, and its own transaction's writes before
// `command_id`.
struct StatementSnapshot {
  Timestamp timestamp = 0;
  uint32_t command_id = 0;
};

// Everything that the requests of one statement depend on.
struct StatementRecord {
  StatementOptions options;
  // Tags the statement's writes. It increases with each statement of a transaction, nested or not.
  uint32_t command_id = 0;
  // The RoundNumber that is fresh for the statement's start, or 0 until one has been requested.
  uint64_t round = 0;
  // 0 unless the coordinator has fixed the snapshot.
  Timestamp snapshot = 0;
  // If not null, it replaces `snapshot`.
  std::shared_ptr<HintedSnapshot> hinted_snapshot{};
  // If not 0, the statement sees only the writes of the commands before this one.
  uint32_t snapshot_command_id = 0;
  bool allows_speculation = false;
  // See TimeSlice::is_long.
  bool is_long = false;
  // See ExecuteRequest.empty_relation_ids. Usually null.
  std::shared_ptr<const std::vector<RelationId>> empty_relation_ids{};
};

// The statements of a DistributedTransaction, their snapshots and their undo. All requests belong
// to the current statement.
class StatementDriver : public ShardDispatcher {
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
  // Makes the statement's current and later operations throw `error`, unless it commits first.
  // It has no effect on commit_transaction.
  virtual void cancel_statement(SqlError error) = 0;

  // Precedes statements that run in the middle of the current one, whose streams must not be read
  // until resume_statement. Throws if one of them is still locking rows, because the undo of a
  // nested statement would release those locks.
  virtual StatementRecord suspend_statement() = 0;
  // Makes that statement current again. It does not see the writes of the nested statements.
  virtual void resume_statement(const StatementRecord& state) = 0;

  // Returns the id of a savepoint between the last statement and the next one. It sends nothing.
  [[nodiscard]] virtual uint32_t get_savepoint_id() const = 0;
  // Starts to undo the statements since a savepoint, whose streams must have been destroyed. The
  // next call must be finish_rollback or abort_transaction.
  virtual void start_rollback(uint32_t savepoint_id) = 0;
  // Cannot be canceled. Throws 40001 if a shard has lost the transaction, which must then abort.
  virtual Task<> finish_rollback() = 0;

  // Precedes a response to the client after which the statement continues. Turns a snapshot of
  // SnapshotKind::kHinted into one of kStable.
  virtual Task<> stabilize_snapshot() = 0;
  // Returns the transaction-wide snapshot, or 0 if there is none.
  [[nodiscard]] virtual Timestamp get_shareable_snapshot() const = 0;
  // Takes a result of that method for an open transaction, before this one has read anything.
  virtual void adopt_snapshot(Timestamp snapshot) = 0;
  // Returns what the current statement sees, once it has a stable snapshot or a result.
  [[nodiscard]] virtual StatementSnapshot get_statement_snapshot() const = 0;
  // Gives the current statement, which may lock rows but not write them, an earlier one's snapshot.
  virtual void adopt_statement_snapshot(StatementSnapshot snapshot) = 0;
  // The same for a statement that can write, and that sees all earlier writes of its transaction.
  virtual void adopt_snapshot_timestamp(StatementSnapshot snapshot) = 0;
  // Returns the result of the last of those calls for the current statement, if there was one.
  [[nodiscard]] virtual std::optional<StatementSnapshot> find_adopted_snapshot() const = 0;
  // Whether this transaction has created the relation in the command `command_id` or a later one.
  [[nodiscard]] virtual bool is_created_since(RelationId relation_id,
                                              uint32_t command_id) const = 0;
};

}  // namespace tessera
