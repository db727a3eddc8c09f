#pragma once

#include <span>
#include <vector>

#include "metadata/cluster_map.h"

namespace tessera {

// Chooses five, three or one of `candidates`, or none if it is empty. It prefers, in this order:
// nodes that are not draining, workers, other zones, other machines, and `current_members`.
std::vector<const NodeInfo*> select_quorum_members(
    std::vector<const NodeInfo*> candidates, std::span<const NodeInfo* const> current_members);

// Returns whether a generation of `selected_members` is better than one of `generation_size`
// members, of which only `live_members` answer. Equal ones are not exchanged.
bool is_better_quorum(std::span<const NodeInfo* const> selected_members,
                      std::span<const NodeInfo* const> live_members, size_t generation_size);

}  // namespace tessera
