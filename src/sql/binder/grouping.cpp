#include "sql/binder/grouping.h"

#include <absl/algorithm/container.h>

#include "common/sql_error.h"
#include "sql/functions/internal_functions.h"

namespace tessera {
namespace {

// Whether all sets of `grouping` include the primary key of the table that has the column `index`.
bool is_grouped_by_primary_key(const Scope& scope, uint32_t index, const AggregateNode& grouping) {
  const auto relations = scope.get_relations();
  const auto relation = absl::c_find_if(relations, [&](const Scope::Relation& other) {
    return other.table != nullptr && index >= other.first_column &&
           index < other.first_column + other.table->columns.size();
  });
  if (relation == relations.end() || relation->table->primary_key.empty()) return false;
  return absl::c_all_of(relation->table->primary_key, [&](uint32_t column_index) {
    const auto key = absl::c_find_if(grouping.group_keys, [&](const ExpressionPtr& other) {
      const auto is_key_column = [&](const ExpressionPtr& column) {
        return column->kind == ExpressionKind::kColumn &&
               column->index == relation->first_column + column_index;
      };
      // A comparison of ctid also reads its key: see derive_key_operands.
      return is_key_column(other) ||
             (other->kind == ExpressionKind::kCall && other->function->name == kMakeRowAddress &&
              absl::c_any_of(other->children, is_key_column));
    });
    return key != grouping.group_keys.end() &&
           absl::c_none_of(grouping.omitted_keys, [&](const auto& indexes) {
             return absl::c_linear_search(indexes, key - grouping.group_keys.begin());
           });
  });
}

// Returns the result of GROUPING(`arguments`), computed from the number of the set.
ExpressionPtr build_grouping_mask(const ExpressionList& arguments, const AggregateNode& grouping) {
  const auto make_integer = [](size_t number) {
    return make_constant(Value::from_integer(static_cast<int64_t>(number)), TypeId::kInt4);
  };
  std::vector<size_t> masks(grouping.omitted_keys.size());
  for (const ExpressionPtr& argument : arguments) {
    const auto keys = std::span(grouping.group_keys).subspan(masks.empty() ? 0 : 1);
    const auto key = absl::c_find_if(
        keys, [&](const ExpressionPtr& other) { return are_expressions_equal(*other, *argument); });
    if (key == keys.end()) {
      throw SqlError(SqlState::kGroupingError,
                     "arguments to GROUPING must be grouping expressions of the associated query "
                     "level");
    }
    for (size_t index = 0; index < masks.size(); ++index) {
      const bool is_omitted =
          absl::c_linear_search(grouping.omitted_keys[index], 1 + key - keys.begin());
      masks[index] = 2 * masks[index] + (is_omitted ? 1 : 0);
    }
  }
  ExpressionList branches;
  for (size_t index = 0; index < masks.size(); ++index) {
    if (masks[index] == 0) continue;
    branches.push_back(make_expression(ExpressionKind::kInList, TypeId::kBool,
                                       {make_column(0, TypeId::kInt4), make_integer(index)}));
    branches.push_back(make_integer(masks[index]));
  }
  branches.push_back(make_integer(0));
  if (branches.size() == 1) return branches[0];
  return make_expression(ExpressionKind::kCase, TypeId::kInt4, std::move(branches));
}

void rewrite_grouped_clauses(BoundSelect& select,
                             absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> rewriter) {
  for (ExpressionPtr* use : list_output_uses(select)) *use = rewrite_expression(*use, rewriter);
  if (select.having) select.having = rewrite_expression(select.having, rewriter);
}

}  // namespace

void apply_grouping(const Scope& scope, BoundSelect& select) {
  ExpressionList& keys = select.grouping->group_keys;
  std::vector<AggregateCall>& calls = select.grouping->aggregates;
  ExpressionList results;
  for (const AggregateCall& call : calls) {
    results.push_back(
        call.function == nullptr ? build_grouping_mask(call.arguments, *select.grouping) : nullptr);
  }
  rewrite_grouped_clauses(select, [&](const ExpressionPtr& node) -> ExpressionPtr {
    // A grouping set can replace any key with NULL, but a constant never stands for a key.
    const bool has_sets = !select.grouping->omitted_keys.empty();
    if (has_sets ? node->kind == ExpressionKind::kConstant : node->is_row_independent())
      return node;
    for (uint32_t index = 0; index < keys.size(); ++index) {
      if (are_expressions_equal(*node, *keys[index])) return make_column(index, node->type);
    }
    if (node->kind != ExpressionKind::kColumn) return nullptr;
    if (!is_grouped_by_primary_key(scope, node->index, *select.grouping)) {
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
    if (results[node->index]) return results[node->index];
    return make_column(
        keys.size() + std::count(results.begin(), results.begin() + node->index, nullptr),
        node->type);
  });
  std::erase_if(calls, [](const AggregateCall& call) { return call.function == nullptr; });
}

}  // namespace tessera
