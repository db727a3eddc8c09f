#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>

#include "sql/plan/shard_access.h"
#include "transaction/participant/commit/shard_participant.h"
#include "transaction/participant/locks/deadlock_detector.h"
#include "transaction/time_slice.h"

namespace tessera {

// One ExecuteRequest's access to its shards: snapshots, locks and buffered writes.
class Execution final : public ShardAccess {
 public:
  struct Target {
    std::shared_ptr<ShardParticipant> primary;
    // Null if the transaction has taken no lock on this shard.
    ShardTransactionPointer transaction;
    // Only without `transaction`: the lease has covered the snapshot, and the store has every
    // version at or below it that this request reads. The primary is no longer needed.
    bool is_settled = false;
  };
  using Targets = absl::InlinedVector<Target, 1>;

  // `targets` is parallel to the request's shards, which are sorted.
  Execution(ShardEnvironment& environment, DeadlockDetector& deadlock_detector,
            const proto::ExecuteRequest& request, Targets targets);

  // Locks the request's relation on each shard, or only waits for undecided DDL if the request
  // takes no locks. Throws kStalePlan if the relation has another version.
  Task<> open_relation();
  // Records the state of the targets for a rollback to the request's savepoint.
  void mark_savepoint();
  // Undoes the writes and locks since the request's savepoint, once earlier requests have ended.
  Task<> roll_back_to_savepoint();
  // Returns when no shard can have had another primary while this request read from it.
  Task<> confirm_leases();
  // Call it before sending a batch. Waits for the predecessors whose values the batch depends on,
  // and adds the others to `response`.
  Task<> prepare_answer(proto::ExecuteResponse& response);
  [[nodiscard]] bool has_provisional_reads() const { return has_provisional_reads_; }
  // These implement the ShardOperations.
  Task<> validate_reads();
  Task<> check_reads();
  Task<bool> acquire_advisory_lock();
  void inherit_advisory_locks();
  Task<> watch_transaction();
  // Moves the ranges that have been read since the last call to `response`.
  void report_reads(proto::ExecuteResponse& response);
  void cancel_execution();
  // Call it before sending a batch, after which the request cannot start again. A read then
  // continues even if its shard moves.
  Task<> forbid_restart();
  // Waits for a notification of `queue`, or for cancel_execution.
  Task<> wait_on_queue(WaitQueue& queue, TimePoint deadline = TimePoint::max());
  [[nodiscard]] bool is_canceled() const { return is_canceled_; }
  [[nodiscard]] const Targets& get_targets() const { return targets_; }
  // Returns 0 until a snapshot has been given or taken.
  [[nodiscard]] Timestamp get_snapshot() const { return snapshot_; }

  [[nodiscard]] std::span<const ShardId> get_shards() const override { return shard_ids_; }
  std::unique_ptr<RowCursor> open_cursor(ShardId shard_id, RelationId relation_id,
                                         std::vector<KeyRange> ranges) override;
  Task<LockedRow> lock_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                           LockPolicy policy) override;
  Task<> upgrade_row_lock(ShardId shard_id, RelationId relation_id, std::string_view key) override;
  void write_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                 std::optional<std::string> value) override;
  Task<bool> insert_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                        std::string value) override;
  Task<std::optional<ConflictingRow>> find_conflicting_row(ShardId shard_id, RelationId relation_id,
                                                           std::string_view key,
                                                           bool locks_existing_row) override;
  Task<bool> move_row(ShardId shard_id, RelationId relation_id, std::string_view old_key,
                      std::string_view new_key, std::string value) override;
  void delete_relocated_row(ShardId shard_id, RelationId relation_id,
                            std::string_view key) override;
  void ignore_pending_increments() override;
  void accept_provisional_versions(const ProvisionalUpdate& update) override;
  Task<> confirm_provisional_versions() override;
  Task<bool> increment_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                           const Row& missing_values, IncrementCallback decide_increment) override;
  void limit_commit_waits() override { limits_commit_waits_ = true; }
  bool has_reused_keys(ShardId shard_id) override;
  std::string generate_row_key(ShardId shard_id) override;
  bool is_relation_missing(ShardId shard_id, RelationId relation_id) override;
  Task<> fix_snapshot(ShardId shard_id, RelationId relation_id) override;
  Task<std::string> find_tail_start(ShardId shard_id, RelationId relation_id, const KeyRange& range,
                                    size_t key_count) override;
  Task<> overwrite_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                       std::optional<std::string> value) override;
  Task<std::optional<std::string>> lock_newest_row(ShardId shard_id, RelationId relation_id,
                                                   std::string_view key) override;
  void release_unused_lock(ShardId shard_id, RelationId relation_id, std::string_view key) override;
  Task<> yield_if_needed() override;
  [[nodiscard]] TimePoint get_time() const override { return environment_.loop.get_time(); }
  [[nodiscard]] const EventLoop* get_event_loop() const override { return &environment_.loop; }

 private:
  friend class SnapshotCursor;

  Target& get_target(ShardId shard_id);
  // Throws if the request cannot continue. Required after every suspension.
  void check_target(const Target& target) const;
  // Throws kShardDraining if the shard is draining and this request can start again elsewhere.
  void check_draining(const Target& target) const;
  Task<> confirm_lease(const Target& target);
  // Slows a new transaction if the target of a move cannot keep up with the shard.
  Task<> delay_writer(const Target& target);
  // Settles all targets of a read before it starts, because it can reach one after that has moved.
  Task<> settle_targets();
  static ShardState::Relation get_visible_relation(const Target& target, RelationId relation_id);
  // Returns the error for a relation that the request cannot use. Once it has started, only a
  // relation that has been dropped or is newer than the snapshot is one.
  [[nodiscard]] std::optional<SqlError> find_version_error(const Target& target,
                                                           bool has_started) const;
  void check_relation_version(const Target& target, bool has_started) const;
  Task<> wait_for_online_changes(const Target& target);
  // Implements ShardRequest::waits_for_writers_of.
  Task<> wait_for_writers(const Target& target);
  // Waits for one notification of `other.ended`. Throws as soon as the request's transaction ends.
  Task<> wait_for_transaction(const Target& target, ShardTransaction& other,
                              TimePoint deadline = TimePoint::max());
  Task<> wait_until_ended(const Target& target, std::vector<ShardTransactionPointer> transactions);
  // Fixes the snapshot if necessary, and waits until `ranges` cannot change at or below it.
  Task<> stabilize_ranges(Target& target, RelationId relation_id, std::span<const KeyRange> ranges);
  Task<> lock_relation(const Target& target);
  // `on_grant` is called if the transaction did not hold `lock` before. Returns false if the lock
  // was skipped.
  Task<bool> acquire_lock(const Target& target, Lock& lock, LockPolicy policy,
                          absl::FunctionRef<void()> on_grant, bool ignores_queue = false);
  // `waiter` is in a queue. Returns when it has been granted.
  Task<> wait_for_lock(const Target& target, LockWaiter& waiter);
  Task<RowEntry*> acquire_row_lock(const Target& target, RelationId relation_id,
                                   std::string_view key, LockPolicy policy,
                                   bool accepts_provisional_version = false);
  // Waits until the request's predecessors are undecided or have ended on the shard.
  Task<> wait_for_preparations(const Target& target);
  // For ranges with undecided writes: takes the snapshot without waiting for them and returns true,
  // if they cannot change which row the statement locks.
  Task<bool> take_snapshot_before_updates(const Target& target, RelationId relation_id,
                                          std::span<const KeyRange> ranges);
  // The transaction holds a lock of `row` that conflicts with writers.
  Task<> wait_for_provisional_versions(const Target& target, const RowEntry& row);
  // Like read_newest_version for a row with a provisional version, whose writer becomes a
  // predecessor.
  Task<RowVersion> read_provisional_version(const Target& target, RelationId relation_id,
                                            std::string_view key, const RowEntry& row);
  Task<RowVersion> read_newest_version(const Target& target, RelationId relation_id,
                                       std::string_view key);
  // For a locked row that has changed since the snapshot: locks each key that the row has had
  // since. Returns kUpdated with the last key if it differs from `key`, and without a value.
  Task<LockedRow> follow_key_changes(const Target& target, RelationId relation_id,
                                     std::string_view key, const RowEntry* row, LockPolicy policy);
  Task<> undo_changes(const Target& target, const ShardTransaction::UndoLog::Mark& mark);
  // Sets RowEntry::prior_deletion for a locked key whose newest version is a deletion.
  Task<> classify_deletion(const Target& target, RelationId relation_id, std::string_view key,
                           Timestamp deletion_timestamp, RowEntry& row);
  void buffer_write(const Target& target, RowEntry& row, RowIdView row_id,
                    std::optional<std::string> value);
  // Under SERIALIZABLE: the result depends on `range`, which no lock protects.
  void record_read(const Target& target, RelationId relation_id, const KeyRange& range);
  // Takes back the read of a row: its escrow lock protects the columns that an increment uses.
  void record_increment(const Target& target, RelationId relation_id, std::string_view key);
  Task<> protect_reads(const Target& target, std::vector<RelationRanges> reads);
  Task<> compare_reads(const Target& target, std::span<const RelationRanges> reads);
  Task<bool> is_range_unchanged(const Target& target, RelationId relation_id, KeyRange range);
  void count_written_bytes(const Target& target, size_t byte_count);
  // The transaction holds the escrow lock of `row`.
  IncrementAction try_increment(const Target& target, RowTable::iterator row,
                                IncrementCallback decide_increment);

  ShardEnvironment& environment_;
  DeadlockDetector& deadlock_detector_;
  const proto::ExecuteRequest& request_;
  Targets targets_;
  absl::InlinedVector<ShardId, 1> shard_ids_;
  Timestamp snapshot_;
  TimeSlice time_slice_;
  bool is_canceled_ = false;
  bool ignores_pending_increments_ = false;
  // Null unless the program accepts provisional versions.
  const ProvisionalUpdate* provisional_update_ = nullptr;
  bool scans_outdated_versions_ = false;
  bool has_provisional_reads_ = false;
  bool reveals_provisional_values_ = false;
  bool can_restart_ = true;
  bool limits_commit_waits_ = false;
  uint64_t lock_wait_count_ = 0;
  WaitQueue* current_queue_ = nullptr;
  std::vector<proto::ReadRange> read_ranges_;
};

}  // namespace tessera
