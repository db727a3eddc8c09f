#pragma once

#include <absl/functional/function_ref.h>

#include "sql/planner/pipeline.h"
#include "sql/planner/planning_context.h"

namespace tessera {

// `plan_write` returns the tree for one of the modifications of `merge`.
PlanNodePtr plan_merge(BoundMerge& merge, PlanningContext& context,
                       absl::FunctionRef<PlanNodePtr(BoundCommand)> plan_write);

// Returns `outputs` for each of the `locked_rows` of an UPDATE or DELETE that passes `check`, which
// can be null.
Pipeline read_locked_rows(const WorkTableNode& locked_rows, const ExpressionPtr& check,
                          ExpressionList outputs);

}  // namespace tessera
