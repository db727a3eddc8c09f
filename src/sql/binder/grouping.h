#pragma once

#include "sql/binder/bound_statement.h"
#include "sql/binder/scope.h"

namespace tessera {

// Rewrites `select.outputs` and `select.having`, which use the columns of `scope` and kAggregate
// nodes, to use the output of `select.grouping`. A column that depends on a grouped primary key
// becomes a further group key; any other ungrouped column gives 42803. Calls of GROUPING are
// removed from the aggregates.
void apply_grouping(const Scope& scope, BoundSelect& select);

}  // namespace tessera
