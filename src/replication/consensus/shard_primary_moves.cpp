// The parts of ShardPrimary that serve a move: progress reports, catch-up and the cutover's start.

#include <algorithm>

#include "replication/consensus/shard_primary.h"
#include "replication/consensus/shard_replica.h"

namespace tessera {
namespace {

// It outlasts the retries of a copy, and a busy target.
constexpr Duration kUnreachableTargetTimeout = 30s;

}  // namespace

void ShardPrimary::update_transfer_target() {
  const ShardPlacement& placement = replica_.get_placement();
  const NodeId target = placement.epoch == replica_.get_epoch() ? placement.transfer_target : 0;
  const bool is_same_target = std::exchange(transfer_target_, target) == target;
  if (!cutover_ || (is_same_target && cutover_->is_failback() == placement.is_failback)) return;
  cutover_.reset();
  replica_.get_state_machine().set_draining(false);
}

const ShardPrimary::Follower* ShardPrimary::find_transfer_target() const {
  const auto* follower = std::ranges::find(followers_, transfer_target_, &Follower::node_id);
  return follower == followers_.end() ? nullptr : follower;
}

bool ShardPrimary::is_move_target(NodeId node_id) const {
  const auto* follower = std::ranges::find(followers_, node_id, &Follower::node_id);
  return follower != followers_.end() && (!follower->is_member || node_id == transfer_target_);
}

bool ShardPrimary::has_target_whole_log() const {
  const Follower* target = find_transfer_target();
  return target != nullptr && target->match_index == log_.get_last_index() &&
         replica_.get_commit_index() == log_.get_last_index();
}

void ShardPrimary::handle_copy_end(NodeId node_id) {
  auto* follower = std::ranges::find(followers_, node_id, &Follower::node_id);
  if (follower == followers_.end() || follower->mode != Follower::Mode::kAwaitingCopy) return;
  follower->mode = Follower::Mode::kProbeDue;
  enqueue_follower(*follower);
}

void ShardPrimary::schedule_move_step() {
  if (std::exchange(is_move_step_scheduled_, true)) return;
  context_.event_loop.post_callback([&replica = replica_] {
    ShardPrimary* primary = replica.get_primary();
    if (primary == nullptr) return;
    primary->is_move_step_scheduled_ = false;
    if (primary->is_serving_) primary->advance_move();
  });
}

void ShardPrimary::advance_move() {
  append_deferred_entries();
  if (unreported_membership_index_ > 0 &&
      unreported_membership_index_ <= replica_.get_commit_index()) {
    unreported_membership_index_ = 0;
    context_.request_report();
  }
  if (transfer_target_ != 0) start_cutover_if_ready(context_.event_loop.get_time());
  change_membership();
  if (is_moving_) is_moving_ = create_progress_report().has_value();
}

void ShardPrimary::record_catch_up_progress(TimePoint now) {
  for (Follower& follower : followers_) {
    if (follower.link == nullptr || follower.link->has_contact(now) ||
        !is_move_target(follower.node_id)) {
      follower.silence_start_time.reset();
    } else if (!follower.silence_start_time) {
      follower.silence_start_time = now;
    }
    if (!follower.is_streaming()) continue;
    replica_.get_catch_up_tracker().record_match(follower.node_id, follower.match_index,
                                                 is_move_target(follower.node_id),
                                                 follower.is_backlogged, now);
  }
}

void ShardPrimary::start_cutover_if_ready(TimePoint now) {
  const Follower* target = find_transfer_target();
  if (target == nullptr || !target->is_member || !target->is_streaming() || target->is_backlogged ||
      !target->link->is_responsive(now) || target->match_index < target->catch_up_index ||
      log_.get_membership_index() > replica_.get_commit_index() ||
      !replica_.get_catch_up_tracker().is_lag_small(target->node_id, target->match_index)) {
    return;
  }
  if (!cutover_) {
    cutover_.emplace(context_.event_loop, replica_, replica_.get_placement().is_failback,
                     context_.request_report);
  }
  cutover_->try_start(now);
}

std::optional<ShardProgress> ShardPrimary::create_progress_report() const {
  const MemberList members = log_.get_members(replica_.get_commit_index());
  if (transfer_target_ == 0 &&
      std::ranges::is_permutation(members, replica_.get_placement().replicas)) {
    return std::nullopt;
  }
  ShardProgress progress{.shard_id = replica_.get_shard_id(),
                         .epoch = replica_.get_epoch(),
                         .members = {members.begin(), members.end()},
                         .is_drained = cutover_ && cutover_->is_drained(),
                         .is_blocked = cutover_ && cutover_->is_blocked()};
  const CatchUpTracker& tracker = replica_.get_catch_up_tracker();
  for (const Follower& follower : followers_) {
    if (follower.silence_start_time &&
        context_.event_loop.get_time() - *follower.silence_start_time >=
            kUnreachableTargetTimeout) {
      progress.unreachable_target = follower.node_id;
    }
    const LogIndex lag =
        log_.get_last_index() - std::max(follower.match_index, tracker.get_base_index());
    if (!is_move_target(follower.node_id) || lag < progress.lag_entry_count) continue;
    progress.lag_entry_count = lag;
    progress.copied_byte_count = tracker.get_copied_byte_count(follower.node_id);
  }
  return progress;
}

}  // namespace tessera
