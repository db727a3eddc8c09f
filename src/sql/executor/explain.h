#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sql/executor/plan.h"

namespace tessera {

// Returns the lines of EXPLAIN for `plan` in a cluster of `shard_count` shards: the operators, the
// number of shards that each Gather visits, and the fragment that it pushes down.
std::vector<std::string> explain_plan(const StatementPlan& plan, uint32_t shard_count);

}  // namespace tessera
