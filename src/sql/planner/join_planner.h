#pragma once

#include "sql/planner/pipeline.h"
#include "sql/planner/planning_context.h"

namespace tessera {

// Returns the rows of `source` that satisfy `condition`, which can be null. Subqueries that the
// condition tests become joins where possible. `uses`, which are over the source's columns, are
// changed to be over the result's.
Pipeline plan_joins(BoundSource source, const ExpressionPtr& condition, const ExpressionUses& uses,
                    PlanningContext& context);

// The same for the FROM and WHERE clauses of `select`, which it removes. It also removes ORDER BY
// if the rows have that order. `demand` is that on the result of `select`.
Pipeline plan_query_joins(BoundSelect& select, const ExpressionUses& uses, PlanningContext& context,
                          RowDemand demand);

}  // namespace tessera
