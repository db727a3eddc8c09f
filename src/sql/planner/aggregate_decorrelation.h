#pragma once

#include "sql/planner/planning_context.h"

namespace tessera {

// Replaces subqueries of `select` such as (SELECT sum(x) FROM t WHERE t.k = outer.k) with left
// joins to (SELECT k, sum(x) FROM t GROUP BY k), which need one request for many outer rows. The
// subqueries stay in `context`, because other expressions can share them.
void decorrelate_aggregates(BoundSelect& select, PlanningContext& context);

// Whether `subquery` aggregates the columns of one table, as those subqueries must.
bool is_plain_aggregation(const BoundSubquery& subquery);

}  // namespace tessera
