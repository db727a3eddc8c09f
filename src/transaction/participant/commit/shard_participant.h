#pragma once

#include <absl/container/flat_hash_set.h>

#include <list>
#include <memory>

#include "replication/replica.h"
#include "transaction/lock_revocation.h"
#include "transaction/messages.pb.h"
#include "transaction/participant/bulk/change_tracker.h"
#include "transaction/participant/bulk/relation_loader.h"
#include "transaction/participant/commit/shard_state.h"
#include "transaction/participant/locks/lock_table.h"
#include "transaction/participant/migration/transaction_migration.h"
#include "transaction/participant/shard_load.h"
#include "transaction/participant/spill/spill_merger.h"

namespace tessera {

// How often a writer checks whether the store is still overloaded.
inline constexpr Duration kOverloadPollInterval = 5ms;

// Returns the 40001 error for a shard that cannot serve a transaction now.
SqlError make_unavailable_error(ShardId shard_id);

// Returns the 08007 error for a logged decision or vote whose fate this primary cannot tell.
SqlError make_lost_entry_error(ShardId shard_id);

// Returns the error that makes the coordinator send a request again after a cutover.
SqlError make_draining_error(ShardId shard_id);

// One term of a replica as its shard's primary: the participant's side of two-phase commit.
// Coroutines keep it alive through a shared_ptr, and check is_stopped after every suspension,
// because the replica and its state can be gone by then.
//
// Invariants:
// 1. A transaction commits on its home shard only while that primary has it in memory and no commit
// barrier
//    for it has been appended. So a commit barrier without an earlier COMMIT entry is a final
//    abort. The same holds for each shard's vote in a parallel commit, which that shard cannot take
//    back.
// 2. A prepare or commit timestamp comes from the clock when the writes become undecided, and a
//    reader advances the clock first. So once a reader has waited for the undecided writes at or
//    below its snapshot, no version at or below that snapshot can still appear.
// 3. A transaction is logged after the entries that end the earlier holders of its locks, or with a
//    vote that names them as predecessors. Such a vote counts only once they have committed. So the
//    writes of a row are applied in lock order, with increasing timestamps.
// 4. A transaction with logged increments ends only once its outcome has been applied, so every
//    prepared increment of the IncrementMerger belongs to an undecided transaction. After the wait
//    of invariant 2, the merger has therefore written all versions at or below the snapshot.
class ShardParticipant : public std::enable_shared_from_this<ShardParticipant> {
 public:
  // Takes the locks of the prepared transactions of `state`.
  ShardParticipant(ShardEnvironment& environment, ShardState& state, Replica& replica, Epoch epoch);

  // Ends every transaction. Logged ones continue on the next primary.
  void stop_primary();
  void report_applied(LogIndex index);

  // These five implement the methods of ShardStateMachine for a planned transfer.
  [[nodiscard]] std::optional<TimePoint> find_oldest_transaction_start(bool allows_migration) const;
  void set_draining(bool is_draining);
  void refuse_older_transactions() { drain_start_time_.reset(); }
  [[nodiscard]] bool is_drained() const;
  void abort_unprepared_transactions(bool keeps_session_locks);
  // Whether `transaction` has been prepared for so long that a drain does not wait for it.
  [[nodiscard]] bool is_in_doubt(const ShardTransaction& transaction) const;
  TransactionMigration& get_migration() { return migration_; }
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  [[nodiscard]] bool admits_during_drain(TransactionId id, Duration transaction_age) const;
  // The drain has sent back the waiting request of `id`, and does not admit it again.
  void record_redirection(TransactionId id) { redirected_ids_.insert(id); }
  // Notified when a drain starts.
  WaitQueue& get_drain_queue() { return drain_started_; }
  bool has_disk_space(DiskWriteKind kind) { return replica_.has_disk_space(kind); }
  [[nodiscard]] const Replica& get_replica() const { return replica_; }
  Replica& get_replica() { return replica_; }
  Duration get_write_delay() { return replica_.get_write_delay(); }
  Duration reserve_write_slot() { return replica_.reserve_write_slot(); }

  // A read at a stable snapshot continues after the primary has stopped. If the replica's rows are
  // then deleted, it continues on `rows`, a snapshot of them.
  void detach_from_replica(std::shared_ptr<ShardSnapshot> rows);
  // Like MvccStore::scan_rows, for single keys too. It ignores the writes in spills.
  Task<std::optional<std::string>> read_stored_rows(RelationId relation_id, const KeyRange& range,
                                                    Timestamp snapshot, size_t max_row_count,
                                                    RowBuffer& rows);
  // Like MvccStore::scan_pending_versions.
  Task<PendingVersions> read_pending_versions(RelationId relation_id, const KeyRange& range,
                                              SpillId id, Timestamp max_timestamp,
                                              size_t max_key_count);
  [[nodiscard]] const SpillSet& get_spills() const {
    return detached_spills_ ? *detached_spills_ : state_.get_spills();
  }
  [[nodiscard]] ShardState::Relation get_relation(RelationId relation_id) const;
  // The reads from the store that are in progress.
  uint32_t store_read_count = 0;
  // The rows that requests are looking up in spills. They stay in the lock table meanwhile.
  std::list<RowIdView> pinned_rows;
  ShardLoad load;

  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] ShardId get_shard_id() const { return shard_id_; }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] const ShardState& get_state() const { return state_; }
  ShardEnvironment& get_environment() { return environment_; }
  LockTable& get_locks() { return locks_; }
  SpillMerger& get_spill_merger() { return spill_merger_; }
  // Returns null if the spill's transaction has ended.
  [[nodiscard]] ShardTransactionPointer find_spill_owner(SpillId id) const;
  // Like LockTable::find_undecided_in_ranges, with the transactions whose spills can have a write
  // in `ranges`.
  [[nodiscard]] std::vector<ShardTransactionPointer> find_undecided_writers(
      RelationId relation_id, std::span<const KeyRange> ranges, Timestamp timestamp,
      bool includes_increments) const;
  // No version that the shard had when this primary started is newer.
  [[nodiscard]] Timestamp get_max_inherited_timestamp() const { return max_inherited_timestamp_; }
  RelationLoaderSet& get_loaders() { return loaders_; }
  // By the transaction that owns each.
  std::map<TransactionId, ChangeTracker>& get_change_trackers() { return change_trackers_; }

  // True if nothing that has been read so far, at `timestamp` or below, can be outdated.
  bool has_lease(Timestamp timestamp) { return !is_stopped_ && replica_.has_lease(timestamp); }
  // True only if has_lease is true for every primary of this loop. Requires that it has not
  // stopped.
  bool has_shared_lease(Timestamp timestamp) { return replica_.has_shared_lease(timestamp); }
  // Waits for has_lease. Throws 40001 if the primary stops first.
  Task<> wait_for_lease(Timestamp timestamp);
  // See Replica.
  [[nodiscard]] Timestamp get_ceiling() const { return is_stopped_ ? 0 : replica_.get_ceiling(); }
  // For a response that no coordinator checks against a round. Returns once no successor can have
  // answered before the call, and no predecessor can answer after it. Throws 40001 otherwise.
  Task<> confirm_primary();
  // Precedes the release of locks without a commit. Whoever has them next commits above everything
  // that their holder's client can have seen.
  void record_release() { release_round_ = environment_.quorum.request_round(); }

  [[nodiscard]] Duration get_age() const { return environment_.loop.get_time() - start_time_; }
  // Returns what must be stable before a client learns of this primary, and of its commits up to
  // `limit`.
  [[nodiscard]] Timestamp get_revealed_timestamp(Timestamp limit) const;
  // Returns an upper bound of the timestamps that the shard has applied.
  [[nodiscard]] Timestamp get_max_timestamp() const {
    return is_stopped_ ? kMaxTimestamp : state_.get_max_timestamp();
  }

  // Requires that the primary has not stopped.
  LogIndex append_entry(const proto::ShardEntry& entry) {
    environment_.loop.record_indirect_work();
    return replica_.append_entry(entry.SerializeAsString());
  }
  // For an entry with the rows of a load or a spill.
  LogIndex append_bulk_entry(const proto::ShardEntry& entry);
  // Returns false if the primary stopped first.
  Task<bool> wait_until_applied(LogIndex index);

  // Makes the transaction's writes and locks durable and returns its prepare timestamp, or ends it
  // and returns 0 if it has none. Throws 40001 if it cannot be prepared.
  Task<Timestamp> prepare_transaction(TransactionId id);
  // Like prepare_transaction, for any shard of a parallel commit: it logs `vote` even without
  // writes. Throws 08007 if the primary stopped after appending it.
  Task<Timestamp> vote_for_transaction(TransactionId id, proto::CommitVote vote,
                                       absl::Span<const TransactionId> predecessor_ids,
                                       absl::Span<const LockToken> lock_tokens = {});
  // Decides to commit on the home shard. Throws 40001 if the transaction certainly did not commit,
  // and 08007 if the primary stopped after appending the decision.
  // Returns 0 if it had nothing to log.
  Task<Timestamp> commit_transaction(TransactionId id, bool must_log,
                                     absl::Span<const LockToken> lock_tokens = {});
  // Throws `sqlstate` if DDL has revoked one of the locks, even if it has yet to commit.
  void check_lock_tokens(absl::Span<const LockToken> tokens,
                         SqlState sqlstate = SqlState::kSerializationFailure) const;
  // Applies the outcome that the home shard or the coordinator gave.
  void finish_transaction(ShardTransaction& transaction, TransactionOutcome outcome);
  // Has no effect once this primary has started to log or apply an outcome.
  void abort_transaction(ShardTransaction& transaction);
  // Aborts the transaction unless it is prepared, in which case only the home shard can decide.
  void disconnect_transaction(ShardTransaction& transaction);
  // On the home shard, or a participant of a parallel commit: returns VOTED or the outcome, after
  // making a commit impossible if the transaction has no connected coordinator or `force_abort` is
  // set. IN_PROGRESS requires a ceiling of at least `bound`.
  Task<proto::TransactionStatus> resolve_transaction(TransactionId id, bool force_abort,
                                                     Timestamp bound);
  // Returns a timestamp below which no transaction is or will be prepared on this shard.
  Task<Timestamp> find_prepare_watermark();
  // Deletes the decisions that are older than `retention` and below `cluster_prepare_watermark`,
  // which must not exceed any shard's prepare watermark.
  Task<> expire_decisions(Duration retention, Timestamp cluster_prepare_watermark);
  // Logs DecisionLog::expire_ids for each of `last_ids`.
  void expire_barriers(std::span<const TransactionId> last_ids);
  // Returns once the range is durable. Refuses a new block unless it is above every block in this
  // shard's log. Throws 40001 if the primary stops first.
  Task<proto::IdRangeResponse> record_id_range(proto::IdRangeRequest request);

 private:
  static constexpr Duration kLeasePollInterval = 1ms;

  void restore_prepared(TransactionId id, const ShardState::PreparedTransaction& prepared);
  // Call it before each transition that can end the phase kActive, other than to kEnded.
  void count_undecided(const ShardTransaction& transaction);
  // Throws 40001 unless the transaction is open here and has no running request.
  ShardTransactionPointer get_idle_transaction(TransactionId id);
  // Returns whether the clock has passed the bound of the last record_release.
  bool try_observe_release_bound();
  // Waits until it has passed the bound of each earlier one. Throws 40001 after a timeout.
  Task<> wait_for_release_bound(ShardTransaction& transaction);
  // Like get_idle_transaction, once the transaction can be logged.
  Task<ShardTransactionPointer> wait_until_loggable(TransactionId id);
  bool fits_in_one_entry(const ShardTransaction& transaction);
  // Its writes must follow those of the predecessor, whose outcome recovery has yet to find.
  [[nodiscard]] bool has_restored_predecessor(const ShardTransaction& transaction) const;
  LogIndex append_entry(proto::ShardEntry::Kind kind, TransactionId id, Timestamp timestamp,
                        std::string write_set = {}, bool has_increments = false,
                        const proto::CommitVote* vote = nullptr);
  // Returns whether a lookup may reveal the applied outcome of `id`: see ReplicaBarrier.
  Task<bool> can_reveal_outcome(TransactionId id);
  // Throws 40001 if it aborts the transaction.
  void check_commit_barrier(ShardTransaction& transaction);
  // Returns the timestamp of the last entry, which carries `vote`.
  Task<Timestamp> log_prepare(ShardTransaction& transaction,
                              const proto::CommitVote* vote = nullptr);
  // Logs the second phase of a prepared transaction that has committed, and ends it.
  void apply_commit(ShardTransaction& transaction, TransactionOutcome outcome);
  // Ends the transaction once the entries of `outcome` have been applied.
  void start_applying(ShardTransaction& transaction, TransactionOutcome outcome);
  // For a transaction with increments or a spill.
  Task<> apply_outcome(ShardTransactionPointer transaction, TransactionOutcome outcome);
  // Call it just before appending the first entry that applies the transaction's writes.
  void record_commit(const ShardTransaction& transaction, Timestamp commit_timestamp);
  Task<> apply_chunks(ShardTransactionPointer transaction, Timestamp commit_timestamp);
  // `outcome` is empty if the transaction had nothing to log, or if the primary has stopped.
  void end_transaction(ShardTransaction& transaction, std::optional<TransactionOutcome> outcome);
  Task<> release_remaining_locks(ShardTransactionPointer transaction);

  ShardEnvironment& environment_;
  ShardState& state_;
  Replica& replica_;
  ShardId shard_id_;
  Epoch epoch_;
  const TimePoint start_time_ = environment_.loop.get_time();
  // Of the last round of expiry, or the start.
  TimePoint expiry_round_time_ = start_time_;
  // Above the ceilings of all earlier primaries.
  const Timestamp start_timestamp_ = environment_.clock.generate_timestamp();
  // The last commit of increments, which other increments see before it is applied.
  Timestamp max_increment_timestamp_ = 0;
  // The round that is fresh for the last release, or 0 once the clock has passed its bound.
  RoundNumber release_round_ = 0;
  bool is_stopped_ = false;
  bool is_draining_ = false;
  // Empty once the drain admits no transaction.
  std::optional<TimePoint> drain_start_time_;
  absl::flat_hash_set<TransactionId> redirected_ids_;
  WaitQueue drain_started_;
  std::shared_ptr<ShardSnapshot> detached_rows_;
  ShardState::Relations detached_relations_;
  std::optional<SpillSet> detached_spills_;
  uint64_t last_appended_id_block_ = 0;
  LogIndex applied_index_ = 0;
  WaitQueue applied_;
  LockTable locks_;
  Timestamp max_inherited_timestamp_ = state_.get_max_timestamp();
  RelationLoaderSet loaders_{environment_, state_, replica_};
  std::map<TransactionId, ChangeTracker> change_trackers_;
  SpillMerger spill_merger_{*this};
  TransactionMigration migration_{*this};
  // Ids whose commit barrier has been appended and not yet applied.
  absl::flat_hash_set<TransactionId> pending_barrier_ids_;
};

}  // namespace tessera
