#pragma once

#include "sql/planner/join_graph.h"
#include "sql/planner/planning_context.h"
#include "sql/planner/row_demand.h"

// Other statements can change the role and the settings between two FETCHes of a cursor. A worker
// computes rows ahead of the reader, so the coordinator evaluates what depends on those.
namespace tessera {

// Whether `expression` can have another value in a later FETCH.
bool depends_on_fetch(const ExpressionPtr& expression, const PlanningContext& context);

// Removes such conjuncts over several FROM items from the WHERE and the last join of `select`,
// except the keys of joins. If only the last item is LATERAL, it removes those that use that item
// instead. Returns their conjunction, or null. PostgreSQL can apply the other conjuncts before a
// sort or a hash table. `source_demand` is that for the rows of the FROM clause.
ExpressionPtr take_fetch_conditions(BoundSelect& select, const PlanningContext& context,
                                    RowDemand source_demand);

// Whether `graph` is one item with such a condition, followed by LATERAL functions or subqueries
// that PostgreSQL runs for each row. The condition can guard them, so it stays below the joins,
// which must read that item row by row.
bool has_fetch_condition_before_lateral_items(const JoinGraph& graph,
                                              const PlanningContext& context);

}  // namespace tessera
