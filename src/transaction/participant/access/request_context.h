#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <span>

#include "sql/plan/shard_access.h"
#include "transaction/participant/commit/shard_participant.h"
#include "transaction/request_shards.h"
#include "transaction/time_slice.h"

namespace tessera {

// One shard of a request.
struct RequestTarget {
  std::shared_ptr<ShardParticipant> primary;
  // Null if the transaction has taken no lock on this shard.
  ShardTransactionPointer transaction;
  // In the request's shards.
  uint32_t shard_index = 0;
  // Only without `transaction`: the lease has covered the snapshot, and the store has every
  // version at or below it that this request reads. The primary is no longer needed.
  bool is_stable = false;
  // Only for a read of several shards: there is neither `transaction` nor a spill, so once the
  // target is stable, the store has all of its rows.
  bool has_only_stored_rows = false;
  // Such a read counts toward the shard's load only if it opens a cursor there.
  bool is_load_counted = true;
};
using RequestTargets = absl::InlinedVector<RequestTarget, 1>;

class PrimaryTable;

struct AdmittedShards {
  // In the order of the request's shards, with capacity for all. The first shard has one.
  RequestTargets targets;
  // Set if some targets are deferred until their first use, which only a read of all primaries of
  // the loop does. Those are stable, and have only stored rows.
  std::shared_ptr<const PrimaryTable> table = nullptr;
};

// What all parts of one ExecuteRequest share: its shards, its snapshot, and waits that end when it
// cannot continue.
class RequestContext {
 public:
  RequestContext(ShardEnvironment& shard_environment, const proto::ExecuteRequest& execute_request,
                 AdmittedShards shards);
  RequestContext(const RequestContext&) = delete;
  RequestContext& operator=(const RequestContext&) = delete;
  ~RequestContext();

  // Parallel to get_shard_ids, unless has_deferred_targets.
  RequestTargets& get_targets() { return targets_; }
  [[nodiscard]] bool has_deferred_targets() const { return primary_table_ != nullptr; }
  [[nodiscard]] std::span<const ShardId> get_shard_ids() const {
    return {request.shard_ids().data(), static_cast<size_t>(request.shard_ids_size())};
  }
  RequestTarget& get_target(ShardId shard_id);
  // Whether ShardEnvironment::shard_generation has changed since the request arrived.
  [[nodiscard]] bool have_shards_changed() const {
    return shard_generation_ != environment.shard_generation;
  }

  // Returns 0 until a snapshot has been given or taken.
  [[nodiscard]] Timestamp get_snapshot() const { return snapshot_; }
  void take_snapshot() { snapshot_ = environment.generate_snapshot(); }
  [[nodiscard]] bool is_repeatable_read() const {
    return request.run_program().is_repeatable_read();
  }
  // See ExecuteRequest.empty_relation_ids. The store can have rows of it at the snapshot.
  [[nodiscard]] bool hides_stored_rows(RelationId relation_id) const {
    return std::ranges::count(request.empty_relation_ids(), relation_id) > 0;
  }
  Task<RowVersion> read_version(const RequestTarget& target, RelationId relation_id,
                                std::string_view key, Timestamp timestamp);
  Task<RowVersion> read_newest_version(const RequestTarget& target, RelationId relation_id,
                                       std::string_view key) {
    return read_version(target, relation_id, key, kMaxTimestamp);
  }
  // Throws 54000 or 53200 if the transaction becomes too large.
  void count_written_bytes(const RequestTarget& target, size_t byte_count);
  // Throws 40001 if the request's cursors do not return the last write of `row`, which the
  // transaction has locked exclusively. See RowEntry::Write::snapshot_value.
  void check_write_is_visible(const RowEntry& row) const;
  // Throws SqlError 53100 on a full disk. Call it before every write of `kind`.
  static void check_disk_space(const RequestTarget& target, RelationId relation_id,
                               DiskWriteKind kind = DiskWriteKind::kValue);

  // Throws if the request cannot continue. Required after every suspension.
  void check_target(const RequestTarget& target) const;
  // Throws kShardDraining if the shard is draining and this request can start again elsewhere.
  void check_draining(const RequestTarget& target) const;
  // True if the target's primary has a lease for the snapshot.
  [[nodiscard]] bool has_lease(const RequestTarget& target) const {
    return target.primary->has_lease(snapshot_);
  }
  // Waits for has_lease.
  Task<> confirm_lease(const RequestTarget& target) { return wait_for_lease(target, snapshot_); }
  // True if each target is stable, or has a lease for `timestamp`.
  [[nodiscard]] bool has_leases(Timestamp timestamp) const;
  Task<> wait_for_leases(Timestamp timestamp);
  void cancel_execution();
  [[nodiscard]] bool is_canceled() const { return is_canceled_; }
  // Precedes the first step that a repetition of the request must not follow.
  void forbid_interruption() { allows_interruption_ = false; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] bool is_waiting() const { return current_queue_ != nullptr; }
  // Whether the request is waiting, and could be refused as if it had not arrived.
  [[nodiscard]] bool is_interruptible() const { return is_waiting() && can_refuse(); }
  // Makes check_target throw kShardDraining. Requires is_interruptible.
  void interrupt_wait();
  // A request that has sent a batch cannot start again on another primary.
  void record_sent_batch() { has_sent_batch_ = true; }
  [[nodiscard]] bool has_sent_batch() const { return has_sent_batch_; }

  Task<> yield_if_needed();
  // Waits for a notification of `queue`, or for cancel_execution.
  Task<> wait_on_queue(WaitQueue& queue, TimePoint deadline = TimePoint::max());
  // Waits for one notification of `other.progress`. Throws as soon as the request's transaction
  // ends.
  Task<> wait_for_transaction(const RequestTarget& target, ShardTransaction& other,
                              TimePoint deadline = TimePoint::max());
  // Throws 55P03 after the lock timeout.
  Task<> wait_until_ended(const RequestTarget& target,
                          std::vector<ShardTransactionPointer> transactions);
  // Whether count_written_bytes has been called.
  [[nodiscard]] bool has_written() const { return has_written_; }
  // Replaces the lock timeout for wait_until_ended.
  void limit_commit_waits(Duration timeout) { commit_wait_timeout_ = timeout; }
  void apply_nowait_policy() {
    limit_commit_waits(1ns);
    is_nowait_ = true;
  }

  ShardEnvironment& environment;
  const proto::ExecuteRequest& request;

 private:
  [[nodiscard]] bool can_refuse() const;
  static Task<> wait_for_lease(const RequestTarget& target, Timestamp timestamp);

  RequestTargets targets_;
  std::shared_ptr<const PrimaryTable> primary_table_;
  // With deferred targets: for each shard, its index in `targets_` plus 1, or 0.
  std::vector<uint32_t> target_numbers_;
  uint64_t shard_generation_;
  Timestamp snapshot_;
  // 0 is no timeout.
  Duration commit_wait_timeout_;
  bool is_nowait_ = false;
  bool has_written_ = false;
  TimePoint start_time_ = environment.loop.get_time();
  TimeSlice time_slice_;
  WaitQueue* current_queue_ = nullptr;
  bool is_canceled_ = false;
  bool has_sent_batch_ = false;
  bool allows_interruption_ = true;
  bool is_interrupted_ = false;
};

}  // namespace tessera
