#include "sql/planner/plan_estimates.h"

#include <absl/algorithm/container.h>

#include "sql/planner/estimator.h"
#include "sql/planner/restrictions.h"

namespace tessera {
namespace {

// Applies to physical operators what query_estimates.h applies to the clauses of a query.
class PlanEstimator {
 public:
  PlanEstimator(const StatementPlan& plan, const BindingContext& context)
      : plan_(plan), estimator_(context) {}

  RowCountEstimates estimate_trees() {
    for (uint32_t index = 0; index < plan_.subqueries.size(); ++index) {
      const PlanNodePtr& root = plan_.subqueries[index].root;
      if (root) estimator_.set_value_count(index, estimate_tree(*root).row_count);
    }
    for (const CtePlan& cte : plan_.ctes) {
      if (cte.root) estimate_tree(*cte.root);
    }
    estimate_tree(*plan_.root);
    RowCountEstimates row_counts;
    for (const auto& [node, rows] : estimates_) row_counts[node] = rows.row_count;
    return row_counts;
  }

 private:
  RowEstimate estimate_tree(const PlanNode& node) {
    if (const auto known = estimates_.find(&node); known != estimates_.end()) return known->second;
    RowEstimate rows = node.inputs.empty() ? RowEstimate() : estimate_tree(*node.inputs[0]);
    std::visit([&](const auto& operation) { apply_operation(operation, node, rows); },
               node.operation);
    for (const PlanNodePtr& input : node.inputs) estimate_tree(*input);
    rows.columns.resize(count_output_columns(node), {nullptr, std::max(1.0, rows.row_count)});
    return estimates_[&node] = rows;
  }

  // Replaces `rows`, which are those of the first input of `node`, with its own.
  template <typename Operation>
  void apply_operation(const Operation& operation, const PlanNode& node, RowEstimate& rows) {
    if constexpr (std::is_same_v<Operation, ScanNode>) {
      if (operation.reads_input_keys) return;
      rows = estimator_.estimate_table(operation.relation);
      estimator_.filter_rows(operation.filter, rows);
      if (selects_one_row(*operation.relation, operation.filter)) rows.row_count = 1;
    } else if constexpr (std::is_same_v<Operation, ValuesNode>) {
      rows.row_count = static_cast<double>(operation.rows.size());
    } else if constexpr (std::is_same_v<Operation, FunctionScanNode>) {
      rows = estimate_function_rows(operation);
    } else if constexpr (std::is_same_v<Operation, VirtualTableNode>) {
      rows = estimate_virtual_rows(operation);
    } else if constexpr (std::is_same_v<Operation, CteScanNode>) {
      rows = estimate_tree(*plan_.ctes[operation.cte_index].root);
    } else if constexpr (std::is_same_v<Operation, BroadcastScanNode>) {
      rows = estimate_tree(*plan_.subqueries[operation.subquery_index].root);
    } else if constexpr (std::is_same_v<Operation, WorkTableNode>) {
      rows = work_tables_[operation.work_table_index];
    } else if constexpr (std::is_same_v<Operation, ForEachChunkNode>) {
      work_tables_[operation.work_table_index] = rows;
      rows = estimate_tree(*node.inputs[1]);
    } else if constexpr (std::is_same_v<Operation, FilterNode>) {
      estimator_.filter_rows(operation.condition, rows);
    } else if constexpr (std::is_same_v<Operation, ProjectNode>) {
      rows.project_columns(operation.expressions);
    } else if constexpr (std::is_same_v<Operation, AggregateNode>) {
      if (operation.mode != AggregateMode::kFinal) rows.aggregate_rows(operation);
    } else if constexpr (std::is_same_v<Operation, DistinctNode>) {
      rows.row_count = rows.count_groups(operation.keys);
    } else if constexpr (std::is_same_v<Operation, LimitNode>) {
      if (!operation.is_partial) return rows.limit_rows(operation.count, operation.offset);
      rows.row_count =
          std::min(rows.row_count, count_limited_rows(operation.count, operation.offset));
    } else if constexpr (std::is_same_v<Operation, SetOperationNode>) {
      for (size_t index = 1;
           index < node.inputs.size() && operation.kind == SetOperationKind::kUnion; ++index)
        rows.row_count += estimate_tree(*node.inputs[index]).row_count;
    } else if constexpr (std::is_base_of_v<JoinDefinition, Operation>) {
      const auto* join = std::get_if<JoinNode>(&node.operation);
      join_rows(operation, join != nullptr ? std::span(join->keys) : std::span<const JoinKey>(),
                *node.inputs[1], rows);
    }
  }

  void join_rows(const JoinDefinition& join, std::span<const JoinKey> keys,
                 const PlanNode& right_input, RowEstimate& rows) {
    const auto count_values = [&](const JoinKey& key) {
      return key.key_set_index ? rows.count_groups({&key.left, 1})
                               : rows.get_column(*key.left).distinct_count;
    };
    for (const JoinKey& key : keys) {
      if (key.key_set_index) estimator_.set_value_count(*key.key_set_index, count_values(key));
    }
    const RowEstimate right = estimate_tree(right_input);
    double match_count = right.row_count;
    for (const JoinKey& key : keys)
      match_count /= std::max(count_values(key), right.get_column(*key.right).distinct_count);
    RowEstimate pairs = rows;
    absl::c_copy(right.columns, std::back_inserter(pairs.columns));
    match_count *= estimator_.estimate_selectivity(join.condition, pairs);
    rows = {count_joined_rows(join.kind, rows.row_count, match_count)};
    for (const uint32_t index : join.output_columns) rows.columns.push_back(pairs.columns[index]);
  }

  const StatementPlan& plan_;
  Estimator estimator_;
  absl::flat_hash_map<const PlanNode*, RowEstimate> estimates_;
  absl::flat_hash_map<uint32_t, RowEstimate> work_tables_;
};

}  // namespace

RowCountEstimates estimate_plan_rows(const StatementPlan& plan, const BindingContext& context) {
  return PlanEstimator(plan, context).estimate_trees();
}

}  // namespace tessera
