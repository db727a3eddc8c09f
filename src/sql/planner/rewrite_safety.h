#pragma once

#include "sql/planner/planning_context.h"

// The conditions under which a join can replace a subquery without changing the result.
namespace tessera {

// A join evaluates expressions for rows that no outer row needs, which must raise no error.
bool cannot_fail(const ExpressionPtr& expression);
// Like cannot_fail, but for an uncorrelated condition, which can also compare with values such as
// now() - interval '1 day'.
bool is_safe_filter(const ExpressionPtr& condition);

// Whether PostgreSQL returns the rows of `select` in no dependable order.
bool is_unordered(const BoundSelect& select, const PlanningContext& context);
// A join changes the order of the rows, and applications rely on that of a sorted subquery or a
// function in FROM. `source` is that of `select`, or a part of it.
bool can_reorder_rows(const BoundSelect& select, const BoundSource& source,
                      const PlanningContext& context);

// Whether applications expect the same result of `call` for every order of its input rows.
bool ignores_input_order(const AggregateCall& call);

// Whether all runs of the tree `node` have the same rows, although the shards respond in any order.
bool has_repeatable_rows(const PlanNode& node, const PlanningContext& context);

// Whether equal values of `type` are identical, unlike 1.0 and 1.00.
bool has_unique_representation(TypeId type);

}  // namespace tessera
