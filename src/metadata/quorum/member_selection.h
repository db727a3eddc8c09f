#pragma once

#include <span>
#include <vector>

#include "metadata/cluster_map.h"

namespace tessera {

// Chooses five, three or one of `candidates`, or none if it has no worker. Workers are a majority,
// because a lost coordinator has no disk and cannot be abandoned. The size is the largest that
// tolerates the loss of any zone and machine. Within it, the preferences are, in this order: nodes
// that are not draining, workers, other zones, other machines, and `current_members`.
std::vector<const NodeInfo*> select_quorum_members(
    const std::vector<const NodeInfo*>& candidates,
    std::span<const NodeInfo* const> current_members);

// Returns whether a generation of `first` is better than one of `second`.
bool is_better_quorum(std::span<const NodeInfo* const> first,
                      std::span<const NodeInfo* const> second);

}  // namespace tessera
