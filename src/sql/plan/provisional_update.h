#pragma once

#include <optional>

#include "sql/plan/plan.h"

namespace tessera {

// Returns nothing unless the fragment `root` is an UPDATE that can start from provisional versions.
std::optional<ProvisionalUpdate> analyze_provisional_update(const PlanNode& root);

}  // namespace tessera
