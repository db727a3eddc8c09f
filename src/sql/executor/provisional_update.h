#pragma once

#include <optional>

#include "sql/executor/plan.h"

namespace tessera {

// Returns nothing unless the fragment `root` is an UPDATE that can start from provisional versions.
std::optional<ProvisionalUpdate> analyze_provisional_update(const PlanNode& root);

}  // namespace tessera
