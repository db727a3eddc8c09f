#include "replication/consensus/shard_primary.h"

#include <absl/container/inlined_vector.h>
#include <algorithm>
#include <functional>

#include "replication/consensus/shard_replica.h"
#include "replication/protocol_constants.h"

namespace tessera {
namespace {

constexpr Duration kFollowerStallTimeout = 1s;
// One sync of a large frame can take seconds on an overloaded machine.
constexpr Duration kHungDiskTimeout = 8s;

}  // namespace

ShardPrimary::ShardPrimary(ReplicaContext& context, ShardReplica& replica,
                           EarlierLeases earlier_leases)
    : context_(context),
      replica_(replica),
      log_(replica.get_log()),
      start_index_(log_.get_last_index() + 1),
      earlier_leases_(std::move(earlier_leases)) {
  context_.ceiling.inherit_ceiling(earlier_leases_.get_bound().ceiling);
  // Ends the loop's idleness, so that this primary's lease is valid when the earlier ones expire.
  context_.ceiling.use_ceiling(0, context_.event_loop.get_time());
}

template <typename Predicate>
bool ShardPrimary::has_quorum(bool includes_local, const Predicate& predicate) const {
  const MemberSets local_sets = includes_local ? local_member_sets_ : 0;
  int old_count = local_sets & 1;
  int new_count = local_sets >> 1;
  for (const Follower& follower : followers_) {
    if (!follower.is_member || !predicate(follower)) continue;
    old_count += follower.member_sets & 1;
    new_count += follower.member_sets >> 1;
  }
  return old_count >= majority_sizes_[0] && new_count >= majority_sizes_[1];
}

template <typename Function>
uint64_t ShardPrimary::compute_quorum_value(uint64_t local_value, const Function& get_value) const {
  uint64_t quorum_value = UINT64_MAX;
  for (size_t bit = 0; bit < majority_sizes_.size() && majority_sizes_[bit] > 0; ++bit) {
    absl::InlinedVector<uint64_t, 6> values;
    if (is_local_voter_ && (local_member_sets_ >> bit & 1) != 0) values.push_back(local_value);
    for (const Follower& follower : followers_) {
      if (follower.is_voter && (follower.member_sets >> bit & 1) != 0)
        values.push_back(get_value(follower));
    }
    if (values.size() < majority_sizes_[bit]) return 0;
    std::ranges::sort(values, std::greater());
    quorum_value = std::min(quorum_value, values[majority_sizes_[bit] - 1]);
  }
  return quorum_value;
}

void ShardPrimary::append_membership(const Membership& membership, uint64_t lost_id_block) {
  must_repeat_membership_ = !std::ranges::all_of(
      log_.get_members(replica_.get_commit_index()),
      [&](NodeId node_id) { return contains_node(membership.members, node_id); });
  proto::LogEntry message;
  membership.write_message(message);
  message.set_lost_id_block(lost_id_block);
  LogEntry entry = make_log_entry(std::move(message));
  replica_.append_local_entries({&entry, 1});
  update_followers();
  replicate_entries();
}

void ShardPrimary::handle_map_change() {
  const bool had_nonvoting_member =
      !is_local_voter_ || std::ranges::any_of(followers_, [](const Follower& follower) {
        return follower.is_member && !follower.is_voter;
      });
  update_followers();
  if (had_nonvoting_member) advance_commit_index();
}

void ShardPrimary::update_followers() {
  context_.shared_lease.invalidate_bound();
  const Membership& membership = log_.get_latest_membership();
  const MemberList members = membership.members;
  const std::vector<NodeId> old_members = membership.list_old_members();
  std::vector<NodeId> new_members;
  if (membership.is_joint()) new_members = membership.list_new_members();
  majority_sizes_[0] = old_members.size() / 2 + 1;
  majority_sizes_[1] = new_members.empty() ? 0 : new_members.size() / 2 + 1;
  const auto get_member_sets = [&](NodeId node_id) -> MemberSets {
    return (contains_node(old_members, node_id) ? 1 : 0) |
           (contains_node(new_members, node_id) ? 2 : 0);
  };
  local_member_sets_ = get_member_sets(context_.view.get_local_node_id());
  const auto is_voter = [&](NodeId node_id) {
    return contains_node(members, node_id) &&
           replica_.get_placement().counts_toward_majority(node_id);
  };
  is_local_voter_ = is_voter(context_.view.get_local_node_id());

  const auto previous_followers = std::exchange(followers_, {});
  for (const MemberList nodes : {members, MemberList(replica_.get_placement().replicas)}) {
    for (const NodeId node_id : nodes) {
      if (node_id == context_.view.get_local_node_id() ||
          std::ranges::find(followers_, node_id, &Follower::node_id) != followers_.end()) {
        continue;
      }
      PeerLink* link = context_.links.find_link(node_id, replica_.get_shard_id());
      const auto* previous = std::ranges::find(previous_followers, node_id, &Follower::node_id);
      if (previous != previous_followers.end() && previous->link == link) {
        followers_.push_back(*previous);
      } else {
        followers_.push_back({.node_id = node_id,
                              .link = link,
                              .stream_id = context_.links.allocate_stream_id(),
                              .next_index = log_.get_last_index(),
                              .catch_up_index = log_.get_last_index()});
        if (link != nullptr) link->mark_used();
        enqueue_follower(followers_.back());
      }
      followers_.back().is_member = contains_node(members, node_id);
      followers_.back().member_sets = get_member_sets(node_id);
      followers_.back().is_voter = is_voter(node_id);
    }
  }
  for (const Follower& previous : previous_followers) {
    if (std::ranges::find(followers_, previous.stream_id, &Follower::stream_id) ==
        followers_.end()) {
      replica_.get_catch_up_tracker().remove_receiver(previous.node_id);
      replica_.get_catch_up_tracker().forget_copy(previous.node_id);
    }
  }
  update_transfer_target();
  is_moving_ |= transfer_target_ != 0 ||
                !std::ranges::is_permutation(members, replica_.get_placement().replicas);
  if (is_moving_) schedule_move_step();
}

void ShardPrimary::replicate_entries() {
  for (Follower& follower : followers_) enqueue_follower(follower);
}

void ShardPrimary::append_entry(std::string payload) {
  deferred_entries_.push_back({.content = std::move(payload)});
  append_deferred_entries();
}

void ShardPrimary::defer_entry(std::string payload) {
  deferred_entries_.push_back({.content = std::move(payload)});
  if (is_moving_) append_deferred_entries();
}

void ShardPrimary::append_deferred_entries() {
  if (deferred_entries_.empty()) return;
  replica_.append_local_entries(deferred_entries_);
  deferred_entries_.clear();
  replicate_entries();
}

void ShardPrimary::enqueue_follower(Follower& follower) {
  if (follower.is_queued || follower.link == nullptr ||
      follower.mode == Follower::Mode::kProbeInFlight || follower.is_waiting()) {
    return;
  }
  follower.is_queued = true;
  follower.link->enqueue_append(replica_);
}

std::optional<SentAppend> ShardPrimary::add_append(PeerLink& link,
                                                   proto::ReplicationRequest& request,
                                                   size_t& entry_byte_count) {
  auto* follower = std::ranges::find(followers_, &link, &Follower::link);
  if (follower == followers_.end() || !std::exchange(follower->is_queued, false) ||
      follower->is_waiting()) {
    return std::nullopt;
  }
  const CatchUpTracker& tracker = replica_.get_catch_up_tracker();
  const LogIndex base_index = tracker.get_base_index();
  if (follower->next_index <= base_index) {
    follower->next_index = base_index + 1;
    follower->mode = Follower::Mode::kProbeDue;
  }

  const LogIndex previous_index = follower->next_index - 1;
  ShardAppend append{.shard_id = replica_.get_shard_id(),
                     .is_log_start = previous_index == base_index,
                     .epoch = replica_.get_epoch(),
                     .previous_index = previous_index,
                     .previous_epoch = tracker.get_epoch(previous_index),
                     .commit_index = replica_.get_commit_index(),
                     .replicated_index = replicated_index_};
  if (follower->mode == Follower::Mode::kStreaming && previous_index < log_.get_base_index()) {
    const std::optional<size_t> byte_count = tracker.find_spill()->list_entries(
        follower->next_index, kMaxMessageEntryBytes - entry_byte_count, append.entries);
    // The end of the read enqueues the follower again.
    if (!byte_count) return std::nullopt;
    entry_byte_count += *byte_count;
  } else if (follower->mode == Follower::Mode::kStreaming) {
    entry_byte_count += log_.list_entries(follower->next_index,
                                          kMaxMessageEntryBytes - entry_byte_count, append.entries);
  } else {
    follower->mode = Follower::Mode::kProbeInFlight;
  }
  const LogIndex last_index = append.get_last_index();
  append.completes_catch_up = last_index >= follower->catch_up_index;
  encode_append(append, *request.mutable_appends());

  follower->next_index = last_index + 1;
  follower->sent_commit_index = replica_.get_commit_index();
  follower->sent_replicated_index = replicated_index_;
  if (last_index < log_.get_last_index()) enqueue_follower(*follower);
  return SentAppend{&replica_, follower->stream_id, previous_index, last_index};
}

ShardPrimary::Follower* ShardPrimary::find_follower(const SentAppend& append) {
  auto* follower = std::ranges::find(followers_, append.stream_id, &Follower::stream_id);
  return follower == followers_.end() ? nullptr : follower;
}

void ShardPrimary::rewind_follower(Follower& follower, LogIndex next_index, Follower::Mode mode) {
  follower.stream_id = context_.links.allocate_stream_id();
  follower.next_index = std::min(next_index, log_.get_last_index() + 1);
  follower.mode = mode;
  enqueue_follower(follower);
}

void ShardPrimary::handle_acknowledgement(const SentAppend& append, bool is_backlogged) {
  Follower* follower = find_follower(append);
  if (follower == nullptr) return;
  follower->is_backlogged = is_backlogged;
  follower->is_attached = true;
  follower->copy_start_time.reset();
  if (append.last_index > follower->match_index) follower->stall_start_time.reset();
  follower->match_index = std::max(follower->match_index, append.last_index);
  if (follower->mode == Follower::Mode::kProbeInFlight &&
      append.last_index + 1 == follower->next_index) {
    try_start_streaming(*follower);
  }
  advance_commit_index();
}

void ShardPrimary::try_start_streaming(Follower& follower) {
  if (follower.next_index <= replica_.get_commit_index() && !is_move_target(follower.node_id) &&
      has_streaming_majority()) {
    CatchUpPacer& pacer = follower.link->get_catch_up_pacer();
    follower.mode = Follower::Mode::kAwaitingPacer;
    if (!pacer.try_start_shard()) return;
    if (follower.next_index <= log_.get_base_index()) {
      if (const LogSpill* spill = replica_.get_catch_up_tracker().find_spill())
        pacer.charge_bytes(spill->get_file_size());
    }
    for (LogIndex index = std::max(follower.next_index, log_.get_base_index() + 1);
         index <= log_.get_last_index(); ++index) {
      pacer.charge_bytes(log_.get_entry(index).content.size());
    }
  }
  follower.mode = Follower::Mode::kStreaming;
  if (follower.next_index <= log_.get_last_index()) enqueue_follower(follower);
}

bool ShardPrimary::has_absent_member() const {
  return std::ranges::any_of(followers_, [this](const Follower& follower) {
    return follower.is_member && follower.link != nullptr && !follower.copy_start_time &&
           follower.match_index < log_.get_applied_index() &&
           (!follower.is_streaming() || follower.link->is_peer_down() ||
            follower.stall_start_time.value_or(TimePoint::max()) <
                context_.event_loop.get_time() - kReplicationTickInterval);
  });
}

bool ShardPrimary::has_streaming_majority() const {
  const TimePoint min_contact_time = context_.event_loop.get_time() - kMinLeaseDuration;
  return has_quorum(is_local_voter_, [&](const Follower& follower) {
    return follower.is_voter && follower.is_streaming() &&
           follower.link->get_contact_time() > min_contact_time;
  });
}

void ShardPrimary::handle_rejection(const SentAppend& append,
                                    const proto::AppendRejection& rejection) {
  Follower* follower = find_follower(append);
  if (follower == nullptr) return;
  if (rejection.is_epoch_unverified()) {
    return rewind_follower(*follower, append.previous_index + 1, Follower::Mode::kAwaitingCopy);
  }
  follower->is_attached = true;
  if (rejection.is_copying() && !follower->copy_start_time)
    follower->copy_start_time = context_.event_loop.get_time();
  const CatchUpTracker& tracker = replica_.get_catch_up_tracker();
  const bool has_last_entry = rejection.last_index() >= tracker.get_base_index() &&
                              rejection.last_index() <= log_.get_last_index() &&
                              tracker.get_epoch(rejection.last_index()) == rejection.last_epoch();
  const LogIndex matching_index =
      has_last_entry ? rejection.last_index() : rejection.commit_index();
  // A probe that would repeat the rejected one waits for a tick, as during a copy.
  const bool is_repeated =
      std::max(matching_index, tracker.get_base_index()) == append.previous_index;
  rewind_follower(*follower, matching_index + 1,
                  rejection.is_copying() || is_repeated ? Follower::Mode::kAwaitingCopy
                                                        : Follower::Mode::kProbeDue);
}

void ShardPrimary::handle_failure(const SentAppend& append) {
  if (Follower* follower = find_follower(append)) {
    rewind_follower(*follower, append.previous_index + 1, Follower::Mode::kProbeDue);
  }
}

void ShardPrimary::advance_commit_index() {
  const LogIndex local_index = log_.get_last_index() - replica_.get_unsynced_entry_count();
  replicated_index_ = local_index;
  LogIndex learner_index = local_index;
  for (const Follower& follower : followers_) {
    LogIndex& minimum = follower.is_member ? replicated_index_ : learner_index;
    minimum = std::min(minimum, follower.match_index);
  }
  const LogIndex majority_index = compute_quorum_value(
      local_index, [](const Follower& follower) { return follower.match_index; });
  if (majority_index >= start_index_ && is_addition_known(local_index)) {
    replica_.raise_commit_index(majority_index);
  }
  replica_.set_replicated_index(std::min(replicated_index_, learner_index));
  start_serving_if_ready();
  if (is_moving_) schedule_move_step();
}

// When two members become three, the new one and the primary are a majority. If the primary then
// lost its disk, the other old member would not know that the new one has the committed entries.
bool ShardPrimary::is_addition_known(LogIndex local_index) const {
  const LogIndex membership_index = log_.get_membership_index();
  if (membership_index <= replica_.get_commit_index()) return true;
  const MemberList old_members = log_.get_members(replica_.get_commit_index());
  if (log_.get_latest_members().size() != old_members.size() + 1 || old_members.empty())
    return true;
  const size_t informed_count = std::ranges::count_if(old_members, [&](NodeId node_id) {
    if (node_id == context_.view.get_local_node_id()) return local_index >= membership_index;
    // An abandoned member never votes again.
    const auto& nodes = context_.view.get_map().nodes;
    if (nodes.contains(node_id) && nodes.at(node_id).is_abandoned) return true;
    const auto* follower = std::ranges::find(followers_, node_id, &Follower::node_id);
    return follower != followers_.end() && follower->match_index >= membership_index;
  });
  return informed_count > old_members.size() / 2;
}

bool ShardPrimary::is_lease_granted(TimePoint time, Timestamp timestamp) const {
  LeaseBound unused_bound;
  return limit_to_lease(time, timestamp, unused_bound);
}

bool ShardPrimary::limit_to_lease(TimePoint time, Timestamp timestamp, LeaseBound& bound) const {
  const auto add_grant = [&](TimePoint expiry, Timestamp ceiling) {
    if (expiry <= time || ceiling < timestamp) return false;
    bound.expiry = std::min(bound.expiry, expiry);
    bound.ceiling = std::min(bound.ceiling, ceiling);
    return true;
  };
  // The local vote lasts until this primary is deposed.
  const bool has_local_grant =
      is_local_voter_ && add_grant(TimePoint::max(), context_.log_writer.get_durable_ceiling());
  return has_quorum(has_local_grant, [&](const Follower& follower) {
    return follower.is_voter && follower.is_attached &&
           add_grant(follower.link->get_lease_expiry(), follower.link->get_granted_ceiling());
  });
}

bool ShardPrimary::check_or_renew_lease(TimePoint now, Timestamp timestamp) {
  if (is_lease_granted(now, timestamp)) return true;
  for (const Follower& follower : followers_) {
    if (follower.is_attached && follower.link->needs_renewal(now, timestamp)) {
      follower.link->renew_lease();
    }
  }
  return false;
}

// A worker with a hung disk still answers heartbeats.
bool ShardPrimary::has_majority(TimePoint now) const {
  const bool is_disk_hung = context_.log_writer.get_stall_duration() >= kHungDiskTimeout;
  return has_quorum(is_local_voter_ && !is_disk_hung, [now](const Follower& follower) {
    return follower.is_voter && follower.is_attached && !follower.link->is_peer_down() &&
           follower.link->has_contact(now) &&
           follower.link->get_log_stall_duration() < kHungDiskTimeout &&
           follower.copy_start_time.value_or(now) > now - kMajorityLossTimeout;
  });
}

bool ShardPrimary::has_recent_quorum() const {
  const TimePoint min_contact_time = context_.event_loop.get_time() - kMajorityLossTimeout;
  return has_quorum(is_local_voter_, [&](const Follower& follower) {
    return follower.is_voter && follower.link != nullptr &&
           follower.link->get_contact_time() >= min_contact_time;
  });
}

bool ShardPrimary::has_disk_space(DiskWriteKind kind) const {
  const auto lacks_space = [kind](const auto& disk) {
    return kind == DiskWriteKind::kValue ? disk.is_disk_full() : disk.is_spill_space_exhausted();
  };
  if (lacks_space(context_.store)) return false;
  const auto is_full = [&](const Follower& follower) {
    return follower.is_member && follower.link != nullptr && lacks_space(*follower.link);
  };
  if (std::ranges::none_of(followers_, is_full)) return true;
  return has_quorum(is_local_voter_, [&](const Follower& follower) {
    return follower.link != nullptr && !follower.link->is_peer_down() && !is_full(follower);
  });
}

bool ShardPrimary::has_lease(Timestamp timestamp) {
  const TimePoint now = context_.event_loop.get_time();
  context_.ceiling.use_ceiling(timestamp, now);
  if (!check_or_renew_lease(now, timestamp)) return false;
  served_timestamp_ = std::max(served_timestamp_, timestamp);
  return true;
}

Timestamp ShardPrimary::get_ceiling() const {
  return compute_quorum_value(
      context_.log_writer.get_durable_ceiling(), [](const Follower& follower) {
        return follower.is_attached ? follower.link->get_granted_ceiling() : 0;
      });
}

void ShardPrimary::handle_late_vote(const proto::ShardVote& vote) {
  earlier_leases_.add_release(vote.lease());
  start_serving_if_ready();
}

void ShardPrimary::start_serving_if_ready() {
  if (is_serving_ || log_.get_applied_index() < log_.get_last_index()) return;
  const TimePoint now = context_.event_loop.get_time();
  if (!has_majority(now) || !check_or_renew_lease(now, 0)) return;
  if (!has_served_) {
    const LeaseBound bound = earlier_leases_.get_bound();
    if (now < bound.expiry) return await_lease_expiry(bound.expiry);
    has_served_ = true;
    served_timestamp_ = bound.ceiling;
    context_.clock.observe_timestamp(bound.ceiling);
  }
  is_serving_ = true;
  context_.shared_lease.add_member(*this);
  context_.ceiling.use_ceiling(context_.clock.generate_timestamp(), now);
  replica_.get_state_machine().start_primary(replica_.get_epoch());
  context_.request_report();
}

// A late vote that changes the bound calls start_serving_if_ready.
void ShardPrimary::await_lease_expiry(TimePoint expiry) {
  if (std::exchange(awaited_lease_expiry_, expiry) == expiry) return;
  context_.event_loop.start_timer(expiry, [&replica = replica_] {
    if (ShardPrimary* primary = replica.get_primary()) primary->start_serving_if_ready();
  });
}

void ShardPrimary::stop_serving() {
  append_deferred_entries();
  cutover_.reset();
  unlink();
  if (std::exchange(is_serving_, false)) replica_.get_state_machine().stop_primary();
}

void ShardPrimary::handle_tick(TimePoint now) {
  append_deferred_entries();
  for (Follower& follower : followers_) {
    if (follower.link == nullptr) continue;
    follower.link->mark_used();
    if (follower.match_index < replica_.get_commit_index() && !follower.stall_start_time)
      follower.stall_start_time = now;
    if (follower.mode == Follower::Mode::kAwaitingCopy) follower.mode = Follower::Mode::kProbeDue;
    if (follower.mode == Follower::Mode::kAwaitingPacer) try_start_streaming(follower);
    if (follower.mode == Follower::Mode::kProbeDue || follower.is_backlogged ||
        follower.sent_commit_index != replica_.get_commit_index() ||
        follower.sent_replicated_index != replicated_index_) {
      enqueue_follower(follower);
    }
  }
  if (is_serving_ && !has_majority(now)) stop_serving();
  start_serving_if_ready();
  if (!is_serving_) {
    // The removal of a move's dead target can restore the majority.
    if (has_served_ && !try_revert_addition()) change_membership();
    return;
  }
  record_catch_up_progress(now);
  advance_move();
}

LogIndex ShardPrimary::get_synced_index(NodeId node_id) const {
  if (node_id == context_.view.get_local_node_id())
    return log_.get_last_index() - replica_.get_unsynced_entry_count();
  const auto* follower = std::ranges::find(followers_, node_id, &Follower::node_id);
  return follower == followers_.end() ? 0 : follower->match_index;
}

uint64_t ShardPrimary::find_max_follower_lag() const {
  const LogIndex commit_index = replica_.get_commit_index();
  LogIndex min_index = commit_index;
  for (const Follower& follower : followers_) {
    // A follower that has not answered this primary is known to lack only its entries.
    if (follower.is_member)
      min_index = std::min(
          min_index, follower.match_index != 0 ? follower.match_index : follower.catch_up_index);
  }
  return commit_index - min_index;
}

bool ShardPrimary::report_lagging_followers(LoopReport& report) const {
  const size_t previous_count = report.lagging_followers.size();
  for (const Follower& follower : followers_) {
    if (follower.is_member && follower.stall_start_time && !follower.link->is_peer_down() &&
        context_.event_loop.get_time() - *follower.stall_start_time >= kFollowerStallTimeout) {
      report.lagging_followers.push_back({replica_.get_shard_id(), follower.node_id});
    }
  }
  return report.lagging_followers.size() > previous_count;
}

bool ShardPrimary::is_replica_removed(NodeId node_id) const {
  return log_.get_membership_index() <= replica_.get_commit_index() &&
         std::ranges::find(followers_, node_id, &Follower::node_id) == followers_.end();
}

}  // namespace tessera
