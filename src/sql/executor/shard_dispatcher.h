#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "sql/plan/shard_access.h"

namespace tessera {

// What a request without a program does.
enum class ShardOperation : uint8_t {
  kNone,
  // Each input is a ReadSet.
  kValidateReads,
  // The input is a LockMode, a LockWaitPolicy and a key. There is a batch if the lock is granted.
  kAcquireAdvisoryLock,
  // Is answered only when the shard has lost the transaction.
  kWatchTransaction,
  // Each input is a sequence of encoded transaction ids. Shares their advisory locks, or throws
  // 40001 if the shard has lost one of them.
  kInheritAdvisoryLocks,
  // The same without sharing the locks.
  kVerifyAdvisoryLocks,
  // Removes the transaction's speculative increments. A shard with a non-empty input first locks
  // the row of its earliest one exclusively.
  kWithdrawIncrements,
  // From now on, the request's only shard collects the keys of the relation's rows that other
  // transactions change, until this one ends.
  kTrackChanges,
  // The input is a key. The batch has encoded values: the input of the next request or NULL, and
  // collected keys from the input on. A pass over all keys includes those that changed between the
  // snapshot of the previous pass and this statement's.
  kTakeChangedKeys,
  // Waits until all replicas have synced the entries that the primary has applied. Throws 55P03
  // after a second.
  kAwaitReplicas,
};

// A program to run on some shards. Each worker event loop that owns any of them runs it once.
struct ShardRequest {
  // Must outlive the stream. Workers cache its decoded form by content.
  std::string_view program;
  std::string arguments;
  // Distinct shards. A program without locks can have none, and then runs on all shards.
  std::vector<ShardInput> shards;
  // The relation that the program uses. A shard with another version throws kStalePlan.
  RelationVersion relation;
  // Further relations that it only reads, and whose versions are checked in the same way.
  std::vector<RelationVersion> joined_relations;
  // It continues a read whose shards have accepted the versions, so the relations need only exist.
  bool accepts_any_version = false;
  // The program locks or writes rows.
  bool takes_locks = false;
  // As in Fragment. Such a locking request can run beside its round of the timestamp quorum.
  bool is_keyed = false;
  // This is the statement's only request, and the coordinator cannot fail while processing its
  // results. An autocommit statement on one shard then commits within the request.
  bool is_whole_statement = false;
  // Even with `is_whole_statement`, the shard must be able to undo the request after a recheck
  // error.
  bool needs_undo_mark = false;
  // The inputs are rows, which the statement can also send in order: see requires_lock_order.
  bool has_ordered_rows = false;
  // A worker starts the program only after the transaction's earlier requests with this flag.
  bool is_sequential = false;
  // The statement has other locking requests in flight, which it can also send one at a time: see
  // requires_lock_order.
  bool is_concurrent = false;
  // It locks rows for a later request to several shards, whose rank in a deadlock it has.
  bool is_preliminary_lock = false;
  // The program writes only relations that the transaction is creating. Its writes need no memory
  // and no row locks, and only a rollback of that creation undoes them.
  bool is_load = false;
  // With `takes_locks`: how `relation` is locked on each shard.
  LockPolicy relation_lock{LockMode::kRowExclusive};
  // As in RelationChange.
  bool is_tentative = false;
  // A read of a statement that takes locks, to which lock_timeout applies.
  bool precedes_locks = false;
  // A rollback undoes only the writes.
  bool keeps_locks = false;
  ShardOperation operation = ShardOperation::kNone;
  // If not 0, the request has no program, and waits for the transactions that are writing this
  // table.
  RelationId waits_for_writers_of = 0;
};

// The results of a ShardRequest, with a bounded number of batches in flight per worker loop.
// Destroying the stream early cancels the rest; a request with takes_locks must be read to its end
// unless the transaction is then aborted.
class ShardStream {
 public:
  virtual ~ShardStream() = default;
  // Moves the next non-empty batch to `batch`, or returns false at the end. The batches of one
  // worker loop keep their order. Throws SqlError.
  virtual Task<bool> read_batch(std::string& batch) = 0;
  // Returns the number of worker event loops that have further batches.
  [[nodiscard]] virtual size_t count_open_calls() const { return 0; }
};

class LockAttempts;

enum class SnapshotKind : uint8_t {
  // Its timestamp is known, and it has no commit that starts after the client's next response.
  kStable,
  // For a statement whose only effect is its result. The requests do not wait for the timestamp
  // quorum, and are repeated if their snapshot turns out to be too low.
  kHinted,
};

// A coordinator's access to the shards for one statement of one transaction.
class ShardDispatcher {
 public:
  virtual ~ShardDispatcher() = default;

  [[nodiscard]] virtual uint32_t get_shard_count() const = 0;
  // Returns ClusterMap::lost_id_block.
  [[nodiscard]] virtual uint64_t get_lost_id_block() const { return 0; }
  // Gives the statement a snapshot of all shards. It must precede the first request, unless the
  // whole statement opens at most one cursor on one shard: that cursor then takes the snapshot on
  // the worker.
  virtual Task<> acquire_snapshot(SnapshotKind kind) = 0;
  // Sends `request`. Several streams can be open at once, and requests with takes_locks can be
  // pipelined: a shard starts them in order, but they interleave when one of them waits.
  virtual std::unique_ptr<ShardStream> start_request(ShardRequest request) = 0;
  // True after a deadlock: the statement should lock rows in their input order or in key order, one
  // shard at a time.
  [[nodiscard]] virtual bool requires_lock_order() const { return false; }
  // Null unless the statement runs under READ COMMITTED, and has taken its own snapshot.
  [[nodiscard]] virtual LockAttempts* find_lock_attempts() { return nullptr; }
  // Whether the statement's writes to the table and its indexes can use ShardRequest::is_load.
  [[nodiscard]] virtual bool is_loading(RelationId /*table_id*/) const { return false; }
  // Lets other sessions run if this one has used its time slice. Throws if the statement has been
  // canceled.
  virtual Task<> yield_if_needed() = 0;
};

}  // namespace tessera
