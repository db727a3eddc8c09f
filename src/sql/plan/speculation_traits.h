#pragma once

#include "sql/plan/plan.h"

namespace tessera {

// Whether `root` calls a built-in function, such as clock_timestamp, that reveals when it runs.
bool depends_on_execution_time(const Expression& root);

// The other fields of `plan` must be complete. Also sets `is_increment` in its nodes.
SpeculationTraits analyze_speculation_traits(StatementPlan& plan);

}  // namespace tessera
