#pragma once

#include "sql/planner/pipeline.h"
#include "sql/planner/planning_context.h"

namespace tessera {

// Returns the rows of `source` that satisfy `condition`, which can be null. Subqueries that the
// condition tests become joins where possible. `uses`, which are over the source's columns, are
// changed to be over the result's.
// `limited_order` can have the keys of an ORDER BY with a small LIMIT. It is cleared if the result
// has that order.
Pipeline plan_joins(BoundSource source, const ExpressionPtr& condition, const ExpressionUses& uses,
                    PlanningContext& context, std::vector<SortKey>* limited_order = nullptr,
                    RowDemand demand = RowDemand::kAllRows);

// The same for the FROM and WHERE clauses of `select`, which it removes. It also removes ORDER BY
// if the rows have that order.
Pipeline plan_query_joins(BoundSelect& select, PlanningContext& context, RowDemand source_demand);

}  // namespace tessera
