#include "sql/binder/grouping.h"

#include <absl/algorithm/container.h>

#include "common/sql_error.h"

namespace tessera {
namespace {

// Whether `keys` include the primary key of the table that has the column `index`.
bool is_grouped_by_primary_key(const Scope& scope, uint32_t index, const ExpressionList& keys) {
  const auto relations = scope.get_relations();
  const auto relation = absl::c_find_if(relations, [&](const Scope::Relation& other) {
    return other.table != nullptr && index >= other.first_column &&
           index < other.first_column + other.table->columns.size();
  });
  if (relation == relations.end() || relation->table->primary_key.empty()) return false;
  return absl::c_all_of(relation->table->primary_key, [&](uint32_t column_index) {
    return absl::c_any_of(keys, [&](const ExpressionPtr& key) {
      return key->kind == ExpressionKind::kColumn &&
             key->index == relation->first_column + column_index;
    });
  });
}

void rewrite_grouped_clauses(BoundSelect& select,
                             absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> rewriter) {
  for (ExpressionPtr* use : list_output_uses(select)) *use = rewrite_expression(*use, rewriter);
  if (select.having) select.having = rewrite_expression(select.having, rewriter);
}

}  // namespace

void apply_grouping(const Scope& scope, BoundSelect& select) {
  ExpressionList& keys = select.grouping->group_keys;
  rewrite_grouped_clauses(select, [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (node->is_row_independent()) return node;
    for (uint32_t index = 0; index < keys.size(); ++index) {
      if (are_expressions_equal(*node, *keys[index])) return make_column(index, node->type);
    }
    if (node->kind != ExpressionKind::kColumn) return nullptr;
    if (!is_grouped_by_primary_key(scope, node->index, keys)) {
      throw SqlError(SqlState::kGroupingError,
                     "column \"{}\" must appear in the GROUP BY clause or be used in an "
                     "aggregate function",
                     scope.format_column(node->index));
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
