#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "metadata/cluster_client.h"
#include "replication/hybrid_clock.h"
#include "runtime/wait_queue.h"
#include "storage/mvcc_store.h"

namespace tessera {

// The writes that a lack of disk space stops. See MvccStore::is_disk_full for the first, and
// MvccStore::is_spill_space_exhausted for the second.
enum class DiskWriteKind : uint8_t { kValue, kSpilledDeletion };

// The largest payload of one log entry.
inline constexpr size_t kMaxEntryPayloadSize = size_t{128} << 20;

// What a shard's state machine may do with its replica. Calls never reenter the state machine.
class Replica {
 public:
  virtual ~Replica() = default;

  // Appends an entry and returns its index. Only between start_primary and stop_primary. The entry
  // is committed if apply_entry delivers it before stop_primary; otherwise its outcome is unknown.
  virtual LogIndex append_entry(std::string payload) = 0;
  // The same for an entry that nothing waits for. It keeps its position in the order of entries,
  // but is appended only with the shard's next one, or within kReplicationTickInterval.
  virtual void defer_entry(std::string payload) = 0;
  // True if no other primary can have committed an entry by now, and every later primary's clock
  // will start above `timestamp`. Check it after reading and before responding. Cheap. If it
  // is false, a renewal is requested.
  virtual bool has_lease(Timestamp timestamp) = 0;
  // True only if has_lease is true for every replica of this event loop that is between
  // start_primary and stop_primary. It usually takes constant time, and requests no renewal.
  virtual bool has_shared_lease(Timestamp /*timestamp*/) { return false; }
  // Returns a timestamp above which every primary starts that replaces this one without its
  // consent, or 0 unless it is serving. Unlike a lease, this needs no clock.
  [[nodiscard]] virtual Timestamp get_ceiling() const = 0;
  // True if a quorum has answered requests that were sent at most kMajorityLossTimeout ago. Unlike
  // the condition for stop_primary, this discounts no stall.
  [[nodiscard]] virtual bool has_recent_quorum() const = 0;
  // The highest ClusterMap::lost_id_block in the answers to this event loop.
  [[nodiscard]] virtual uint64_t get_peer_lost_id_block() const = 0;
  // False if this primary has no disk space for writes of `kind`, or no majority that has. Entries
  // are still accepted then, but such writes should not be appended.
  virtual bool has_disk_space(DiskWriteKind kind) = 0;
  // Returns how long a new transaction must wait so that a move's target catches up; normally 0.
  virtual Duration get_write_delay() = 0;
  // The same for a transaction that will wait. Those resume one at a time, so commits never pause.
  virtual Duration reserve_write_slot() = 0;
  // The last entry that the state machine has applied, or that its restored state includes.
  [[nodiscard]] virtual LogIndex get_applied_index() const = 0;
  // On a primary, the last entry that all replicas have synced, dead ones and learners included.
  [[nodiscard]] virtual LogIndex get_replicated_index() const = 0;
  // On a primary, the last entry that worker `node_id` is known to have synced.
  [[nodiscard]] virtual LogIndex get_synced_index(NodeId node_id) const = 0;
  // Sends the worker's next heartbeat now.
  virtual void request_report() = 0;
  // On a primary, the epoch of the log's last entry before its own, and otherwise 0. No primary has
  // served in an epoch between the two.
  [[nodiscard]] virtual Epoch get_predecessor_epoch() const { return 0; }
};

// The replicated state of one shard. Its durable form is the result of save_state plus its writes
// to the MvccStore. After a restart or a copy, the store can already contain the writes of entries
// after the restored state, which are then applied again.
class ShardStateMachine {
 public:
  virtual ~ShardStateMachine() = default;

  // Delivers the committed entries that came from append_entry, in log order. `epoch` is the epoch
  // in which the entry was appended. Indexes can have gaps.
  virtual void apply_entry(LogIndex index, Epoch epoch, std::string_view payload) = 0;
  // Takes the position of an entry. The log before it can lack committed entries of transactions
  // with ids up to `lost_id_block`, because an operator has abandoned the replicas that had them.
  virtual void record_data_loss(uint64_t /*lost_id_block*/) {}
  // Returns the state after the last applied entry.
  virtual std::string save_state() = 0;
  // Returns the bytes of that state that are expected to go away soon. Saving them would block the
  // event loop, so a checkpoint waits for a bounded time while they are many.
  [[nodiscard]] virtual size_t get_transient_state_size() const { return 0; }
  // Replaces the state. An empty `state` is the initial state. Never called on a primary.
  virtual void restore_state(std::string_view state) = 0;

  // This replica now serves `epoch`: an entry of that epoch has committed, all entries are applied,
  // earlier leases have expired and the clock is above every timestamp that they covered.
  virtual void start_primary(Epoch epoch) = 0;
  // This replica was deposed, or has had no majority for a bounded time (about 2 s). In the second
  // case start_primary follows, possibly with the same epoch, once it has a majority again and
  // has applied its whole log.
  virtual void stop_primary() = 0;

  // A planned transfer uses the next six, only between start_primary and stop_primary. The
  // defaults suit a state machine without transactions.
  // Returns the start time of the oldest transaction that a drain would have to wait for.
  virtual std::optional<TimePoint> find_oldest_transaction_start(bool /*allows_migration*/) {
    return std::nullopt;
  }
  // While draining, the shard admits only transactions that have started before the drain.
  virtual void set_draining(bool /*is_draining*/) {}
  // The current drain stops admitting those too.
  virtual void refuse_older_transactions() {}
  // Logs the open transactions for the next primary, if possible. The end of the drain reverts
  // that.
  virtual void try_migrate_transactions() {}
  // True if stop_primary would fail no transaction.
  virtual bool is_drained() { return true; }
  // With `keeps_session_locks`, the holders of those stay for try_migrate_transactions.
  virtual void abort_unprepared_transactions(bool /*keeps_session_locks*/) {}
  // Precedes the deletion of the shard's rows. Afterwards nothing reads them from the store.
  virtual Task<> detach_readers() { co_return; }
};

using StateMachineFactory = std::function<std::unique_ptr<ShardStateMachine>(ShardId, Replica&)>;

// What replication uses on one event loop. All of it outlives the ReplicationService.
struct ReplicationLoopContext {
  RpcNode& rpc_node;
  ClusterView& cluster_view;
  MvccStore& store;
  HybridClock& clock;
  // Called when this loop gets a replica of a shard. The replica owns the result.
  StateMachineFactory create_state_machine;
  // Called when a ShardProgress has a change that the controller waits for.
  std::function<void()> request_report = [] {};
};

// Called on the log's thread after each sync, with the fields of a proto::LogPosition.
using SyncedFrameListener = std::function<void(uint64_t first_segment_id, uint64_t frame_count)>;

class RestartProof;

struct ReplicationOptions {
  // If null, the replicas must catch up after a crash. It outlives the service.
  RestartProof* restart_proof = nullptr;
  SyncedFrameListener synced_frame_listener = [](uint64_t, uint64_t) {};
  size_t segment_size = size_t{64} << 20;
  // A checkpoint starts after this many bytes have been logged since the previous one.
  size_t checkpoint_interval_bytes = size_t{512} << 20;
  // Applied entries stay in memory for lagging replicas, up to this many bytes per worker. Further
  // ones go to a temporary file, until a shard copy would be smaller.
  size_t retained_entry_bytes = size_t{512} << 20;
  // In addition, the worker keeps about this many bytes for the receivers of copies. A move slows
  // the shard's writers to stay within it, and any excess goes to a temporary file.
  size_t catch_up_entry_bytes = size_t{1} << 30;
  // While its store is overloaded, a loop with this many unapplied bytes asks for no more entries.
  size_t unapplied_entry_bytes = size_t{64} << 20;
  // Limits the sum of the shard copies that this worker sends and receives.
  uint64_t copy_bytes_per_second = uint64_t{500} << 20;
};

// The replicas of one worker and the log that they share. It recovers them from the disk, then
// follows each loop's ClusterView.
class ReplicationService {
 public:
  virtual ~ReplicationService() = default;
  // Adds the replicas of loop `loop_index` to `report`. Call it on that loop.
  virtual void fill_report(size_t loop_index, LoopReport& report) = 0;
  // Returns how long the records of that loop have waited without any finished sync.
  [[nodiscard]] virtual Duration get_log_stall_duration(size_t loop_index) const = 0;
  // Records which replicas are current, and acknowledges nothing afterwards. Returns the id of the
  // closed log, or 0 if recovery is running or the disk takes over 500 ms. Run it on loop 0.
  virtual Task<uint64_t> close_log() = 0;
};

// `loop_contexts` has one element per event loop. Throws std::runtime_error if the log cannot be
// opened.
std::unique_ptr<ReplicationService> create_replication_service(
    Runtime& runtime, std::vector<ReplicationLoopContext> loop_contexts,
    const ReplicationOptions& options);

}  // namespace tessera
