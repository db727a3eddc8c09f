#pragma once

#include "sql/planner/planning_context.h"

namespace tessera {

// If an index or a subquery provides the order of a query, PostgreSQL evaluates its conditions in
// that order and stops at LIMIT. For a `select` whose WHERE or source has side effects, this moves
// ORDER BY into that FROM item, whose order the filters and joins above it keep. The same
// holds for the order that grouping, a window, DISTINCT, min() or max() needs.
void push_order_below_effects(BoundSelect& select, PlanningContext& context, RowDemand demand);

}  // namespace tessera
