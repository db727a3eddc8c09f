#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>

#include "sql/executor/operator.h"

namespace tessera {

// The totals over all runs of one plan node.
struct NodeStatistics {
  uint64_t run_count = 0;
  uint64_t row_count = 0;
  // Includes its inputs.
  Duration duration{};
  uint64_t request_count = 0;
  // The sum over the requests.
  uint64_t shard_count = 0;
};

// What the coordinator's operators have done in one execution, for EXPLAIN ANALYZE.
struct PlanStatistics {
  // The plan that has run, which can be a fallback.
  std::shared_ptr<const StatementPlan> plan;
  absl::node_hash_map<const PlanNode*, NodeStatistics> nodes;
};

// Returns an operator that behaves like `source`, the operator of `node`, and adds to
// `context.statistics`.
OperatorPtr create_measuring_operator(const PlanNode& node, OperatorPtr source,
                                      ExecutionContext& context);

}  // namespace tessera
