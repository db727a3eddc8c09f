#pragma once

#include "sql/plan/plan.h"

namespace tessera {

// Returns the strategy with the shortest lock waits that is correct for `node`, an UpdateNode.
UpdateNode::Strategy choose_update_strategy(const PlanNode& node);

}  // namespace tessera
