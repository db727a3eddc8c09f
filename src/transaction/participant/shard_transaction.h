#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "common/ids.h"
#include "rpc/rpc_node.h"
#include "storage/transaction_memory.h"
#include "transaction/participant/access/key_changes.h"
#include "transaction/participant/locks/escrow_row.h"
#include "transaction/participant/locks/lock.h"
#include "transaction/read_set.h"

namespace tessera {

// A locked row, with the uncommitted writes of one holder.
struct RowEntry {
  static constexpr LockModes kWriteModes =
      get_mode_bit(kNoKeyUpdateLock) | get_mode_bit(kUpdateLock);

  struct Write {
    uint32_t command_id = 0;
    // Empty for a deletion.
    std::optional<std::string> value;
  };

  // The last write of a committing transaction that has released the row early. The writer keeps
  // kKeyShareLock until it ends.
  struct ProvisionalVersion {
    ShardTransaction* writer;
    std::string value;
  };

  // What the writer has found under the key if it found no row.
  enum class Deletion : uint8_t {
    kNone,
    // A deletion that the snapshots of running statements can precede.
    kRecent,
    // A deletion of a row that the writer's own snapshot has. The writer still sees that row.
    kAfterSnapshot,
  };

  // Whether `writes` belong to `transaction`. Others can hold kKeyShareLock meanwhile.
  [[nodiscard]] bool is_writer(const ShardTransaction& transaction) const {
    return (lock.get_modes(transaction) & kWriteModes) != 0;
  }
  // Whether `writer` has given the row a value, without deleting, moving or incrementing it.
  [[nodiscard]] bool is_overwritten_by(const ShardTransaction& writer) const;
  // Whether a holder of `modes` can have written the row or, if that counts, incremented it.
  [[nodiscard]] bool is_changed_under(LockModes modes, bool includes_increments) const {
    return ((modes & kWriteModes) != 0 && !writes.empty()) ||
           ((modes & get_mode_bit(kEscrowLock)) != 0 && includes_increments && escrow);
  }
  // Returns the newest write of a statement of `transaction` before `command_id`, or null.
  [[nodiscard]] const Write* find_write_before(const ShardTransaction& transaction,
                                               uint32_t command_id) const {
    if (writes.empty() || !is_writer(transaction)) return nullptr;
    for (auto write = writes.rbegin(); write != writes.rend(); ++write) {
      if (write->command_id < command_id) return &*write;
    }
    return nullptr;
  }

  Lock lock;
  Deletion prior_deletion = Deletion::kNone;
  // Oldest first, at most one per statement.
  absl::InlinedVector<Write, 1> writes;
  // Null until the row is incremented, and after any other write ends. A write in `writes` includes
  // its transaction's earlier increments, and replaces them.
  std::unique_ptr<EscrowRow> escrow;
  // Oldest first. They precede `writes`.
  std::vector<ProvisionalVersion> provisional_versions;
};

using RowId = std::pair<RelationId, std::string>;
using RowIdView = std::pair<RelationId, std::string_view>;

struct RowIdOrder {
  using is_transparent = void;
  bool operator()(RowIdView left, RowIdView right) const { return left < right; }
};

// The lock table and the write buffer of a shard. It is ordered so that scans find the uncommitted
// rows of a key range, and node-based because waiters and transactions point into it.
using RowTable = std::map<RowId, RowEntry, RowIdOrder>;

// A transaction's locks and writes on one shard's primary.
struct ShardTransaction : std::enable_shared_from_this<ShardTransaction> {
  enum class State : uint8_t {
    kActive,
    // Its PREPARE entries are not all durable.
    kPreparing,
    kPrepared,
    // Its COMMIT entry is not durable.
    kCommitting,
    // Decided, with entries that must be applied before it ends.
    kApplying,
    kEnded,
  };

  // A relation lock that the last request has asked for tentatively. It is only compared.
  struct TentativeLock {
    const Lock* lock = nullptr;
    LockModes modes = 0;
  };

  struct RelationLock {
    RelationId relation_id = 0;
    const Lock* lock = nullptr;
    // Set by DDL, under an exclusive lock.
    std::optional<uint64_t> new_version;
  };

  // What a rollback to a savepoint needs. Locks that were first acquired after a savepoint need no
  // record, because `rows` and `relation_locks` are in order of acquisition.
  struct UndoLog {
    // The state before the first request that followed a savepoint.
    struct Mark {
      uint32_t savepoint_id = 0;
      size_t row_count = 0;
      size_t changed_row_count = 0;
      size_t upgrade_count = 0;
      size_t key_operation_count = 0;
      size_t written_byte_count = 0;
      bool has_writes = false;
      bool has_increments = false;
      absl::InlinedVector<RelationLock, 1> relation_locks;
    };
    // In ascending order of `savepoint_id`.
    std::vector<Mark> marks;
    // One element for each write and increment.
    std::vector<RowEntry*> changed_rows;
    // Each lock with the modes that the transaction held before.
    std::vector<std::pair<Lock*, LockModes>> upgrades;
  };

  // True if it has a timestamp and its writes are not yet known to be in the store or discarded.
  [[nodiscard]] bool is_undecided() const {
    return state != State::kActive && state != State::kEnded;
  }
  // True if this shard may abort it without asking the home shard.
  [[nodiscard]] bool can_abort_locally() const { return state < State::kPrepared && !has_voted; }
  // True if it has started from a provisional version that will never commit.
  [[nodiscard]] bool has_aborted_predecessor() const {
    return std::ranges::any_of(predecessors, [](const auto& predecessor) {
      return predecessor->state == State::kEnded && predecessor->commit_timestamp == 0;
    });
  }
  // True if its only request is running and has changed nothing, so that it could start again on
  // another primary.
  [[nodiscard]] bool can_restart() const {
    return request_count == 1 && running_request_count == 1 && !has_state_to_prepare();
  }
  // False if its locks can be released before its outcome is known.
  [[nodiscard]] bool has_state_to_prepare() const {
    return !rows.empty() || has_writes || has_explicit_lock || !read_ranges.empty();
  }
  // Throws SqlError 53200 if the worker lacks the memory. Written bytes count several times: the
  // worker logs and prepares them, and does the same as a follower of other shards.
  void charge_memory(TransactionMemory& memory) {
    constexpr size_t kRowOverhead = 400;
    constexpr size_t kCopyCount = 5;
    memory_charge.set_size(memory, rows.size() * kRowOverhead + written_byte_count * kCopyCount);
  }
  [[nodiscard]] RelationLock* find_relation_lock(RelationId relation_id) {
    for (RelationLock& lock : relation_locks) {
      if (lock.relation_id == relation_id) return &lock;
    }
    return nullptr;
  }

  TransactionId id = 0;
  State state = State::kActive;
  // The coordinator's connection; 0 once it has closed, and after a failover.
  ConnectionId connection_id = 0;
  // A lower bound of the commit timestamp. Set when the state leaves kActive.
  Timestamp timestamp = 0;
  // The locking requests that were accepted, and those of them that are running.
  uint32_t request_count = 0;
  uint32_t running_request_count = 0;
  // The number of PREPARE entries.
  uint32_t chunk_count = 0;
  uint64_t generated_key_count = 0;
  size_t written_byte_count = 0;
  bool has_writes = false;
  bool has_increments = false;
  // One of `rows` has had RowEntry::Deletion::kAfterSnapshot.
  bool has_reused_keys = false;
  // LOCK TABLE has given it a mode that excludes others.
  bool has_explicit_lock = false;
  // It is SERIALIZABLE and committing, and other such transactions must not change `read_ranges`.
  bool is_validated = false;
  std::vector<RelationRanges> read_ranges;
  // If not 0, its advisory locks do not conflict with those of transactions that have the same
  // value.
  uint64_t lock_group_id = 0;
  // Its vote in a parallel commit has been appended.
  bool has_voted = false;
  // It has appended its last entry before the outcome, and others may follow it in its row locks.
  bool can_release_early = false;
  // Set when it ends with its writes in the store.
  Timestamp commit_timestamp = 0;
  // The writers of the provisional versions that it has read.
  std::vector<std::shared_ptr<ShardTransaction>> predecessors;
  // What its successors must send as ExecuteRequest.predecessor_ids.
  std::vector<TransactionId> preparing_ids;
  TimePoint start_time;
  TimePoint prepare_time;
  // The home shard is being asked for the outcome.
  bool is_resolving = false;
  // The last attempt to ask the home shard got no answer.
  bool is_home_unavailable = false;
  // It was read from the log, which records only that there were `key_changes`.
  bool is_restored = false;
  bool has_unknown_key_changes = false;
  // The error that has ended it. Its concurrent requests report the same one, instead of 40001.
  std::unique_ptr<SqlError> failure;
  MemoryCharge memory_charge;
  std::vector<RowTable::iterator> rows;
  PendingKeyChanges key_changes;
  absl::InlinedVector<RelationLock, 1> relation_locks;
  TentativeLock tentative_lock;
  absl::InlinedVector<LockWaiter*, 1> waiters;
  // The `ended` queues of the transactions that its requests are waiting for.
  std::vector<WaitQueue*> awaited_queues;
  // Null until a locking request follows a savepoint.
  std::unique_ptr<UndoLog> undo_log;
  // Notified when the state becomes kPreparing or kEnded and, with `undo_log`, when a locking
  // request ends.
  WaitQueue ended;
};

inline bool RowEntry::is_overwritten_by(const ShardTransaction& writer) const {
  return (lock.get_modes(writer) & kWriteModes) == get_mode_bit(kNoKeyUpdateLock) &&
         !writes.empty() && writes.back().value && !escrow &&
         writer.key_changes.get_operation_count() == 0 && !writer.has_unknown_key_changes;
}

using ShardTransactionPointer = std::shared_ptr<ShardTransaction>;

}  // namespace tessera
