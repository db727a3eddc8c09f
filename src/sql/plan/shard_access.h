#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <numeric>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"
#include "common/lock_mode.h"
#include "common/row_buffer.h"
#include "common/shard_search.h"
#include "common/sql_error.h"
#include "runtime/event_loop.h"
#include "types/increment.h"

namespace tessera {

// The largest encoded row, key included.
inline constexpr size_t kMaxRowSize = size_t{32} << 20;
// A backup's row also has the values that ADD COLUMN stored only in the table's catalog row. See
// check_enlarged_rows.
inline constexpr size_t kMaxRestoredRowSize = 3 * kMaxRowSize;

// Throws 54000 if an encoded key and row of `byte_count` bytes exceed kMaxRowSize, or with
// `is_restore` kMaxRestoredRowSize.
inline void check_row_size(size_t byte_count, bool is_restore = false) {
  const size_t max_size = is_restore ? kMaxRestoredRowSize : kMaxRowSize;
  if (byte_count <= max_size) return;
  throw SqlError(SqlState::kProgramLimitExceeded, "row is too big: size {}, maximum size {}",
                 byte_count, max_size);
}

// A table without a primary key stores its rows under generated keys of this size.
inline constexpr size_t kGeneratedKeySize = 2 * sizeof(uint64_t);

// Returns the bytes of `key` that count toward kMaxRowSize. A rewrite can lengthen a generated key.
inline size_t count_key_bytes(std::string_view key, bool is_primary_key) {
  return is_primary_key ? key.size() : std::min(key.size(), kGeneratedKeySize);
}

// Throws 54000 if no statement may write a row or an index entry of these sizes.
inline void check_write_size(size_t key_size, size_t total_size) {
  check_row_size(key_size);
  check_row_size(total_size, /*is_restore=*/true);
}

class RowCursor {
 public:
  virtual ~RowCursor() = default;
  // Replaces `rows` with the next rows in key order: roughly `max_row_count` at most, possibly
  // none. Returns false if no rows follow these.
  virtual Task<bool> read_rows(size_t max_row_count, RowBuffer& rows) = 0;
};

// The result of locking a row that a cursor returned.
struct LockedRow {
  enum class State : uint8_t {
    // The version that the cursor returned is the newest one.
    kUnchanged,
    // Another transaction has committed `value` since the snapshot: evaluate the row again.
    kUpdated,
    // The row has been deleted since the snapshot, or was written by this statement: skip it.
    kSkipped,
    // These two are only for kKeyShareLock. `value` has replaced `snapshot_value`, which counts as
    // kUnchanged unless their keys differ. Then the first is a serialization failure, and the
    // second counts as kUpdated.
    kConflictIfKeyChanged,
    kUpdatedIfKeyChanged,
    // The key has two rows: the transaction's own `value`, which is kUnchanged, and
    // `snapshot_value`. Another
    // transaction has deleted that one, so locking it is a serialization failure.
    kReusedKey,
  };
  State state = State::kUnchanged;
  std::string value;
  // With kUpdated: the row's key, which is locked too, if an update has changed it.
  std::optional<std::string> new_key;
  std::string snapshot_value;
  // With kSkipped: a statement that is nested in this one has written the row.
  bool is_written_by_nested_statement = false;
  // The statement itself has written it.
  bool is_written_by_statement = false;
};

// What a read finds out about the lock of a row that it has returned. A positive value is the
// commit timestamp of that version, which is the newest one, and which no conflicting lock covers.
using RowProbe = int64_t;
inline constexpr RowProbe kUnknownRowProbe = 0;
// Another transaction, which has run during the statement, has a conflicting lock.
inline constexpr RowProbe kLockedRowProbe = -1;
// The row has been updated or deleted since the snapshot.
inline constexpr RowProbe kChangedRowProbe = -2;

// An UPDATE that can start from a row's provisional version: the write of a transaction that is
// committing, and has released the row's lock early.
struct ProvisionalUpdate {
  // The columns of the old row on which the statement's output depends.
  std::vector<uint32_t> revealed_columns;
  // The filter uses only the primary key, so it gives the same result for every version of a row.
  bool filters_by_key = false;
  // See UpdateNode::Strategy::kProvisionalAfterReceipts.
  bool requires_receipts = false;
};

// The newest version of a row whose key an INSERT ... ON CONFLICT proposes.
struct ConflictingRow {
  std::string value;
  bool is_written_by_statement = false;
  // The writer is a later command of the transaction, such as a statement of a trigger.
  bool is_written_by_nested_statement = false;
};

// The values that a row with an escrow lock can have when the transaction commits.
struct EscrowOutcomes {
  // The committed row with the transaction's own increments.
  Row current;
  // For each column, the extremes that the pending increments of others can make of `current`.
  Row lowest;
  Row highest;
  // The transaction's later statements read at this statement's snapshot.
  bool is_snapshot_retained = false;
};

enum class IncrementAction : uint8_t {
  kApply,
  // The result depends on which of the pending increments commit.
  kWait,
  // The current row does not pass the filter, or does not exist.
  kSkip,
  // The row needs lock_row and write_row, which is correct for every row.
  kLockExclusively,
};

// A superset of some columns: indexes that differ by 64 share a bit.
using ColumnMask = uint64_t;
constexpr ColumnMask get_column_bit(uint32_t column_index) {
  return ColumnMask{1} << (column_index % 64);
}

// What other increments of a row must preserve for a speculative increment to keep its result.
struct SpeculationClaim {
  ColumnMask changed_columns = 0;
  ColumnMask read_columns = 0;
  // How far each column's lowest outcome may fall and its highest may rise. NULL is no limit.
  Increment lower_margin{};
  Increment upper_margin{};
};

// Sets the increment and the claim if it returns kApply. It can modify the outcomes, and throw
// SqlError.
using IncrementCallback =
    absl::FunctionRef<IncrementAction(EscrowOutcomes&, Increment&, SpeculationClaim&)>;

struct IncrementedRow {
  ShardId shard_id = 0;
  RelationId relation_id = 0;
  std::string_view key;
  // These two pad a row that was stored before ADD COLUMN.
  const Row& missing_values;
  size_t column_count = 0;
  // The columns are no escrow columns, so the increment leaves a claim and can be withdrawn.
  bool is_speculative = false;
  // A cursor has returned the row. Otherwise the increment is speculative, and has an effect only
  // if it applies without a lock wait.
  bool is_scanned = true;
};

// A worker's side of one ShardRequest: the request's shards, as its transaction sees them. Only one
// operation may be in progress at a time. All of them throw SqlError.
class ShardAccess {
 public:
  virtual ~ShardAccess() = default;

  [[nodiscard]] virtual std::span<const ShardId> get_shards() const = 0;
  // If the request has no snapshot yet, takes one that is valid for any cursors on the table
  // `relation_id` and its indexes. Otherwise the first cursor takes one that is valid for itself.
  virtual Task<> fix_snapshot(ShardId shard_id, RelationId relation_id) = 0;
  // Reads `ranges` (disjoint) in their order at the statement's snapshot, with the writes of the
  // transaction's earlier statements and without those of this one.
  virtual std::unique_ptr<RowCursor> open_cursor(ShardId shard_id, RelationId relation_id,
                                                 std::vector<KeyRange> ranges) = 0;

  // Whether find_cached_rows can answer most lookups.
  [[nodiscard]] virtual bool can_find_cached_rows() const { return false; }
  // Answers some of `lookups` with what a cursor for the key would return.
  virtual void find_cached_rows(RelationId /*relation_id*/, std::span<RowLookup> /*lookups*/) {}
  // Finds the keys that cursors on get_shards can return.
  virtual ShardMatches search_shards(const ShardSearch& /*search*/) { return {}; }
  // Reports a read that search_shards could have avoided. A cursor without rows does so by itself.
  virtual Task<> record_empty_read(ShardId /*shard_id*/, RelationId /*relation_id*/) { co_return; }

  // Whether the transaction has inserted a key on the shard whose deletion its snapshot does not
  // have. Those are two rows, and a cursor returns both, the older one first.
  virtual bool has_reused_keys(ShardId /*shard_id*/) { return false; }

  // Returns a key of `range` from which on it has roughly `key_count` rows. Any key of it is
  // correct.
  virtual Task<std::string> find_tail_start(ShardId /*shard_id*/, RelationId /*relation_id*/,
                                            const KeyRange& range, size_t /*key_count*/) {
    co_return range.start;
  }

  // For a row that a cursor returned, and that a later request can lock in `mode`.
  virtual Task<RowProbe> probe_row(ShardId /*shard_id*/, RelationId /*relation_id*/,
                                   std::string_view /*key*/, RowLockMode /*mode*/) {
    co_return kUnknownRowProbe;
  }

  // The rest requires ShardRequest::takes_locks.
  // Locks a row that a cursor returned, until the transaction ends.
  virtual Task<LockedRow> lock_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                                   RowLockPolicy policy) = 0;
  // For an UPDATE that locks its rows in this request and computes them afterwards. The statement's
  // next lock_row of such a row replaces the mode, instead of adding to it.
  virtual void make_row_locks_tentative() {}
  // Raises kNoKeyUpdateLock to kUpdateLock, which deleting a row or changing its key requires.
  virtual Task<> upgrade_row_lock(ShardId /*shard_id*/, RelationId /*relation_id*/,
                                  std::string_view /*key*/) {
    co_return;
  }
  // Replaces a locked row, or deletes it if `value` is empty.
  virtual void write_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                         std::optional<std::string> value) = 0;
  // Locks `key` and inserts the row. Returns false if a committed row, or any earlier write of this
  // transaction, has that key.
  virtual Task<bool> insert_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                                std::string value) = 0;
  // Waits for the other writers of `key`, and returns the row that has it, which is then locked if
  // `locks_existing_row` is set. If there is none, `key` is locked for write_row. Under REPEATABLE
  // READ, throws 40001 for a row that the snapshot does not have.
  virtual Task<std::optional<ConflictingRow>> find_conflicting_row(ShardId shard_id,
                                                                   RelationId relation_id,
                                                                   std::string_view key,
                                                                   bool locks_existing_row) = 0;
  // Replaces a locked row by one with another key. Returns false like insert_row.
  virtual Task<bool> move_row(ShardId shard_id, RelationId relation_id, std::string_view old_key,
                              std::string_view new_key, std::string value) = 0;
  // Deletes a locked row that the statement inserts on another shard. A statement that then locks
  // it with an older snapshot gets 40001.
  virtual void delete_relocated_row(ShardId shard_id, RelationId relation_id,
                                    std::string_view key) {
    write_row(shard_id, relation_id, key, std::nullopt);
  }
  // Lets this request's cursors return outdated values of escrow columns instead of waiting for
  // other transactions' increments. lock_row still returns the newest version.
  virtual void ignore_pending_increments() {}
  // For NOWAIT: cursors throw 55P03 instead of waiting for a commit that is in doubt.
  virtual void limit_commit_waits() {}
  // Writes the non-unique `entries` of rows at the snapshot, without locks and whether or not the
  // transaction commits. All writers must be maintaining the index. Returns the positions of the
  // entries that it has omitted, which include all that a writer deletes after the snapshot.
  virtual Task<std::vector<size_t>> backfill_entries(ShardId /*shard_id*/, RelationId /*index_id*/,
                                                     const RowBuffer& entries) {
    std::vector<size_t> positions(entries.get_row_count());
    std::iota(positions.begin(), positions.end(), 0);
    co_return positions;
  }
  // Returns when the writes of backfill_entries are durable.
  virtual Task<> finish_backfill() { co_return; }
  // For a short transaction of no client: NOWAIT and SKIP LOCKED wait for its row locks.
  virtual void mark_locks_internal() {}
  // Lets lock_row return provisional versions. `update` must outlive the program.
  virtual void accept_provisional_versions(const ProvisionalUpdate& /*update*/) {}
  // Waits until the versions that lock_row has returned are committed. Throws 40001 if one is not.
  virtual Task<> confirm_provisional_versions() { co_return; }
  // Increments the row under a lock that only other increments share. Only kApply has an effect,
  // and only a row without `is_scanned` gives kWait.
  virtual Task<IncrementAction> increment_row(const IncrementedRow& /*row*/,
                                              IncrementCallback /*decide_increment*/) {
    co_return IncrementAction::kLockExclusively;
  }
  // Whether the request may set IncrementedRow::is_speculative. It then has one shard.
  [[nodiscard]] virtual bool can_speculate() { return false; }
  // Whether a cursor can have missed versions at or below the snapshot.
  [[nodiscard]] virtual bool scans_outdated_versions() const { return false; }
  // Locks `key` and stores `value`, or deletes the row if it is empty, whether or not a row exists.
  virtual Task<> overwrite_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                               std::optional<std::string> value) = 0;
  // The same for a key that has no committed row, such as the index entry of a new row.
  virtual Task<> insert_absent_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                                   std::string value) {
    return overwrite_row(shard_id, relation_id, key, std::move(value));
  }
  // Locks `key` and returns its newest value, with all writes of this transaction.
  virtual Task<std::optional<std::string>> lock_newest_row(ShardId shard_id, RelationId relation_id,
                                                           std::string_view key) = 0;
  // Releases the lock that find_conflicting_row took for a missing row, or insert_row for an
  // existing index entry, unless that has been written.
  virtual void release_unused_lock(ShardId shard_id, RelationId relation_id,
                                   std::string_view key) = 0;
  // Waits for another transaction's uncommitted write of the row that the local unique entry
  // `entry_key` refers to. That transaction can still delete the row, for which it needs the
  // entry's lock. If `index_id` is the table's id, `entry_key` is the key of the row itself.
  virtual Task<> wait_for_entry_owner(ShardId /*shard_id*/, RelationId /*index_id*/,
                                      std::string_view /*entry_key*/) {
    co_return;
  }
  // Returns 16 bytes that no other call for this shard returns, for tables without a primary key.
  virtual std::string generate_row_key(ShardId shard_id) = 0;

  // Whether to call spill_rows, which moves the transaction's locks and writes to the disk. That is
  // allowed only while no write_row is pending for a row that has been locked.
  [[nodiscard]] virtual bool should_spill() const { return false; }
  virtual Task<> spill_rows() { co_return; }

  // Lets other requests run if this one has used its time slice. Throws if it has been canceled.
  virtual Task<> yield_if_needed() = 0;
  // Reads the monotonic clock.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  // For FunctionContext::event_loop.
  [[nodiscard]] virtual const EventLoop* get_event_loop() const { return nullptr; }
};

// Data for one shard of a request, such as the rows to insert there.
struct ShardInput {
  ShardId shard_id = 0;
  std::string data;
};

// One ShardRequest running on one worker event loop.
class ProgramExecution {
 public:
  virtual ~ProgramExecution() = default;
  // Writes the next batch of results (at most about 256 KiB, possibly empty) to the empty string
  // `batch`. Returns false if no batch follows. Throws SqlError.
  virtual Task<bool> produce_batch(std::string& batch) = 0;
};

// Runs the programs of ShardRequests on one worker event loop.
class ProgramRunner {
 public:
  virtual ~ProgramRunner() = default;
  // `inputs` is parallel to access.get_shards(). All arguments outlive the result.
  virtual std::unique_ptr<ProgramExecution> start_program(std::string_view program,
                                                          std::string_view arguments,
                                                          std::span<const std::string_view> inputs,
                                                          ShardAccess& access) = 0;
};

class SpillStorage;

// Returns the runner of the executor's plan fragments, which caches decoded programs. Without
// `spill_storage`, which must outlive it, operators keep their rows in memory.
std::unique_ptr<ProgramRunner> create_fragment_runner(SpillStorage* spill_storage = nullptr);

}  // namespace tessera
