#pragma once

#include "sql/plan/plan.h"

namespace tessera {

// Returns StatementPlan::point_source for a `plan` that is otherwise complete.
const PlanNode* find_point_source(const StatementPlan& plan);

}  // namespace tessera
