#pragma once

#include "sql/planner/pipeline.h"
#include "sql/planner/planning_context.h"

// PostgreSQL postpones the volatile and set-returning outputs of a query until after its sort.
// These functions place the calls of a select list so that they run as often and in that order.

namespace tessera {

// Like Pipeline::compute_uses. A volatile expression within `later_uses` also gets the value of
// the first equal key.
void compute_shared_keys(const ExpressionUses& key_uses, const ExpressionUses& later_uses,
                         Pipeline& pipeline);

// Returns the outputs with side effects that precede the sort although they are no sort keys.
// PostgreSQL ignores the volatility of a subquery, and postpones it only for its cost.
ExpressionUses list_early_outputs(BoundSelect& select, const PlanningContext& context,
                                  RowDemand demand);

// Computes `early_outputs`, and makes the postponed outputs of `select` use the values of the
// volatile sort keys that they contain. Does nothing while a sort key has a set-returning call.
void compute_outputs_before_sort(BoundSelect& select, const ExpressionUses& early_outputs,
                                 Pipeline& pipeline);

// Whether `select` has a sort that precedes its set-returning calls.
bool is_expanded_after_sort(const BoundSelect& select);

// Returns the outputs with side effects that PostgreSQL evaluates together with the set-returning
// calls of `select`, and therefore once more for each input row when those calls have ended.
ExpressionUses list_effects_beside_sets(BoundSelect& select);

// Moves the set-returning calls of `select` into an operator on the coordinator.
void add_set_returning_calls(BoundSelect& select, bool reads_on_demand, Pipeline& pipeline);

}  // namespace tessera
