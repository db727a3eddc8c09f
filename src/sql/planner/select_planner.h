#pragma once

#include "sql/binder/bound_statement.h"

namespace tessera {

// Returns a tree whose root is on the coordinator and outputs the columns of `select`. Each
// operator runs on the workers if they can compute it. Throws SqlError.
PlanNodePtr plan_select(BoundSelect select);

}  // namespace tessera
