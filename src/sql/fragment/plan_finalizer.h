#pragma once

#include <memory>

#include "sql/plan/plan.h"

namespace tessera {

// Serializes the fragments of `definition`. Throws 0A000 for a misplaced session call.
std::shared_ptr<const StatementPlan> create_statement_plan(StatementDefinition definition);

}  // namespace tessera
