#pragma once

#include "sql/planner/pipeline.h"
#include "sql/planner/planning_context.h"

// As in PostgreSQL, a condition that does not depend on the rows is tested before any of them is
// read, so that it guards the calls in FROM and in the other conditions.
namespace tessera {

// If `source` or `where` has calls with side effects, removes such conditions from `where` and from
// the inner joins of `source`. Returns their conjunction, or null.
ExpressionPtr take_one_time_filter(BoundSource& source, ExpressionPtr& where,
                                   const PlanningContext& context);

// `filter` is a result of take_one_time_filter.
void add_one_time_filter(ExpressionPtr filter, const ExpressionUses& later_uses,
                         Pipeline& pipeline);

}  // namespace tessera
