#pragma once

#include "sql/plan/plan.h"

namespace tessera {

// Returns null unless `update` can move a row to another shard. Otherwise extends its output and
// returns a Relocate, whose first input must be set to the tree that runs `update`.
PlanNodePtr prepare_relocation(const std::shared_ptr<const RelationDescriptor>& relation,
                               UpdateNode& update);

}  // namespace tessera
