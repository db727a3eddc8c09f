// The part of ShardPrimary that changes the log's membership toward the placement.

#include <algorithm>
#include <vector>

#include "replication/consensus/shard_primary.h"
#include "replication/consensus/shard_replica.h"

namespace tessera {
namespace {

// A learner becomes a member when it lacks at most this many entries, so commits do not stall.
constexpr LogIndex kMaxPromotionLag = 1000;

}  // namespace

// The log alternates between two memberships whose quorums intersect, so the first change need not
// have committed.
bool ShardPrimary::try_revert_addition() {
  const MemberList members = log_.get_latest_members();
  const Membership old_membership = log_.get_membership(replica_.get_commit_index());
  if (members.size() <= old_membership.members.size() ||
      contains_node(replica_.get_placement().replicas, members.back())) {
    return false;
  }
  append_membership(old_membership);
  return true;
}

bool ShardPrimary::can_promote_learner(NodeId node_id) const {
  if (!replica_.get_placement().counts_toward_majority(node_id)) return false;
  const auto* follower = std::ranges::find(followers_, node_id, &Follower::node_id);
  return follower == followers_.end() ||
         (follower->link != nullptr && follower->match_index >= follower->catch_up_index &&
          follower->match_index + kMaxPromotionLag >= log_.get_last_index() &&
          follower->link->is_responsive(context_.event_loop.get_time()));
}

// With an even number of replicas, the majorities of the union survive as much as the joint
// quorums.
bool ShardPrimary::try_enter_joint_membership() {
  const ShardPlacement& placement = replica_.get_placement();
  const MemberList replicas = placement.replicas;
  const MemberList added_ids = replicas.last(placement.added_replica_count);
  const MemberList members = log_.get_latest_members();
  if (placement.leaving_replicas.empty() || added_ids.empty() || members.size() % 2 == 0 ||
      !std::ranges::is_permutation(members, replicas.first(replicas.size() - added_ids.size()))) {
    return false;
  }
  if (std::ranges::all_of(added_ids, [this](NodeId id) { return can_promote_learner(id); })) {
    unreported_membership_index_ = log_.get_last_index() + 1;
    append_membership(
        {placement.replicas, {added_ids.begin(), added_ids.end()}, placement.leaving_replicas});
  }
  return true;
}

void ShardPrimary::leave_joint_membership() {
  const Membership& membership = log_.get_latest_membership();
  const ShardPlacement& placement = replica_.get_placement();
  if (!placement.leaving_replicas.empty() &&
      std::ranges::is_permutation(membership.members, placement.replicas)) {
    return;
  }
  const auto count_surplus_members = [&](const std::vector<NodeId>& node_ids) {
    return std::ranges::count_if(
        node_ids, [&](NodeId node_id) { return !contains_node(placement.replicas, node_id); });
  };
  unreported_membership_index_ = log_.get_last_index() + 1;
  append_membership({std::ranges::min(
      {membership.list_old_members(), membership.list_new_members()}, {}, count_surplus_members)});
}

void ShardPrimary::change_membership() {
  const std::vector<NodeId>& replicas = replica_.get_placement().replicas;
  if (log_.get_membership_index() > replica_.get_commit_index()) return;
  if (must_repeat_membership_) return append_membership(Membership(log_.get_latest_membership()));
  // A placement of another epoch was not made for this primary.
  if (replica_.get_placement().epoch != replica_.get_epoch()) return;
  if (log_.get_latest_membership().is_joint()) return leave_joint_membership();
  if (std::ranges::is_permutation(log_.get_latest_members(), replicas) ||
      try_enter_joint_membership()) {
    return;
  }
  std::vector<NodeId> members = log_.get_latest_membership().members;
  // An abandoned or removed worker has no link.
  const auto is_lost = [this](NodeId node_id) {
    const auto* follower = std::ranges::find(followers_, node_id, &Follower::node_id);
    return follower != followers_.end() && follower->link == nullptr;
  };
  bool has_learner = false;
  for (const NodeId node_id : replicas) {
    if (contains_node(members, node_id) || is_lost(node_id)) continue;
    has_learner = true;
    if (!can_promote_learner(node_id)) continue;
    members.push_back(node_id);
    unreported_membership_index_ = log_.get_last_index() + 1;
    return append_membership({members});
  }
  // Members are removed only after their replacements have been added.
  const auto surplus_member = std::ranges::find_if(
      members, [&](NodeId node_id) { return !contains_node(replicas, node_id); });
  if (has_learner || surplus_member == members.end()) return;
  // Without the surplus member, a majority could need one that never returns.
  const auto lost_member = std::ranges::find_if(members, is_lost);
  members.erase(lost_member != members.end() ? lost_member : surplus_member);
  unreported_membership_index_ = log_.get_last_index() + 1;
  append_membership({members});
}

}  // namespace tessera
