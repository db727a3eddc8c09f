#pragma once

#include "sql/planner/planning_context.h"

// Other statements can change the role and the settings between two FETCHes of a cursor. A worker
// computes rows ahead of the reader, so the coordinator evaluates what depends on those.
namespace tessera {

// Whether `expression` of `select` can have another value in a later FETCH.
bool depends_on_fetch(const ExpressionPtr& expression, const BoundSelect& select,
                      const PlanningContext& context);

// Removes such conjuncts over several FROM items from the WHERE and the last join of `select`,
// except the keys of joins, unless an item is LATERAL. Returns their conjunction, or null.
// PostgreSQL can apply the other conjuncts before a sort or a hash table.
ExpressionPtr take_fetch_conditions(BoundSelect& select, const PlanningContext& context);

}  // namespace tessera
