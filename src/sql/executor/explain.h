#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sql/plan/plan.h"

namespace tessera {

struct PlanStatistics;

struct ExplainOptions {
  // If not null, the operators on the coordinator show what they have done.
  const PlanStatistics* statistics = nullptr;
  bool shows_timing = true;
};

// Returns the lines of EXPLAIN for `plan` in a cluster of `shard_count` shards: the operators, the
// number of shards that each Gather visits, and the fragment that it pushes down.
std::vector<std::string> explain_plan(const StatementPlan& plan, uint32_t shard_count,
                                      const ExplainOptions& options = {});

}  // namespace tessera
