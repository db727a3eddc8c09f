#pragma once

#include "sql/planner/planning_context.h"

namespace tessera {

// Replaces the columns of the FROM items that have one known row with their values, so that a scan
// can use those. Removes such an item if it is the first of two, or the last. This is the usual
// form of a text search: FROM documents, to_tsquery($1) AS query WHERE terms @@ query.
void inline_constant_sources(BoundSelect& select, PlanningContext& context);

}  // namespace tessera
