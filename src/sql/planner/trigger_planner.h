#pragma once

#include "sql/planner/planning_context.h"

// The plans of modifications that have triggers. With the root first:
//
//   INSERT          Project (RETURNING) > Trigger > RoutedInsert > Trigger (rows) > the query
//   UPDATE, DELETE  Project > Trigger > KeyedGather (write) > Trigger (rows) > Project (SET) >
//                   Sort > KeyedGather (lock) > the query
//
// The sort has no keys. It locks all rows before the first row trigger, so that a repetition of the
// statement after a lock wait repeats no such trigger. A view has neither the lock nor the write.
namespace tessera {

// Call it before planning. If a statement has several modifications and a trigger, all of them get
// Trigger nodes, which record the order of their rows.
void prepare_combined_modifications(BoundCommand& main_command, PlanningContext& context);

PlanNodePtr plan_with_triggers(BoundInsert& insert, PlanningContext& context);
PlanNodePtr plan_with_triggers(BoundUpdate& update, PlanningContext& context);
PlanNodePtr plan_with_triggers(BoundDelete& deletion, PlanningContext& context);

// planner.cpp. These ignore the triggers, and evaluate RETURNING on the workers.
StatementDefinition plan_node(BoundInsert&& insert, PlanningContext& context);
StatementDefinition plan_node(BoundUpdate&& update, PlanningContext& context);
StatementDefinition plan_node(BoundDelete&& deletion, PlanningContext& context);

}  // namespace tessera
