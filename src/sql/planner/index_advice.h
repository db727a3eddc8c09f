#pragma once

#include <string>
#include <vector>

#include "sql/binder/binding_context.h"
#include "sql/plan/plan.h"

// Finds the scans that ask every worker, and the global indexes that would avoid that.
namespace tessera {

bool asks_all_workers(const StatementPlan& plan);

// Returns a CREATE INDEX statement for each such scan whose equalities select few rows according to
// the statistics of `context`.
std::vector<std::string> suggest_global_indexes(const StatementPlan& plan,
                                                const BindingContext& context);

}  // namespace tessera
