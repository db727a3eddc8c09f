#pragma once

#include "sql/planner/pipeline.h"
#include "sql/planner/planning_context.h"

namespace tessera {

// Plans the source, WHERE, ORDER BY and FOR UPDATE of `select`, whose source is a join or whose
// condition has correlated subqueries. `select.outputs` are changed to be over the result's
// columns, and `select.lock_policy` is reset. Throws SqlError.
Pipeline plan_locked_join(BoundSelect& select, RowLockPolicy policy, PlanningContext& context,
                          RowDemand demand);

}  // namespace tessera
