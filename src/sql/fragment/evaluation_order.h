#pragma once

#include "sql/plan/plan.h"

namespace tessera {

// PostgreSQL passes each row through the whole plan before it computes the next one. Sets
// PlanNode::is_row_by_row where a batch would change the result of a session call, as between a
// nextval and a currval above it.
void enforce_evaluation_order(StatementPlan& plan);

}  // namespace tessera
