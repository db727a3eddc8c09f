#pragma once

#include <optional>

#include "sql/planner/planning_context.h"

// A correlated lookup is a query of one table whose only correlations are equalities, such as
// SELECT ... FROM t WHERE t.k = outer.k ORDER BY t.c LIMIT 1. Where one run for each outer row
// would be expensive, it becomes the right side of a join, which reads the keys of many rows at
// once.
namespace tessera {

// Replaces such scalar and EXISTS subqueries in the outputs and in WHERE of `select` with LEFT JOIN
// LATERAL, and applies decorrelate_aggregates. The subqueries stay in `context`, because other
// expressions can share them.
void join_lookup_subqueries(BoundSelect& select, PlanningContext& context);

// The uncorrelated form of a LATERAL item.
struct BatchedLookup {
  // Its first columns are those of the LATERAL item.
  BoundFromItem item;
  // Over `item` and the outer row.
  ExpressionList conditions;
};

// Returns the item, with columns from `first_column` on, that replaces the LATERAL `source`, if
// any.
std::optional<BatchedLookup> batch_lateral_lookup(const BoundSource& source,
                                                  std::span<const VariableBinding> bindings,
                                                  uint32_t first_column);

}  // namespace tessera
