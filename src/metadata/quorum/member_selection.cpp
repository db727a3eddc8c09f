#include "metadata/quorum/member_selection.h"

#include <algorithm>
#include <string_view>
#include <tuple>
#include <utility>

#include "metadata/quorum/quorum_values.h"

namespace tessera {
namespace {

using QuorumNodes = std::span<const NodeInfo* const>;
// Returns the name of a node's failure domain.
using DomainGetter = std::string_view (*)(const NodeInfo*);

std::string_view get_node_zone(const NodeInfo* node) { return node->zone; }

std::string_view get_node_host(const NodeInfo* node) {
  return std::string_view(node->rpc_address).substr(0, node->rpc_address.rfind(':'));
}

ptrdiff_t count_in_domain(QuorumNodes members, const NodeInfo* node, DomainGetter get_domain) {
  return std::ranges::count(members, get_domain(node), get_domain);
}

// Returns the number of members that remain after the loss of the domain that has the most.
ptrdiff_t count_domain_survivors(QuorumNodes members, DomainGetter get_domain) {
  ptrdiff_t max_count = 0;
  for (const NodeInfo* member : members)
    max_count = std::max(max_count, count_in_domain(members, member, get_domain));
  return std::ssize(members) - max_count;
}

// A higher score is better.
auto compute_quorum_score(QuorumNodes members) {
  const auto majority = static_cast<ptrdiff_t>(get_quorum_majority(members.size()));
  const ptrdiff_t zone_survivor_count = count_domain_survivors(members, get_node_zone);
  const ptrdiff_t host_survivor_count = count_domain_survivors(members, get_node_host);
  return std::tuple(zone_survivor_count >= majority, host_survivor_count >= majority,
                    members.size(), std::ranges::count(members, false, &NodeInfo::is_draining),
                    std::ranges::count(members, NodeRole::kWorker, &NodeInfo::role),
                    zone_survivor_count, host_survivor_count);
}

// Returns no members if `candidates` are too few.
std::vector<const NodeInfo*> select_members_of_size(std::vector<const NodeInfo*> candidates,
                                                    QuorumNodes current_members,
                                                    size_t member_count) {
  const auto is_coordinator = [](const NodeInfo* node) { return node->role != NodeRole::kWorker; };
  std::vector<const NodeInfo*> members;
  while (members.size() < member_count) {
    if (std::cmp_equal(std::ranges::count_if(members, is_coordinator), member_count / 2))
      std::erase_if(candidates, is_coordinator);
    if (candidates.empty()) return {};
    const auto best = std::ranges::min_element(candidates, {}, [&](const NodeInfo* node) {
      return std::tuple(node->is_draining, is_coordinator(node),
                        count_in_domain(members, node, get_node_zone),
                        count_in_domain(members, node, get_node_host), node->is_suspected,
                        std::ranges::count(current_members, node) == 0, node->id);
    });
    members.push_back(*best);
    candidates.erase(best);
  }
  return members;
}

}  // namespace

std::vector<const NodeInfo*> select_quorum_members(const std::vector<const NodeInfo*>& candidates,
                                                   QuorumNodes current_members) {
  std::vector<const NodeInfo*> best_members;
  for (size_t member_count = 1; member_count <= kMaxQuorumSize; member_count += 2) {
    auto members = select_members_of_size(candidates, current_members, member_count);
    if (is_better_quorum(members, best_members)) best_members = std::move(members);
  }
  return best_members;
}

bool is_better_quorum(QuorumNodes first, QuorumNodes second) {
  return compute_quorum_score(first) > compute_quorum_score(second);
}

}  // namespace tessera
