#include "sql/binder/bound_statement.h"

#include <absl/algorithm/container.h>

#include "sql/plan/plan_traversal.h"

namespace tessera {

ExpressionUses list_uses(std::span<ExpressionPtr> expressions) {
  ExpressionUses uses;
  for (ExpressionPtr& expression : expressions) uses.push_back(&expression);
  return uses;
}

ExpressionUses list_uses(AggregateNode& grouping) {
  ExpressionUses uses = list_uses(grouping.group_keys);
  for (AggregateCall& aggregate : grouping.aggregates) {
    for (ExpressionPtr& argument : aggregate.arguments) uses.push_back(&argument);
    if (aggregate.filter) uses.push_back(&aggregate.filter);
  }
  return uses;
}

ExpressionUses list_uses(WindowNode& window) {
  ExpressionUses uses = list_uses(window.partition_keys);
  for (SortKey& key : window.order_keys) uses.push_back(&key.expression);
  for (WindowCall& call : window.calls) {
    for (ExpressionPtr& argument : call.arguments) uses.push_back(&argument);
    if (call.filter) uses.push_back(&call.filter);
  }
  return uses;
}

ExpressionUses list_output_uses(BoundSelect& select) {
  ExpressionUses uses = list_uses(select.outputs);
  for (WindowNode& window : select.windows) {
    absl::c_copy(list_uses(window), std::back_inserter(uses));
  }
  for (FunctionScanNode& call : select.set_returning_calls) {
    absl::c_copy(list_uses(call.arguments), std::back_inserter(uses));
  }
  return uses;
}

ExpressionUses list_source_uses(BoundSelect& select) {
  return select.grouping ? list_uses(*select.grouping) : list_output_uses(select);
}

uint32_t count_source_columns(const BoundSource& source) {
  return std::visit(
      Overloaded{
          [](const ValuesNode& values) { return values.rows[0].size(); },
          [](const FunctionScanNode&) { return size_t{1}; },
          [](const VirtualTableNode& table) { return table.relation->columns.size(); },
          [](const BoundTable& table) { return table.relation->columns.size() + 2; },
          [](const std::unique_ptr<BoundSelect>& select) { return select->columns.size(); },
          [](const std::unique_ptr<BoundJoin>& join) {
            return size_t{join->left.column_count} + join->right.column_count;
          },
          [](const std::unique_ptr<BoundSetOperation>& operation) {
            return operation->operands[0].columns.size();
          },
          [](const auto& other) { return size_t{other.column_count}; },
      },
      source);
}

BoundFromItem join_items(BoundFromItem left, BoundFromItem right) {
  BoundFromItem item{.first_column = left.first_column,
                     .column_count = left.column_count + right.column_count};
  item.source =
      std::make_unique<BoundJoin>(BoundJoin{.left = std::move(left), .right = std::move(right)});
  return item;
}

}  // namespace tessera
