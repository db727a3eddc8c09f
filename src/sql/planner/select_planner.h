#pragma once

#include "sql/planner/pipeline.h"
#include "sql/planner/planning_context.h"

namespace tessera {

// Returns a pipeline that outputs the columns of `select`. Each operator runs on the workers if
// they can compute it. Throws SqlError.
Pipeline plan_query(BoundSelect select, PlanningContext& context,
                    RowDemand demand = RowDemand::kAllRows);

// The same, as a tree whose root is on the coordinator.
PlanNodePtr plan_select(BoundSelect select, PlanningContext& context,
                        RowDemand demand = RowDemand::kAllRows);

}  // namespace tessera
