#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <vector>

#include "rpc/rpc_node.h"
#include "storage/transaction_memory.h"
#include "transaction/participant/early_release/dependency_set.h"
#include "transaction/participant/spill/transaction_spill.h"
#include "transaction/participant/state/commit_state.h"
#include "transaction/participant/state/undo_log.h"
#include "transaction/read_set.h"

namespace tessera {

class RequestContext;

// A transaction's locking requests on one shard.
struct TransactionRequests {
  void add_speculative_lock(const Lock& lock) {
    speculative_locks.push_back(&lock);
    has_speculative_locks = true;
  }

  uint32_t accepted_count = 0;
  uint32_t running_count = 0;
  // The row locks that they have acquired or upgraded in a speculation window
  // (speculation/README.md). The pointers are only compared, and can outlive their locks.
  absl::InlinedVector<const Lock*, 8> speculative_locks;
  // It stays true when those locks are spilled.
  bool has_speculative_locks = false;
  // The error that has ended the transaction. Concurrent requests report it instead of 40001.
  std::unique_ptr<SqlError> failure;
  absl::InlinedVector<LockWaiter*, 1> waiters;
  // The `progress` queues of the transactions that they are waiting for.
  std::vector<WaitQueue*> awaited_queues;
  // Every request that has yet to send its last response, also those without locks.
  absl::InlinedVector<RequestContext*, 1> contexts;
};

// What a committing SERIALIZABLE transaction has read.
struct ProtectedReads {
  // Other validated transactions must not change `ranges`.
  bool is_validated = false;
  std::vector<RelationRanges> ranges;
};

// The attempts to ask the home shard for the outcome of a prepared transaction.
struct ResolutionState {
  bool is_running = false;
  // The last attempt got no response.
  bool is_home_unavailable = false;
  // The outcome has arrived, and waits for its time slice.
  bool is_outcome_queued = false;
};

// A transaction on one shard's primary. migration/transaction_codec.cpp must know all of its state.
struct ShardTransaction : std::enable_shared_from_this<ShardTransaction> {
  // Written bytes count several times: the worker logs and prepares them, and does the same as a
  // follower of other shards.
  static constexpr size_t kCopyCount = 5;
  static constexpr size_t kRowOverhead = 400;

  [[nodiscard]] bool has_row_locks() const { return !locks.rows.empty() || spill; }
  // True if its only request is running and has changed nothing, so that it could start again on
  // another primary.
  [[nodiscard]] bool can_restart() const {
    return requests.accepted_count == 1 && requests.running_count == 1 && !has_state_to_prepare();
  }
  // False if its only request has failed or was redirected, so no client knows of its locks.
  [[nodiscard]] bool has_disclosed_locks() const {
    return commit.get_chunk_count() > 0 || requests.accepted_count > (requests.failure ? 1U : 0U);
  }
  // False if its locks can be released before its outcome is known.
  [[nodiscard]] bool has_state_to_prepare() const {
    return has_row_locks() || writes.has_changes() || locks.has_explicit_lock ||
           !reads.ranges.empty();
  }
  [[nodiscard]] size_t get_memory_size() const {
    return locks.rows.size() * kRowOverhead + writes.get_byte_count() * kCopyCount;
  }
  // Throws SqlError 53200 if the worker lacks the memory.
  void charge_memory(TransactionMemory& memory) {
    memory_charge.set_size(memory, id, get_memory_size());
  }

  TransactionId id = 0;
  // The coordinator's connection; 0 once it has closed, and after a failover.
  ConnectionId connection_id = 0;
  TimePoint start_time;
  CommitState commit;
  LockSet locks;
  WriteSet writes;
  ProtectedReads reads;
  DependencySet dependencies;
  TransactionRequests requests;
  ResolutionState resolution;
  MemoryCharge memory_charge;
  // Null until a locking request follows a savepoint.
  std::unique_ptr<UndoLog> undo_log;
  // Null until rows have left `locks` for the disk.
  std::unique_ptr<TransactionSpill> spill;
  SpillGate spill_gate;
  // Not empty for a schema change that has started to commit: see ReplicaBarrier. Only the home
  // shard has more than the first one.
  std::vector<std::string> changed_objects;
  // Notified when the phase becomes kPreparing or kEnded and, with `undo_log`, when a locking
  // request ends.
  WaitQueue progress;
  // A request has waited for `progress`.
  bool is_awaited = false;
};

}  // namespace tessera
