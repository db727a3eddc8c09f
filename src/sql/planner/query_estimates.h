#pragma once

#include "sql/planner/planning_context.h"

// Row estimates of bound queries, which do not depend on how the queries are planned.
namespace tessera {

RowEstimate estimate_query(const BoundSelect& select, const PlanningContext& context);

// Returns the rows of `item`, without columns. Stores its columns in `clause`, which has those of
// the whole FROM clause.
RowEstimate estimate_item(const BoundFromItem& item, RowEstimate& clause,
                          const PlanningContext& context);

// Estimates the IN subqueries and the WITH queries of `context`, before any is planned.
void estimate_nested_queries(PlanningContext& context);

}  // namespace tessera
