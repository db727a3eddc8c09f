#pragma once

#include "sql/planner/pipeline.h"
#include "sql/planner/planning_context.h"

namespace tessera {

// Returns the rows of `source` that satisfy `condition`, which can be null. Subqueries that the
// condition tests become joins where possible. `uses`, which are over the source's columns, are
// changed to be over the result's.
// `is_reduced`: workers would send on only aggregates or the top rows, so broadcasts pay off.
Pipeline plan_joins(BoundSource source, const ExpressionPtr& condition, const ExpressionUses& uses,
                    PlanningContext& context, bool is_reduced = false);

}  // namespace tessera
