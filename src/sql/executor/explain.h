#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sql/plan/plan.h"

namespace tessera {

struct NodeStatistics;
struct PlanStatistics;

using RowCountEstimates = absl::flat_hash_map<const PlanNode*, double>;

struct NodeDescription {
  std::string title;
  std::vector<std::pair<std::string, std::string>> properties{};
  std::vector<NodeDescription> inputs{};
  // Null unless the node has been measured.
  const NodeStatistics* statistics = nullptr;
  const PlanNode* plan_node = nullptr;
};

struct PlanDescription {
  NodeDescription root;
  // Subqueries and WITH queries, with their names.
  std::vector<std::pair<std::string, NodeDescription>> subplans{};
};

// Describes `plan` in a cluster of `shard_count` shards: the operators, the number of shards that
// each Gather visits, and the fragment that it pushes down. `statistics` can be null.
PlanDescription describe_plan(const StatementPlan& plan, uint32_t shard_count,
                              const PlanStatistics* statistics);

struct ExplainOptions {
  // If not null, the operators on the coordinator show what they have done.
  const PlanStatistics* statistics = nullptr;
  bool shows_timing = true;
  std::optional<Duration> execution_time = std::nullopt;
  RowCountEstimates estimates{};
  std::vector<std::string> suggested_indexes{};
};

// Return the lines of EXPLAIN, and the value of EXPLAIN (FORMAT JSON).
std::vector<std::string> explain_plan(const StatementPlan& plan, uint32_t shard_count,
                                      const ExplainOptions& options = {});
std::string explain_plan_as_json(const StatementPlan& plan, uint32_t shard_count,
                                 const ExplainOptions& options);

}  // namespace tessera
