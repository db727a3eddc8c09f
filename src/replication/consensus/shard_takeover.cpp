#include "replication/consensus/shard_takeover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/consensus/shard_replica.h"

namespace tessera {
namespace {

std::pair<Epoch, LogIndex> get_log_position(const proto::ShardVote& vote) {
  return {vote.last_epoch(), vote.last_index()};
}

// True if `membership` replaces a shard's only member with another.
bool is_joint_pair(const Membership& membership) {
  return membership.members.size() == 2 && membership.incoming_members.size() == 1 &&
         membership.outgoing_members.size() == 1;
}

}  // namespace

ShardTakeover::ShardTakeover(ReplicaContext& context, ShardReplica& replica)
    : context_(context), replica_(replica), id_(context.event_loop.generate_random() | 1) {
  spdlog::debug("taking over shard {} in epoch {}", replica.get_shard_id(), replica.get_epoch());
  record_leases(replica.create_vote().lease());
}

void ShardTakeover::record_leases(const proto::LeaseReport& report) {
  earlier_leases_.add_report(report, context_.event_loop.get_time());
}

std::optional<ShardTakeover::Result> ShardTakeover::advance_takeover() {
  const proto::ShardVote local_vote = replica_.create_vote();
  const proto::ShardVote* best_vote = &local_vote;
  Voter* best_voter = nullptr;
  for (auto& [node_id, voter] : voters_) {
    // A restarted node must vote again: entries cannot be fetched from its previous process.
    PeerLink* link = context_.links.find_link(node_id, replica_.get_shard_id());
    if (link != voter.link) voter = {.link = link};
    if (voter.vote && get_log_position(*voter.vote) > get_log_position(*best_vote)) {
      best_vote = &*voter.vote;
      best_voter = &voter;
    }
  }
  // Only a new shard has an empty log.
  Membership membership = Membership::read_message(*best_vote);
  if (membership.members.empty()) membership.members = replica_.get_placement().replicas;
  std::vector<NodeId> all_nodes = replica_.get_placement().replicas;
  all_nodes.insert(all_nodes.end(), membership.members.begin(), membership.members.end());
  all_nodes.insert(all_nodes.end(), best_vote->committed_members().begin(),
                   best_vote->committed_members().end());
  request_votes(all_nodes);
  std::optional<Result> result = count_votes(std::move(membership), all_nodes, local_vote);
  if (!result || replica_.is_copying()) return std::nullopt;
  // Not even an operator can turn an existing shard into a new one.
  if (result->lost_id_block != 0 && best_vote->last_index() == 0) return std::nullopt;

  // A replica whose data is missing lacks a committed entry, so it is never the best of a quorum.
  if (best_voter == nullptr) {
    if (local_vote.is_data_missing() || replica_.get_unsynced_entry_count() > 0) {
      return std::nullopt;
    }
    if (result->lost_id_block != 0) {
      spdlog::warn("shard {} continues after entry {} without its abandoned replicas",
                   replica_.get_shard_id(), local_vote.last_index());
      earlier_leases_.raise_ceiling(result->lost_timestamp_ceiling);
    }
    // The union has the same quorum. It shows the source that the target has led, and can have
    // continued without it.
    if (is_joint_pair(result->membership) &&
        contains_node(result->membership.incoming_members, context_.view.get_local_node_id())) {
      result->membership = {result->membership.members};
    }
    return result;
  }
  if (fetch_source_ != best_voter->link) {
    fetch_source_ = best_voter->link;
    fetched_index_ = 0;
  }
  send_fence(*best_voter, /*is_fetch=*/true);
  return std::nullopt;
}

void ShardTakeover::request_votes(MemberList nodes) {
  for (const NodeId node_id : nodes) {
    if (node_id == context_.view.get_local_node_id()) continue;
    const auto [position, is_new] = voters_.try_emplace(node_id);
    Voter& voter = position->second;
    if (is_new) voter.link = context_.links.find_link(node_id, replica_.get_shard_id());
    if (!voter.vote) send_fence(voter, /*is_fetch=*/false);
  }
}

void ShardTakeover::send_fence(Voter& voter, bool is_fetch) {
  if (voter.link == nullptr || voter.is_request_pending || voter.is_delayed) return;
  voter.is_request_pending = true;
  proto::ShardFence fence;
  fence.set_shard_id(replica_.get_shard_id());
  fence.set_epoch(replica_.get_epoch());
  fence.set_takeover_id(id_);
  fence.set_replicas_version(replica_.get_placement().replicas_version);
  fence.set_is_fetch(is_fetch);
  if (is_fetch) fence.set_fetch_index(std::max(fetched_index_, replica_.get_commit_index()));
  voter.link->enqueue_fence(replica_, fence);
}

const NodeInfo* ShardTakeover::find_node(NodeId node_id) const {
  const auto& nodes = context_.view.get_map().nodes;
  const auto position = nodes.find(node_id);
  return position == nodes.end() ? nullptr : &position->second;
}

std::optional<ShardTakeover::Result> ShardTakeover::count_votes(
    Membership membership, MemberList all_nodes, const proto::ShardVote& local_vote) {
  const auto find_vote = [&](NodeId node_id) -> const proto::ShardVote* {
    if (node_id == context_.view.get_local_node_id()) return &local_vote;
    const std::optional<proto::ShardVote>& vote = voters_.at(node_id).vote;
    return vote ? &*vote : nullptr;
  };
  const ShardPlacement& placement = replica_.get_placement();
  const auto has_current_vote = [&](NodeId node_id) {
    if (contains_node(placement.unannounced_replicas, node_id)) return false;
    const proto::ShardVote* vote = find_vote(node_id);
    return vote != nullptr && (vote->is_current() || (vote->is_current_at_stop() &&
                                                      find_node(node_id)->has_verified_log &&
                                                      placement.counts_toward_majority(node_id)));
  };
  // The only old member is in every quorum, and the target has not led (see advance_takeover). So
  // the target has no further commit, and the source can finish the placement's rollback alone.
  const NodeId local_id = context_.view.get_local_node_id();
  if (is_joint_pair(membership) && contains_node(membership.outgoing_members, local_id) &&
      placement.replicas == std::vector{local_id} && has_current_vote(local_id)) {
    return Result{.membership = {{local_id}}};
  }
  const bool has_current_quorum = membership.has_quorum(has_current_vote);
  Result result{.membership = std::move(membership)};
  if (has_current_quorum) return result;
  bool has_removed_member = false;
  for (const NodeId node_id : all_nodes) {
    if (find_vote(node_id) != nullptr) continue;
    const NodeInfo* node = find_node(node_id);
    result.membership.remove_member(node_id);
    has_removed_member |= node == nullptr;
    if (node == nullptr) continue;
    if (!node->is_abandoned) return std::nullopt;
    result.lost_id_block = std::max(result.lost_id_block, node->lost_id_block);
    result.lost_timestamp_ceiling =
        std::max(result.lost_timestamp_ceiling, node->lost_timestamp_ceiling);
  }
  // An old log can name a worker that has been removed from the cluster, and so cannot be
  // abandoned.
  if (has_removed_member && result.lost_id_block == 0) return std::nullopt;
  // An abandonment empties `outdated_replicas`, so a forced takeover accepts no later loss.
  const auto is_incomplete = [&](NodeId node_id) {
    const proto::ShardVote& vote = *find_vote(node_id);
    return (placement.is_initialized && vote.is_incomplete() && result.lost_id_block == 0) ||
           (contains_node(placement.outdated_replicas, node_id) && !vote.is_current());
  };
  std::vector<NodeId>& members = result.membership.members;
  // A worker can have lost its directory after the abandonment that has relied on it.
  const auto has_schema_lag = [&](NodeId node_id) {
    const auto& lags = context_.view.get_map().schema_lags;
    return lags.contains(node_id) && lags.at(node_id).contains_shard(replica_.get_shard_id());
  };
  const bool lacks_schema_change = result.lost_id_block != 0 &&
                                   std::ranges::any_of(members, has_schema_lag) &&
                                   std::ranges::all_of(members, [&](NodeId node_id) {
                                     return has_schema_lag(node_id) || is_incomplete(node_id) ||
                                            find_vote(node_id)->is_incomplete();
                                   });
  if (lacks_schema_change || result.membership.has_quorum(is_incomplete)) {
    if (!std::exchange(has_logged_data_loss_, true)) {
      spdlog::error(
          "shard {} is unavailable because {} of its {} replicas have lost their data: restore "
          "their latest data directories, or run `tessera admin abandon`",
          replica_.get_shard_id(), std::ranges::count_if(members, is_incomplete), members.size());
    }
    return std::nullopt;
  }
  if (members.empty()) members = {context_.view.get_local_node_id()};
  return result;
}

void ShardTakeover::handle_vote(PeerLink& link, proto::ShardVote* vote) {
  const auto position = voters_.find(link.get_node_id());
  if (position == voters_.end() || position->second.link != &link) return;
  Voter& voter = position->second;
  voter.is_request_pending = false;
  if (vote == nullptr) {
    // Without its vote, another quorum can replace an unreachable source of entries.
    voter.vote.reset();
    voter.is_delayed = true;
    return;
  }
  record_leases(vote->lease());
  const bool is_unchanged = voter.vote && get_log_position(*voter.vote) == get_log_position(*vote);
  if (&link == fetch_source_ && !is_unchanged) fetched_index_ = 0;
  // The source was the best of a quorum, so local entries that conflict with it are uncommitted.
  if (&link == fetch_source_ && is_unchanged && !vote->fetched().empty()) {
    const std::optional<std::vector<ShardAppend>> fetched = parse_appends(vote->fetched());
    const bool is_accepted =
        fetched && replica_.accept_entries(fetched->front(), link.get_node_id());
    fetched_index_ = is_accepted ? fetched->front().get_last_index() : 0;
    voter.is_delayed = !is_accepted;
  }
  voter.is_delayed |= vote->is_data_missing();
  vote->clear_fetched();
  voter.vote = std::move(*vote);
}

void ShardTakeover::handle_copy_end(PeerLink& source) {
  fetched_index_ = 0;
  // After a failed copy, the next fetch shows whether the source is still reachable.
  const auto position = voters_.find(source.get_node_id());
  if (position != voters_.end()) {
    position->second.is_delayed = replica_.create_vote().is_data_missing();
  }
}

void ShardTakeover::handle_tick() {
  for (auto& [node_id, voter] : voters_) {
    voter.is_delayed = false;
    if (voter.link != nullptr) voter.link->mark_used();
  }
}

}  // namespace tessera
