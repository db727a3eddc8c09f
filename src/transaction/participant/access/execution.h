#pragma once

#include "common/speculative_lock_error.h"
#include "transaction/participant/access/increment_writer.h"
#include "transaction/participant/access/row_rechecker.h"
#include "transaction/participant/access/row_writer.h"
#include "transaction/participant/bulk/index_backfill.h"
#include "transaction/participant/speculation/increment_withdrawal.h"
#include "transaction/participant/spill/spill_writer.h"

namespace tessera {

// One ExecuteRequest on a worker. It owns the request's components, and presents them to a program
// as a ShardAccess.
class Execution final : public ShardAccess {
 public:
  Execution(ShardEnvironment& environment, DeadlockDetector& deadlock_detector,
            const proto::ExecuteRequest& request, AdmittedShards shards)
      : context_(environment, request, std::move(shards)),
        locker_(context_, deadlock_detector, provisional_) {}

  RequestContext& get_context() { return context_; }
  ReadValidator& get_validator() { return validator_; }
  ProvisionalReader& get_provisional_reader() { return provisional_; }
  SnapshotReader& get_snapshot_reader() { return reader_; }
  Locker& get_locker() { return locker_; }
  IncrementWriter& get_increment_writer() { return increments_; }
  SpillWriter& get_spill_writer() { return spill_writer_; }

  // Locks the request's relation on each shard, or only waits for undecided DDL if the request
  // takes no locks. Throws kStalePlan if the relation has another version.
  Task<> open_relation();

  [[nodiscard]] std::span<const ShardId> get_shards() const override {
    return context_.get_shard_ids();
  }
  std::unique_ptr<RowCursor> open_cursor(ShardId shard_id, RelationId relation_id,
                                         std::vector<KeyRange> ranges) override {
    return reader_.open_cursor(shard_id, relation_id, ranges);
  }
  Task<> fix_snapshot(ShardId shard_id, RelationId relation_id) override {
    return reader_.fix_snapshot(shard_id, relation_id);
  }
  [[nodiscard]] bool can_find_cached_rows() const override {
    return !context_.request.has_locking();
  }
  void find_cached_rows(RelationId relation_id, std::span<RowLookup> lookups) override {
    reader_.find_cached_rows(relation_id, lookups);
  }
  ShardMatches search_shards(const ShardSearch& search) override {
    return reader_.search_shards(search);
  }
  Task<> record_empty_read(ShardId shard_id, RelationId relation_id) override {
    const RequestTarget& target = context_.get_target(shard_id);
    context_.check_target(target);
    return reader_.record_empty_read(target, relation_id);
  }
  Task<RowProbe> probe_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                           RowLockMode mode) override;
  void ignore_pending_increments() override { reader_.ignore_pending_increments(); }
  Task<LockedRow> lock_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                           RowLockPolicy policy) override {
    if (policy.mode != kKeyShareLock &&
        has_speculative_increment(context_, shard_id, {relation_id, key})) {
      return skip_incremented_row(context_);
    }
    return rechecker_.lock_row(shard_id, relation_id, key, policy);
  }
  void make_row_locks_tentative() override { rechecker_.make_row_locks_tentative(); }
  void write_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                 std::optional<std::string> value) override {
    writer_.write_row(shard_id, relation_id, key, value);
  }
  Task<bool> insert_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                        std::string value) override {
    return writer_.insert_row(shard_id, relation_id, key, value);
  }
  Task<std::optional<ConflictingRow>> find_conflicting_row(ShardId shard_id, RelationId relation_id,
                                                           std::string_view key,
                                                           bool locks_existing_row) override {
    // Only a non-interactive transaction runs an upsert beside its claims.
    if (locks_existing_row && has_speculative_increment(context_, shard_id, {relation_id, key}))
      throw make_rerun_error();
    return writer_.find_conflicting_row(shard_id, relation_id, key, locks_existing_row);
  }
  Task<bool> move_row(ShardId shard_id, RelationId relation_id, std::string_view old_key,
                      std::string_view new_key, std::string value) override {
    return writer_.move_row(shard_id, relation_id, old_key, new_key, value);
  }
  void delete_relocated_row(ShardId shard_id, RelationId relation_id,
                            std::string_view key) override {
    writer_.delete_relocated_row(shard_id, relation_id, key);
  }
  Task<> overwrite_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                       std::optional<std::string> value) override {
    return writer_.overwrite_row(shard_id, relation_id, key, value);
  }
  Task<> insert_absent_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                           std::string value) override {
    return writer_.overwrite_row(shard_id, relation_id, key, std::move(value), /*is_absent=*/true);
  }
  Task<std::optional<std::string>> lock_newest_row(ShardId shard_id, RelationId relation_id,
                                                   std::string_view key) override {
    return writer_.lock_newest_row(shard_id, relation_id, key);
  }
  void release_unused_lock(ShardId shard_id, RelationId relation_id,
                           std::string_view key) override {
    writer_.release_unused_lock(shard_id, relation_id, key);
  }
  Task<> wait_for_entry_owner(ShardId shard_id, RelationId index_id,
                              std::string_view entry_key) override {
    return writer_.wait_for_entry_owner(shard_id, index_id, entry_key);
  }
  std::string generate_row_key(ShardId shard_id) override {
    return writer_.generate_row_key(shard_id);
  }
  Task<IncrementAction> increment_row(const IncrementedRow& row,
                                      IncrementCallback decide_increment) override {
    return increments_.increment_row(row, decide_increment);
  }
  bool can_speculate() override { return context_.request.run_program().allows_speculation(); }
  [[nodiscard]] bool scans_outdated_versions() const override {
    return reader_.scans_outdated_versions();
  }
  void accept_provisional_versions(const ProvisionalUpdate& update) override {
    provisional_.accept_provisional_versions(update);
  }
  Task<> confirm_provisional_versions() override {
    return provisional_.confirm_provisional_versions();
  }
  [[nodiscard]] bool should_spill() const override { return spill_writer_.should_spill(); }
  Task<> spill_rows() override { return spill_writer_.spill_rows(); }
  Task<> yield_if_needed() override;
  Task<> upgrade_row_lock(ShardId shard_id, RelationId relation_id, std::string_view key) override;
  Task<std::string> find_tail_start(ShardId shard_id, RelationId relation_id, const KeyRange& range,
                                    size_t key_count) override;
  bool has_reused_keys(ShardId shard_id) override;
  void limit_commit_waits() override { context_.apply_nowait_policy(); }
  Task<std::vector<size_t>> backfill_entries(ShardId shard_id, RelationId index_id,
                                             const RowBuffer& entries) override {
    return backfill_.write_entries({index_id, shard_id}, entries);
  }
  Task<> finish_backfill() override { return backfill_.wait_until_applied(); }
  void mark_locks_internal() override {
    for (RequestTarget& target : context_.get_targets())
      target.transaction->locks.is_internal = true;
  }
  [[nodiscard]] TimePoint get_time() const override { return context_.environment.loop.get_time(); }
  [[nodiscard]] const EventLoop* get_event_loop() const override {
    return &context_.environment.loop;
  }

 private:
  // Slows a new transaction if the target of a move cannot keep up with the shard.
  Task<> delay_writer(const RequestTarget& target);

  RequestContext context_;
  RelationChecker relations_{context_};
  ReadValidator validator_{context_};
  ProvisionalReader provisional_{context_};
  SnapshotReader reader_{context_, relations_, validator_, provisional_};
  Locker locker_;
  RowRechecker rechecker_{context_, locker_, reader_, provisional_};
  RowWriter writer_{context_, locker_, validator_};
  IncrementWriter increments_{context_, locker_, validator_, provisional_, writer_};
  SpillWriter spill_writer_{context_};
  IndexBackfill backfill_{context_};
  TimePoint stabilization_time_ = TimePoint::max();
};

}  // namespace tessera
