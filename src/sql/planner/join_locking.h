#pragma once

#include "sql/planner/pipeline.h"
#include "sql/planner/planning_context.h"

namespace tessera {

// Whether `select` has SKIP LOCKED or NOWAIT, and calls with side effects in its select list. They
// precede a row's lock, because a call can wait for the row's holder.
bool has_calls_before_lock(const BoundSelect& select);

// For a locking query that cannot run again. Marks each conjunct `x IN (SELECT ...)` for which
// every plan of PostgreSQL treats a row whose `x` has changed alike: see is_joined_test and
// is_rescanned_test.
void mark_joined_tests(ExpressionPtr& condition, const PlanningContext& context);

// Plans the source, WHERE, ORDER BY and FOR UPDATE of `select`, whose source is a join, whose
// condition has correlated subqueries, or which has_calls_before_lock. `select.outputs` are changed
// to be over the result's columns, and `select.lock_policy` is reset. Throws SqlError.
Pipeline plan_locked_join(BoundSelect& select, RowLockPolicy policy, PlanningContext& context,
                          RowDemand demand);

}  // namespace tessera
