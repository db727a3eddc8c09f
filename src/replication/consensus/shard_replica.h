#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "replication/consensus/lease.h"
#include "replication/consensus/replica_status.h"
#include "replication/consensus/shard_primary.h"
#include "replication/consensus/shard_takeover.h"
#include "replication/log/shard_append.h"
#include "replication/log/shard_log.h"
#include "replication/replica.h"
#include "replication/transfer/catch_up_tracker.h"

namespace tessera {

// One worker's replica of one shard: its log, its state machine and its behavior as a follower.
// While it is the appointed primary it owns a ShardTakeover, and then a ShardPrimary.
//
// Invariants:
// - Two logs with an entry of equal index and epoch are equal up to that entry, because a replica
//   votes once per epoch and accepts entries only after a matching predecessor.
// - The epoch never decreases, and requests of lower epochs are refused. After a restart no append
//   is accepted before a map with a confirmed placement. That bounds every epoch in which an
//   earlier process can have been part of a quorum, whatever the disk contains.
// - Every change of the epoch or the log is written as a LogRecord, and no response reveals it
//   before that record is durable.
class ShardReplica final : public Replica {
 public:
  // `inherited_lease_bound` covers what earlier processes granted or held up to `initial_epoch`.
  ShardReplica(ReplicaContext& context, ShardId shard_id, Epoch initial_epoch,
               const LeaseBound& inherited_lease_bound,
               const StateMachineFactory& create_state_machine);

  LogIndex append_entry(std::string payload) override;
  void defer_entry(std::string payload) override;
  bool has_lease(Timestamp timestamp) override;
  bool has_shared_lease(Timestamp timestamp) override;
  [[nodiscard]] Timestamp get_ceiling() const override;
  [[nodiscard]] bool has_recent_quorum() const override;
  [[nodiscard]] uint64_t get_peer_lost_id_block() const override;
  bool has_disk_space(DiskWriteKind kind) override;
  Duration get_write_delay() override;
  Duration reserve_write_slot() override;

  // ---- Durable state (shard_replica_storage.cpp) ----

  // Restores the state from the checkpoint and the later log records. Throws std::runtime_error if
  // they are corrupt, or end before the record `last_sequence`.
  Task<> recover_state(std::optional<std::string> encoded_checkpoint, std::string records,
                       uint64_t last_sequence);
  // Writes a checkpoint to the store unless nothing has changed since the last one.
  void write_checkpoint();
  // Writes the last record of this process, which tells the next one whether the log is current.
  void write_stop_record();
  // Replaces the data by a copy from `source`, unless a copy is running.
  void start_copy(PeerLink& source);
  // Deletes the data if `removal` is of this epoch and get_request_count is still `request_count`.
  void handle_removal(const proto::ReplicaRemoval& removal, uint64_t request_count);
  // Returns the saved state and its last entry, or nothing if the state does not include the
  // committed entry (`commit_index`, `commit_epoch`) yet.
  std::optional<std::pair<proto::LogBase, std::string>> save_state_for_copy(LogIndex commit_index,
                                                                            Epoch commit_epoch);

  // ---- Events ----

  void handle_map_change();
  void handle_tick(TimePoint now, bool is_removal_check_due);
  // Does nothing unless `epoch` is higher than the current one. Deposes a primary.
  void raise_epoch(Epoch epoch);
  std::optional<proto::AppendRejection> handle_append(const ShardAppend& append, NodeId sender_id,
                                                      LeaseSession& session);
  // Adds the size of the fetched entries to `entry_byte_count`.
  void handle_fence(const proto::ShardFence& fence, proto::ShardVote& vote,
                    size_t& entry_byte_count);
  // `vote` is null if the request failed.
  void handle_vote(PeerLink& link, const proto::ShardFence& fence, proto::ShardVote* vote);
  // Applies committed entries until `deadline`, and queues the replica again if more remain. The
  // size of an entry says nothing about the work that it causes.
  void apply_queued_entries(TimePoint deadline);

  // ---- For ShardTakeover and ShardPrimary ----

  [[nodiscard]] proto::ShardVote create_vote() const;
  // Adds the entries of `append`, whose sender has every committed entry. Returns false if the
  // preceding entry does not match, after starting a copy from `sender_id` if that is necessary.
  bool accept_entries(const ShardAppend& append, NodeId sender_id);
  // Moves `entries` to the log in the current epoch, and writes them as one record.
  void append_local_entries(std::span<LogEntry> entries);
  void raise_commit_index(LogIndex index);
  void set_replicated_index(LogIndex index);
  // Returns the number of entries written as the appointed primary that are not durable yet. A
  // record without entries counts as one.
  [[nodiscard]] uint64_t get_unsynced_entry_count() const { return unsynced_entry_count_; }

  // ---- State ----

  [[nodiscard]] ShardId get_shard_id() const { return shard_id_; }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] const ShardPlacement& get_placement() const;
  [[nodiscard]] bool is_copying() const { return data_status_.is_replacing(); }
  [[nodiscard]] bool is_appointed() const { return takeover_ != nullptr || primary_ != nullptr; }
  [[nodiscard]] bool is_serving() const { return primary_ != nullptr && primary_->is_serving(); }
  [[nodiscard]] bool is_lagging() const;
  [[nodiscard]] bool has_current_log() const { return is_current(log_status_); }
  // True if the replica has not caught up since its log was empty.
  [[nodiscard]] bool is_incomplete() const { return is_incomplete_ || log_.get_last_index() == 0; }
  [[nodiscard]] bool is_data_missing() const { return data_status_.is_missing(); }
  [[nodiscard]] bool is_backlogged() const;
  // Returns the size of the applied entries if other replicas are catching up from them, or 0.
  [[nodiscard]] size_t get_pinned_byte_count() const;
  // Counts the appends and fences that this replica has handled.
  [[nodiscard]] uint64_t get_request_count() const { return request_count_; }
  ShardLog& get_log() { return log_; }
  [[nodiscard]] LogIndex get_applied_index() const override { return log_.get_applied_index(); }
  [[nodiscard]] LogIndex get_replicated_index() const override { return replicated_index_; }
  [[nodiscard]] LogIndex get_synced_index(NodeId node_id) const override {
    return primary_ == nullptr ? 0 : primary_->get_synced_index(node_id);
  }
  void request_report() override { context_.request_report(); }
  [[nodiscard]] Epoch get_predecessor_epoch() const override;
  CatchUpTracker& get_catch_up_tracker() { return catch_up_tracker_; }
  ShardStateMachine& get_state_machine() { return *state_machine_; }
  ShardPrimary* get_primary() { return primary_.get(); }

 private:
  // Unlike has_current_log, it includes a log that the controller has verified after a restart.
  [[nodiscard]] bool is_proven_current() const;
  // Call it when is_proven_current changes, and before a checkpoint replaces log records.
  void update_restart_proof();
  // Writes a record with the entries from `first_index` on.
  void write_entries(LogIndex first_index);
  // Writes a record with the epoch, the vote and `is_incomplete_`.
  void write_state();
  // Returns the next record, with the fields of write_state.
  proto::LogRecord create_state_record();
  // Returns false if another takeover has this replica's vote in the current epoch.
  bool try_cast_vote(uint64_t takeover_id);
  void replay_record(proto::LogRecord record);
  // Call it after writing a record. `entry_count` is as in get_unsynced_entry_count.
  void await_record_sync(uint64_t entry_count);
  void advance_takeover();
  void enqueue_apply();
  void apply_entries(TimePoint deadline);
  void trim_log();
  // Moves entries that receivers need to a file, once they use half of their memory.
  void spill_log();
  // The same for the entries that an absent member lacks.
  void spill_log_for_members();
  LogSpill& open_spill();
  std::string encode_checkpoint();
  void store_checkpoint(std::string_view encoded);
  Task<> restore_checkpoint(proto::ReplicaCheckpoint checkpoint);
  // Writes a record with the replica's present state, whose rows `replacement` restores.
  Task<> write_replacement(proto::ReplicaReplacement replacement);
  Task<> replay_replacement(const proto::ReplicaReplacement& replacement);
  Task<> mark_data_missing();
  Task<> copy_shard(PeerLink& source);
  Task<> delete_data(LogIndex removal_index);
  // True if this replica must drop the applied entries that other replicas lack.
  bool is_over_retention_limit();

  ReplicaContext& context_;
  const ShardId shard_id_;
  ShardLog log_;
  Epoch epoch_ = 0;
  // This process must not become the primary of this or a lower epoch (again).
  Epoch used_epoch_ = 0;
  // 0 until this replica has voted in `epoch_`.
  uint64_t voted_takeover_id_ = 0;
  LogIndex commit_index_ = 0;
  LogIndex replicated_index_ = 0;
  // Since when `replicated_index_` has been unchanged and below the applied index, on a primary.
  std::optional<TimePoint> stall_start_time_;
  // A member lacks an entry that neither the log nor its LogSpill has.
  bool needs_member_copy_ = false;
  uint64_t record_sequence_ = 0;
  uint64_t unsynced_entry_count_ = 0;
  uint64_t request_count_ = 0;
  // An append that ends below this index predates the deletion of this replica's data.
  LogIndex removal_index_ = 0;
  CatchUpTracker catch_up_tracker_{log_};

  LogStatus log_status_ = LogStatus::kUnverified;
  DataStatus data_status_;
  bool is_incomplete_ = true;
  bool needs_checkpoint_ = false;
  bool is_apply_queued_ = false;

  LeaseHistory lease_history_;
  std::unique_ptr<ShardTakeover> takeover_;
  std::unique_ptr<ShardPrimary> primary_;
  std::unique_ptr<ShardStateMachine> state_machine_;
};

// Returns the checkpoint of `shard_id` in `store`, if it has one.
Task<std::optional<std::string>> read_checkpoint(MvccStore& store, ShardId shard_id);

}  // namespace tessera
