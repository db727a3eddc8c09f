#pragma once

#include "sql/plan/plan.h"

namespace tessera {

// PostgreSQL passes each row through the whole plan before it computes the next one. Sets
// PlanNode::is_row_by_row on each node whose rows come from a call with side effects. A tree whose
// only such call is nextval keeps its batches, unless a call above it can observe them.
void enforce_evaluation_order(StatementPlan& plan);

}  // namespace tessera
