#pragma once

#include "sql/binder/binding_context.h"
#include "sql/executor/explain.h"

namespace tessera {

// Returns the expected rows of one run of each operator of `plan`, on all shards together.
RowCountEstimates estimate_plan_rows(const StatementPlan& plan, const BindingContext& context);

}  // namespace tessera
