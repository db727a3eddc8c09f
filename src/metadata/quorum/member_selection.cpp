#include "metadata/quorum/member_selection.h"

#include <algorithm>
#include <string_view>
#include <tuple>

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
auto compute_quorum_score(QuorumNodes live_members, size_t generation_size) {
  const auto majority = static_cast<ptrdiff_t>(get_quorum_majority(generation_size));
  return std::tuple(std::ssize(live_members) - majority,
                    std::ranges::count(live_members, false, &NodeInfo::is_draining),
                    std::ranges::count(live_members, NodeRole::kWorker, &NodeInfo::role),
                    count_domain_survivors(live_members, get_node_zone),
                    count_domain_survivors(live_members, get_node_host));
}

}  // namespace

std::vector<const NodeInfo*> select_quorum_members(std::vector<const NodeInfo*> candidates,
                                                   QuorumNodes current_members) {
  size_t member_count = std::min(candidates.size(), kMaxQuorumSize);
  if (member_count != 0 && member_count % 2 == 0) --member_count;
  std::vector<const NodeInfo*> members;
  while (members.size() < member_count) {
    const auto best = std::ranges::min_element(candidates, {}, [&](const NodeInfo* node) {
      return std::tuple(node->is_draining, node->role != NodeRole::kWorker,
                        count_in_domain(members, node, get_node_zone),
                        count_in_domain(members, node, get_node_host), node->is_suspected,
                        std::ranges::count(current_members, node) == 0, node->id);
    });
    members.push_back(*best);
    candidates.erase(best);
  }
  return members;
}

bool is_better_quorum(QuorumNodes selected_members, QuorumNodes live_members,
                      size_t generation_size) {
  return compute_quorum_score(selected_members, selected_members.size()) >
         compute_quorum_score(live_members, generation_size);
}

}  // namespace tessera
