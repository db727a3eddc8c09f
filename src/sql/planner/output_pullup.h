#pragma once

#include "sql/planner/planning_context.h"

// PostgreSQL merges a simple subquery or view into the join that reads it, and so evaluates an
// output such as total / quantity only where the query uses it. These functions do the same for the
// outputs that can fail: the subquery returns their operands in additional columns.
namespace tessera {

// `uses` are all expressions outside `root` that use its columns, which are renumbered.
void pull_up_outputs(BoundFromItem& root, ExpressionUses uses, PlanningContext& context);
// The same for the source of `select`, if that is a join.
void pull_up_outputs(BoundSelect& select, PlanningContext& context);

}  // namespace tessera
