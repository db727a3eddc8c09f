#include "sql/binder/grouping.h"

#include <absl/algorithm/container.h>

#include "common/sql_error.h"

namespace tessera {
namespace {

bool is_grouped_by_primary_key(const BoundSelect& select) {
  const auto* table = std::get_if<BoundTable>(&select.source);
  if (table == nullptr || table->relation->primary_key.empty()) return false;
  return absl::c_all_of(table->relation->primary_key, [&](uint32_t column_index) {
    return absl::c_any_of(select.grouping->group_keys, [&](const ExpressionPtr& key) {
      return key->kind == ExpressionKind::kColumn && key->index == column_index;
    });
  });
}

void rewrite_grouped_clauses(BoundSelect& select,
                             absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> rewriter) {
  for (ExpressionPtr& output : select.outputs) output = rewrite_expression(output, rewriter);
  if (select.having) select.having = rewrite_expression(select.having, rewriter);
}

}  // namespace

void apply_grouping(const Scope& scope, BoundSelect& select) {
  ExpressionList& keys = select.grouping->group_keys;
  const bool allows_any_column = is_grouped_by_primary_key(select);
  rewrite_grouped_clauses(select, [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (node->is_row_independent()) return node;
    for (uint32_t index = 0; index < keys.size(); ++index) {
      if (are_expressions_equal(*node, *keys[index])) return make_column(index, node->type);
    }
    if (node->kind != ExpressionKind::kColumn) return nullptr;
    if (!allows_any_column) {
      const Scope::Column& column = scope.get_column(node->index);
      throw SqlError(SqlState::kGroupingError,
                     "column \"{}.{}\" must appear in the GROUP BY clause or be used in an "
                     "aggregate function",
                     column.relation_name, column.name);
    }
    keys.push_back(node);
    return make_column(keys.size() - 1, node->type);
  });
  // The aggregates follow the keys, whose number is known only now.
  rewrite_grouped_clauses(select, [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (node->kind != ExpressionKind::kAggregate) return nullptr;
    return make_column(keys.size() + node->index, node->type);
  });
}

}  // namespace tessera
