#include "replication/consensus/shard_replica.h"

#include <algorithm>
#include <limits>

#include "common/check.h"
#include "replication/protocol_constants.h"

namespace tessera {
namespace {

constexpr size_t kUnlimitedByteCount = std::numeric_limits<size_t>::max();
// A loop with more unapplied bytes would delay a takeover, so its replicas count as lagging.
constexpr size_t kLaggingBacklogBytes = size_t{16} << 20;
// Applying this many entries delays a takeover by a few milliseconds.
constexpr LogIndex kMaxBacklogEntryCount = 1000;
// A replica that acknowledges no entry for this long is the first to lose its retained entries.
constexpr Duration kReplicaStallTimeout = 1s;
// Fewer bytes are not worth a write to a LogSpill.
constexpr size_t kMinSpilledEntrySize = size_t{16} << 10;

}  // namespace

ShardReplica::ShardReplica(ReplicaContext& context, ShardId shard_id, Epoch initial_epoch,
                           const LeaseBound& inherited_lease_bound,
                           const StateMachineFactory& create_state_machine)
    : context_(context), shard_id_(shard_id), log_(context.memory_budget.get_usage()) {
  lease_history_.record_grant(initial_epoch, inherited_lease_bound);
  state_machine_ = create_state_machine(shard_id, *this);
}

const ShardPlacement& ShardReplica::get_placement() const {
  return context_.view.get_map().shards[shard_id_];
}

bool ShardReplica::is_lagging() const {
  const bool has_apply_backlog =
      is_apply_queued_ &&
      context_.memory_budget.get_usage().unapplied_byte_count > kLaggingBacklogBytes;
  return log_status_ != LogStatus::kCaughtUp || data_status_.is_missing() || has_apply_backlog ||
         !contains_node(log_.get_latest_members(), context_.view.get_local_node_id());
}

bool ShardReplica::is_backlogged() const {
  return commit_index_ > log_.get_applied_index() + kMaxBacklogEntryCount;
}

size_t ShardReplica::get_pinned_byte_count() const {
  return catch_up_tracker_.find_needed_index() ? log_.get_applied_byte_count() : 0;
}

bool ShardReplica::has_disk_space(DiskWriteKind kind) {
  return !primary_ || primary_->has_disk_space(kind);
}

Duration ShardReplica::get_write_delay() {
  return catch_up_tracker_.is_limiting()
             ? catch_up_tracker_.get_write_delay(context_.event_loop.get_time())
             : Duration::zero();
}

Duration ShardReplica::reserve_write_slot() {
  return catch_up_tracker_.reserve_write_slot(context_.event_loop.get_time());
}

LogIndex ShardReplica::append_entry(std::string payload) {
  TESSERA_CHECK(is_serving(), "append_entry on shard {}, which is not serving", shard_id_);
  TESSERA_CHECK(payload.size() <= kMaxEntryPayloadSize, "entry payload of {} bytes",
                payload.size());
  primary_->append_entry(std::move(payload));
  return log_.get_last_index();
}

void ShardReplica::defer_entry(std::string payload) {
  TESSERA_CHECK(is_serving(), "defer_entry on shard {}, which is not serving", shard_id_);
  primary_->defer_entry(std::move(payload));
}

Epoch ShardReplica::get_predecessor_epoch() const {
  return primary_ == nullptr ? 0 : primary_->get_predecessor_epoch();
}

bool ShardReplica::has_lease(Timestamp timestamp) {
  return is_serving() && primary_->has_lease(timestamp);
}

bool ShardReplica::has_shared_lease(Timestamp timestamp) {
  const TimePoint now = context_.event_loop.get_time();
  context_.ceiling.use_ceiling(timestamp, now);
  return context_.shared_lease.has_lease(now, timestamp);
}

bool ShardReplica::has_recent_quorum() const {
  return is_serving() && primary_->has_recent_quorum();
}

uint64_t ShardReplica::get_peer_lost_id_block() const { return context_.links.get_lost_id_block(); }

Timestamp ShardReplica::get_ceiling() const { return is_serving() ? primary_->get_ceiling() : 0; }

void ShardReplica::append_local_entries(std::span<LogEntry> entries) {
  const LogIndex first_index = log_.get_last_index() + 1;
  for (LogEntry& entry : entries) {
    if (catch_up_tracker_.is_limiting() && !entry.is_membership)
      catch_up_tracker_.charge_entry(context_.event_loop.get_time());
    entry.epoch = epoch_;
    log_.append_entry(std::move(entry));
  }
  write_entries(first_index);
}

void ShardReplica::write_entries(LogIndex first_index) {
  EntryRecord record{++record_sequence_, epoch_, commit_index_, first_index, is_incomplete_};
  log_.list_entries(first_index, kUnlimitedByteCount, record.entries);
  context_.log_writer.write_record(shard_id_, record);
  needs_checkpoint_ = true;
  await_record_sync(record.entries.size());
}

proto::LogRecord ShardReplica::create_state_record() {
  proto::LogRecord record;
  record.set_sequence(++record_sequence_);
  record.set_epoch(epoch_);
  record.set_voted_takeover_id(voted_takeover_id_);
  record.set_is_incomplete(is_incomplete_);
  return record;
}

void ShardReplica::write_state() {
  context_.log_writer.write_record(shard_id_, create_state_record());
  needs_checkpoint_ = true;
  await_record_sync(/*entry_count=*/1);
}

void ShardReplica::await_record_sync(uint64_t entry_count) {
  if (!is_appointed()) return;
  unsynced_entry_count_ += entry_count;
  context_.log_writer.call_when_durable([this, entry_count] {
    unsynced_entry_count_ -= entry_count;
    if (primary_ != nullptr) primary_->advance_commit_index();
    advance_takeover();
  });
}

void ShardReplica::raise_epoch(Epoch epoch) {
  if (epoch <= epoch_) return;
  if (primary_ != nullptr) {
    primary_->stop_serving();
    catch_up_tracker_.remove_all_receivers();
    if (primary_->has_served()) {
      lease_history_.record_release(epoch_, primary_->get_served_timestamp());
    }
  }
  primary_.reset();
  takeover_.reset();
  lease_history_.detach_session(shard_id_, epoch_, epoch);
  epoch_ = epoch;
  voted_takeover_id_ = 0;
  write_state();
}

bool ShardReplica::try_cast_vote(uint64_t takeover_id) {
  if (voted_takeover_id_ == 0) {
    voted_takeover_id_ = takeover_id;
    write_state();
  }
  return voted_takeover_id_ == takeover_id;
}

void ShardReplica::handle_map_change() {
  const ShardPlacement& placement = get_placement();
  raise_epoch(placement.epoch);
  if (placement.epoch == epoch_ && epoch_ > used_epoch_ && voted_takeover_id_ == 0 &&
      !placement.is_unconfirmed && placement.primary == context_.view.get_local_node_id() &&
      placement.primary_incarnation == context_.view.get_local_incarnation()) {
    used_epoch_ = epoch_;
    takeover_ = std::make_unique<ShardTakeover>(context_, *this);
    try_cast_vote(takeover_->get_id());
  }
  if (primary_ != nullptr) primary_->handle_map_change();
  advance_takeover();
}

void ShardReplica::handle_tick(TimePoint now, bool is_removal_check_due) {
  if (primary_ != nullptr) primary_->handle_tick(now);
  if (catch_up_tracker_.find_needed_index() || catch_up_tracker_.is_limiting()) {
    const size_t limit = context_.memory_budget.get_catch_up_limit();
    catch_up_tracker_.handle_tick(
        now, limit - std::min(limit, context_.memory_budget.get_usage().pinned_byte_count),
        [this](NodeId node_id) {
          // A failback waits for open transactions, which delays would only prolong.
          return primary_ != nullptr && primary_->is_move_target(node_id) &&
                 !get_placement().is_failback;
        });
    trim_log();
    if (primary_ != nullptr) spill_log();
  }
  if (catch_up_tracker_.has_member_index()) trim_log();
  if (takeover_ != nullptr) takeover_->handle_tick();
  advance_takeover();
  if (is_removal_check_due && !is_appointed() && !is_copying() &&
      (log_.get_last_index() > 0 || data_status_.is_missing()) &&
      !contains_node(get_placement().replicas, context_.view.get_local_node_id())) {
    if (PeerLink* link = context_.links.find_link(get_placement().primary, shard_id_)) {
      link->enqueue_removal_query(*this);
    }
  }
}

void ShardReplica::advance_takeover() {
  if (takeover_ == nullptr) return;
  const std::optional<ShardTakeover::Result> result = takeover_->advance_takeover();
  if (!result) return;
  log_status_ = LogStatus::kCaughtUp;
  is_incomplete_ = false;
  primary_ = std::make_unique<ShardPrimary>(context_, *this, takeover_->get_earlier_leases());
  takeover_.reset();
  primary_->append_membership(result->membership, result->lost_id_block);
  update_restart_proof();
}

void ShardReplica::handle_vote(PeerLink& link, const proto::ShardFence& fence,
                               proto::ShardVote* vote) {
  if (vote != nullptr) raise_epoch(vote->epoch());
  if (fence.epoch() != epoch_) return;
  if (vote != nullptr && vote->is_refused()) vote = nullptr;
  if (primary_ != nullptr && vote != nullptr) primary_->handle_late_vote(*vote);
  if (takeover_ != nullptr) takeover_->handle_vote(link, vote);
  advance_takeover();
}

proto::ShardVote ShardReplica::create_vote() const {
  proto::ShardVote vote;
  vote.set_epoch(epoch_);
  vote.set_last_index(log_.get_last_index());
  vote.set_last_epoch(log_.get_last_epoch());
  log_.get_latest_membership().write_message(vote);
  for (const NodeId member : log_.get_members(commit_index_)) vote.add_committed_members(member);
  vote.set_is_current(is_current(log_status_));
  vote.set_is_current_at_stop(log_status_ == LogStatus::kCurrentAtStop);
  vote.set_is_data_missing(data_status_.is_missing());
  vote.set_is_incomplete(is_incomplete());
  *vote.mutable_lease() = lease_history_.create_report(epoch_, context_.event_loop.get_time());
  return vote;
}

void ShardReplica::handle_fence(const proto::ShardFence& fence, proto::ShardVote& vote,
                                size_t& entry_byte_count) {
  ++request_count_;
  raise_epoch(fence.epoch());
  vote = create_vote();
  if (fence.epoch() != epoch_) return;
  // A deleted log no longer refers to the members that have the shard's later entries.
  const bool has_left_placement =
      vote.is_incomplete() && fence.replicas_version() < get_placement().replicas_version &&
      !contains_node(get_placement().replicas, context_.view.get_local_node_id());
  vote.set_is_refused(has_left_placement || !try_cast_vote(fence.takeover_id()));
  if (vote.is_refused() || !fence.is_fetch() || data_status_.is_missing() ||
      entry_byte_count >= kMaxMessageEntryBytes) {
    return;
  }
  const LogIndex previous_index =
      std::clamp(fence.fetch_index(), log_.get_base_index(), log_.get_last_index());
  ShardAppend fetched{.is_log_start = previous_index == log_.get_base_index(),
                      .previous_index = previous_index,
                      .previous_epoch = log_.get_epoch(previous_index),
                      .commit_index = commit_index_};
  entry_byte_count += log_.list_entries(previous_index + 1,
                                        kMaxMessageEntryBytes - entry_byte_count, fetched.entries);
  encode_append(fetched, *vote.mutable_fetched());
}

std::optional<proto::AppendRejection> ShardReplica::handle_append(const ShardAppend& append,
                                                                  NodeId sender_id,
                                                                  LeaseSession& session) {
  raise_epoch(append.epoch);
  const bool is_epoch_unverified = get_placement().is_epoch_unverified;
  if (append.epoch == epoch_ && !is_epoch_unverified) {
    TESSERA_CHECK(primary_ == nullptr, "shard {} has two primaries in epoch {}", shard_id_, epoch_);
    // The sender has won this epoch, even if restored metadata gives it to this process too.
    takeover_.reset();
    used_epoch_ = epoch_;
    ++request_count_;
    lease_history_.attach_session(session);
    const LogIndex last_index = append.get_last_index();
    const bool is_accepted = accept_entries(append, sender_id);
    // A delayed append must not leave the replica of an idle shard marked as behind.
    if (is_current(log_status_) ||
        (is_accepted && append.completes_catch_up && last_index >= removal_index_)) {
      const bool was_current = is_current(log_status_);
      log_status_ = commit_index_ < append.commit_index ? LogStatus::kBehind : LogStatus::kCaughtUp;
      if (std::exchange(is_incomplete_, false)) write_state();
      if (!was_current) update_restart_proof();
    }
    if (is_accepted) {
      set_replicated_index(append.replicated_index);
      return std::nullopt;
    }
  }
  proto::AppendRejection rejection;
  rejection.set_epoch(epoch_);
  rejection.set_last_index(log_.get_last_index());
  rejection.set_last_epoch(log_.get_last_epoch());
  rejection.set_commit_index(commit_index_);
  rejection.set_is_copying(is_copying());
  rejection.set_is_epoch_unverified(is_epoch_unverified);
  return rejection;
}

bool ShardReplica::accept_entries(const ShardAppend& append, NodeId sender_id) {
  if (is_copying()) return false;
  // The entries up to the base are committed, and so equal to the sender's.
  const bool is_match = append.previous_index < log_.get_base_index() ||
                        log_.contains_entry(append.previous_index, append.previous_epoch);
  if (data_status_.is_missing() || (!is_match && append.is_log_start)) {
    if (PeerLink* link = context_.links.find_link(sender_id, shard_id_)) start_copy(*link);
    return false;
  }
  if (!is_match) return false;

  LogIndex index = append.previous_index;
  LogIndex first_new_index = 0;
  for (const LogEntryView& entry : append.entries) {
    ++index;
    if (index <= log_.get_base_index() || log_.contains_entry(index, entry.epoch)) continue;
    if (first_new_index == 0) {
      TESSERA_CHECK(index > commit_index_, "shard {}: conflict at index {} with commit index {}",
                    shard_id_, index, commit_index_);
      first_new_index = index;
      log_.truncate_entries(index);
    }
    log_.append_entry({entry.epoch, std::string(entry.content), entry.is_membership});
  }
  raise_commit_index(std::min(append.commit_index, index));
  if (first_new_index != 0) write_entries(first_new_index);
  return true;
}

void ShardReplica::raise_commit_index(LogIndex index) {
  if (index <= commit_index_) return;
  commit_index_ = index;
  if (is_serving()) {
    apply_entries(TimePoint::max());
  } else {
    enqueue_apply();
  }
}

void ShardReplica::enqueue_apply() {
  if (!std::exchange(is_apply_queued_, true)) context_.apply_queue.enqueue_replica(*this);
}

void ShardReplica::apply_queued_entries(TimePoint deadline) {
  is_apply_queued_ = false;
  if (data_status_.is_missing()) return;
  apply_entries(deadline);
  if (log_.get_applied_index() < commit_index_) enqueue_apply();
  if (primary_ != nullptr) primary_->start_serving_if_ready();
}

void ShardReplica::apply_entries(TimePoint deadline) {
  while (log_.get_applied_index() < commit_index_) {
    log_.mark_next_entry_applied();
    needs_checkpoint_ = true;
    const LogEntry& entry = log_.get_entry(log_.get_applied_index());
    if (!entry.is_membership) {
      state_machine_->apply_entry(log_.get_applied_index(), entry.epoch, entry.content);
    } else if (const uint64_t lost_id_block = make_entry_message(entry).lost_id_block()) {
      state_machine_->record_data_loss(lost_id_block);
    }
    if (log_.get_applied_index() < commit_index_ && context_.event_loop.get_time() >= deadline)
      break;
  }
  trim_log();
}

void ShardReplica::set_replicated_index(LogIndex index) {
  if (std::exchange(replicated_index_, index) == index) return;
  stall_start_time_.reset();
  needs_member_copy_ = false;
  trim_log();
}

bool ShardReplica::is_over_retention_limit() {
  const LogMemoryUsage& usage = context_.memory_budget.get_usage();
  const size_t limit = context_.memory_budget.get_retention_limit();
  const auto is_above = [&](size_t size) {
    return usage.applied_byte_count > size + usage.pinned_byte_count;
  };
  // A follower's entries are needed only after a failover, so it leaves memory to the primaries.
  if (!is_appointed()) return is_above(limit / 2);
  if (replicated_index_ >= log_.get_applied_index()) return false;
  // The entries for a dead replica must not take the whole limit. Other shards would then drop
  // entries that they have yet to send to their slower follower, which would need a copy.
  const TimePoint now = context_.event_loop.get_time();
  if (!stall_start_time_) stall_start_time_ = now;
  if (catch_up_tracker_.has_member_index()) return is_above(limit / 16 * 15);
  return is_above(now - *stall_start_time_ >= kReplicaStallTimeout ? limit / 8 * 7 : limit);
}

void ShardReplica::spill_log() {
  const size_t pinned_byte_count = context_.memory_budget.get_usage().pinned_byte_count;
  const size_t threshold = context_.memory_budget.get_catch_up_limit() / 2;
  const std::optional<LogIndex> needed_index = catch_up_tracker_.find_needed_index();
  // If receivers need less than half of the entries, the others are retained for a dead member.
  if (pinned_byte_count <= threshold || !needed_index ||
      2 * *needed_index >= log_.get_base_index() + log_.get_applied_index()) {
    return;
  }
  open_spill().start_write(pinned_byte_count - threshold);
}

LogSpill& ShardReplica::open_spill() {
  if (catch_up_tracker_.find_spill() == nullptr) {
    catch_up_tracker_.set_spill(std::make_shared<LogSpill>(context_.event_loop,
                                                           context_.runtime.get_file_system(),
                                                           context_.store, shard_id_, log_, [this] {
                                                             if (primary_ != nullptr)
                                                               primary_->replicate_entries();
                                                           }));
  }
  return *catch_up_tracker_.find_spill();
}

// It starts above the share of followers, and well below the limit at which entries are dropped.
void ShardReplica::spill_log_for_members() {
  if (catch_up_tracker_.has_member_index()) {
    const LogSpill* spill = catch_up_tracker_.find_spill();
    if (spill != nullptr) log_.trim_entries(spill->get_last_index());
    needs_member_copy_ =
        spill == nullptr || spill->is_oversized() || context_.store.is_disk_space_low();
    catch_up_tracker_.set_member_index(needs_member_copy_ ? std::nullopt
                                                          : std::optional(replicated_index_ + 1));
    if (catch_up_tracker_.find_spill() == nullptr) catch_up_tracker_.set_member_index(std::nullopt);
  }
  const LogMemoryUsage& usage = context_.memory_budget.get_usage();
  if (needs_member_copy_ || log_.get_applied_byte_count() < kMinSpilledEntrySize ||
      usage.applied_byte_count <=
          context_.memory_budget.get_retention_limit() / 8 * 5 + usage.pinned_byte_count ||
      (!catch_up_tracker_.has_member_index() && !primary_->has_absent_member())) {
    return;
  }
  open_spill().start_write(log_.get_applied_byte_count());
  catch_up_tracker_.set_member_index(replicated_index_ + 1);
}

void ShardReplica::trim_log() {
  if (primary_ != nullptr) spill_log_for_members();
  const LogMemoryUsage& usage = context_.memory_budget.get_usage();
  LogIndex max_index = log_.get_applied_index();
  if (const std::optional<LogIndex> needed_index = catch_up_tracker_.find_needed_index()) {
    const size_t byte_count = log_.get_applied_byte_count();
    if (const LogSpill* spill = catch_up_tracker_.find_spill())
      log_.trim_entries(spill->get_last_index());
    // The entries that only a dead member lacks count as pinned too, and are dropped first.
    if (usage.pinned_byte_count / 2 > context_.memory_budget.get_catch_up_limit())
      log_.trim_entries(std::min(*needed_index, max_index));
    context_.memory_budget.set_pinned_byte_count(
        usage.pinned_byte_count -
        std::min(usage.pinned_byte_count, byte_count - log_.get_applied_byte_count()));
  }
  // If the disk cannot take the pinned entries, they grow far above the limit and the copy fails.
  if (usage.pinned_byte_count / 2 <= context_.memory_budget.get_catch_up_limit()) {
    max_index = std::min(max_index, catch_up_tracker_.find_needed_index().value_or(max_index));
  }
  const bool is_over_limit =
      is_over_retention_limit() ||
      (usage.pinned_byte_count / 2 > context_.memory_budget.get_catch_up_limit() &&
       get_pinned_byte_count() > 0);
  needs_member_copy_ |= is_over_limit && primary_ != nullptr;
  log_.trim_entries(is_over_limit ? max_index : std::min(replicated_index_, max_index));
}

}  // namespace tessera
