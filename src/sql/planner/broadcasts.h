#pragma once

#include "sql/planner/pipeline.h"
#include "sql/planner/planning_context.h"

// Joins on the workers, with a copy of the rows of a small table.
namespace tessera {

// Whether `filters` can be evaluated before everything else in the statement, as a broadcast is.
bool can_evaluate_first(const ExpressionList& filters);

// Whether the workers of `left` can join it with a copy of a table's rows that pass `filters`.
// `conditions` are the other ones of the join, which must not be a full join.
bool can_broadcast(const Pipeline& left, const ExpressionList& filters,
                   const ExpressionList& conditions);

// Makes `rows` a subquery, and returns a source of its rows for any worker.
Pipeline broadcast_rows(Pipeline rows, PlanningContext& context);

}  // namespace tessera
