#include "sql/planner/query_estimates.h"

#include <absl/algorithm/container.h>

#include "sql/plan/plan_traversal.h"
#include "sql/planner/restrictions.h"

namespace tessera {
namespace {

// For a step of a recursive query, and for RETURNING.
constexpr double kFewRowCount = 10;

RowEstimate estimate_join(const BoundJoin& join, RowEstimate& clause,
                          const PlanningContext& context) {
  const double left_count = estimate_item(join.left, clause, context).row_count;
  const double right_count = estimate_item(join.right, clause, context).row_count;
  clause.row_count = std::max(left_count, right_count);
  const double selectivity = context.estimator.estimate_selectivity(join.condition, clause);
  return {join.kind == JoinKind::kRight
              ? count_joined_rows(JoinKind::kLeft, right_count, left_count * selectivity)
              : count_joined_rows(join.kind, left_count, right_count * selectivity)};
}

RowEstimate estimate_source(const BoundSource& source, const PlanningContext& context) {
  const auto estimate_other = [&](double row_count) {
    return estimate_computed_rows(row_count, count_source_columns(source));
  };
  return std::visit(
      Overloaded{
          [&](const BoundTable& table) { return context.estimator.estimate_table(table.relation); },
          [&](const ValuesNode& values) {
            return estimate_other(static_cast<double>(values.rows.size()));
          },
          [&](const FunctionScanNode& scan) { return estimate_function_rows(scan); },
          [&](const VirtualTableNode& table) { return estimate_virtual_rows(table); },
          [&](const CteScanNode& scan) {
            return context.cte_uses[scan.cte_index].rows.value_or(estimate_other(kFewRowCount));
          },
          [&](const std::unique_ptr<BoundSelect>& select) {
            return estimate_query(*select, context);
          },
          [&](const std::unique_ptr<BoundJoin>& join) {
            RowEstimate rows;
            rows.row_count = estimate_join(*join, rows, context).row_count;
            return rows;
          },
          [&](const std::unique_ptr<BoundSetOperation>& operation) {
            double row_count = 0;
            for (const BoundSelect& operand : operation->operands) {
              row_count += estimate_query(operand, context).row_count;
              if (operation->operation.kind != SetOperationKind::kUnion) break;
            }
            return estimate_other(row_count);
          },
          [&](const auto& /*other*/) { return estimate_other(kFewRowCount); },
      },
      source);
}

}  // namespace

RowEstimate estimate_query(const BoundSelect& select, const PlanningContext& context) {
  const auto* table = std::get_if<BoundTable>(&select.source);
  if (table != nullptr && selects_one_row(*table->relation, select.where))
    return estimate_computed_rows(1, select.columns.size());
  RowEstimate rows = estimate_source(select.source, context);
  context.estimator.filter_rows(select.where, rows);
  if (select.grouping) rows.aggregate_rows(*select.grouping);
  context.estimator.filter_rows(select.having, rows);
  ExpressionList distinct_keys = select.is_distinct ? select.outputs : ExpressionList();
  for (const uint32_t index : select.distinct_on) distinct_keys.push_back(select.outputs[index]);
  if (!distinct_keys.empty()) rows.row_count = rows.count_groups(distinct_keys);
  for (const FunctionScanNode& call : select.set_returning_calls)
    rows.row_count = std::max(rows.row_count, estimate_function_rows(call).row_count);
  rows.limit_rows(select.limit, select.offset);
  rows.project_columns(std::span(select.outputs).first(select.columns.size()));
  return rows;
}

RowEstimate estimate_item(const BoundFromItem& item, RowEstimate& clause,
                          const PlanningContext& context) {
  const auto* join = std::get_if<std::unique_ptr<BoundJoin>>(&item.source);
  if (join != nullptr && !(*join)->has_own_numbering) return estimate_join(**join, clause, context);
  RowEstimate rows = estimate_source(item.source, context);
  rows.columns.resize(item.column_count);
  clause.columns.resize(
      std::max<size_t>(clause.columns.size(), item.first_column + item.column_count));
  absl::c_copy(std::exchange(rows.columns, {}), clause.columns.begin() + item.first_column);
  return rows;
}

void estimate_nested_queries(PlanningContext& context) {
  for (size_t index = 0; index < context.ctes.size(); ++index) {
    if (const auto* select = std::get_if<BoundSelect>(&context.ctes[index].command))
      context.cte_uses[index].rows = estimate_query(*select, context);
  }
  for (uint32_t index = 0; index < context.subqueries.size(); ++index) {
    const BoundSubquery& subquery = context.subqueries[index];
    if (subquery.kind != Subquery::Kind::kIn) continue;
    const RowEstimate rows = estimate_query(subquery.select, context);
    context.estimator.set_value_count(index,
                                      std::min(rows.row_count, rows.columns[0].distinct_count));
  }
}

}  // namespace tessera
