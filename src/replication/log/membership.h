#pragma once

#include <algorithm>
#include <iterator>
#include <span>
#include <vector>

#include "common/ids.h"

namespace tessera {

using MemberList = std::span<const NodeId>;

inline bool contains_node(MemberList nodes, NodeId node_id) {
  return std::ranges::find(nodes, node_id) != nodes.end();
}

// The voting replicas of a shard. While a move replaces some of them, the membership is joint: a
// quorum needs a majority of the old members and one of the new members. A majority of their union
// would not survive the loss of a zone that has both the source and the target.
struct Membership {
  // The old and the new ones.
  std::vector<NodeId> members{};
  // The members that are only new, and those that are only old.
  std::vector<NodeId> incoming_members{};
  std::vector<NodeId> outgoing_members{};

  // `Message` is a proto::LogEntry, LogBase or ShardVote.
  template <typename Message>
  static Membership read_message(const Message& message) {
    return {{message.members().begin(), message.members().end()},
            {message.incoming_members().begin(), message.incoming_members().end()},
            {message.outgoing_members().begin(), message.outgoing_members().end()}};
  }
  template <typename Message>
  void write_message(Message& message) const {
    message.mutable_members()->Assign(members.begin(), members.end());
    message.mutable_incoming_members()->Assign(incoming_members.begin(), incoming_members.end());
    message.mutable_outgoing_members()->Assign(outgoing_members.begin(), outgoing_members.end());
  }

  [[nodiscard]] bool is_joint() const {
    return !incoming_members.empty() || !outgoing_members.empty();
  }
  [[nodiscard]] std::vector<NodeId> list_old_members() const {
    return list_members_except(incoming_members);
  }
  [[nodiscard]] std::vector<NodeId> list_new_members() const {
    return list_members_except(outgoing_members);
  }

  // True if the members that satisfy `predicate` are a quorum.
  template <typename Predicate>
  [[nodiscard]] bool has_quorum(const Predicate& predicate) const {
    const auto has_majority = [&](const std::vector<NodeId>& node_ids) {
      return std::ranges::count_if(node_ids, predicate) * 2 > std::ssize(node_ids);
    };
    return has_majority(list_old_members()) && has_majority(list_new_members());
  }

  // If no old or no new member remains, the others form a membership that is not joint.
  void remove_member(NodeId node_id) {
    for (auto* node_ids : {&members, &incoming_members, &outgoing_members})
      std::erase(*node_ids, node_id);
    if (incoming_members.size() < members.size() && outgoing_members.size() < members.size())
      return;
    incoming_members.clear();
    outgoing_members.clear();
  }

 private:
  [[nodiscard]] std::vector<NodeId> list_members_except(MemberList excluded_ids) const {
    std::vector<NodeId> node_ids = members;
    std::erase_if(node_ids, [&](NodeId node_id) { return contains_node(excluded_ids, node_id); });
    return node_ids;
  }
};

}  // namespace tessera
