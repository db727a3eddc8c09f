#pragma once

#include "sql/planner/planning_context.h"

// ON CONFLICT DO UPDATE with correlated subqueries or stored functions.
namespace tessera {

// Throws 0A000 if such an expression of the clause is volatile, because its calls would not
// alternate with the insertions.
void reject_volatile_conflict_action(const BoundInsert& insert, const PlanningContext& context);
// Sets ConflictAction::deferred if the workers cannot evaluate the clause or the `update_check`.
void defer_conflict_action(BoundInsert& insert, const PlanningContext& context);

}  // namespace tessera
