#pragma once

#include "sql/planner/pipeline.h"
#include "sql/planner/planning_context.h"

// Joins with reference tables on the workers (docs/reference/reference-tables.md).
namespace tessera {

bool is_reference_table(const BoundFromItem& item);

// Whether the workers of `left` can join it with a copy of the rows of `item` that pass `filters`.
// `conditions` are the other ones of the join, which must not be a full join.
bool can_broadcast(const Pipeline& left, const BoundFromItem& item, const ExpressionList& filters,
                   const ExpressionList& conditions);

// Makes `rows` a subquery, and returns a source of its rows for any worker.
Pipeline broadcast_rows(Pipeline rows, PlanningContext& context);

}  // namespace tessera
