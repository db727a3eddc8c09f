#include "sql/planner/conditions.h"

#include <absl/algorithm/container.h>

#include "common/sql_error.h"
#include "sql/planner/row_demand.h"

namespace tessera {
namespace {

// Propagation is an optimization, so it stops at these sizes instead of becoming quadratic.
constexpr size_t kMaxFactCount = 512;
constexpr size_t kMaxEqualityCount = 512;

}  // namespace

bool propagates_nulls(const Expression& expression, const BoundFromItem& item) {
  const ExpressionList& children = expression.children;
  switch (expression.kind) {
    case ExpressionKind::kColumn:
      return item.has_column(expression.index);
    case ExpressionKind::kCall:
      return expression.function->is_strict && absl::c_any_of(children, [&](const auto& child) {
               return propagates_nulls(*child, item);
             });
    case ExpressionKind::kCast:
    case ExpressionKind::kNot:
    case ExpressionKind::kInList:
      return propagates_nulls(*children[0], item);
    default:
      return false;
  }
}

void collect_columns(const ExpressionPtr& expression, ColumnSet& columns) {
  if (!expression || !expression->contains_kind(ExpressionKind::kColumn)) return;
  if (expression->kind == ExpressionKind::kColumn)
    columns.try_emplace(expression->index, expression);
  for (const ExpressionPtr& child : expression->children) collect_columns(child, columns);
}

ExpressionPtr replace_columns(const ExpressionPtr& expression,
                              absl::FunctionRef<ExpressionPtr(const Expression&)> replacer) {
  return rewrite_expression(expression, [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (!node->contains_kind(ExpressionKind::kColumn)) return node;
    return node->kind == ExpressionKind::kColumn ? replacer(*node) : nullptr;
  });
}

ExpressionPtr shift_columns(const ExpressionPtr& expression, int64_t offset) {
  if (offset == 0) return expression;
  return replace_columns(expression, [&](const Expression& column) {
    return make_column(column.index + offset, column.type);
  });
}

void append_conjuncts(const ExpressionPtr& condition, ExpressionList& conjuncts) {
  if (!condition) return;
  if (condition->kind != ExpressionKind::kAnd) return conjuncts.push_back(condition);
  for (const ExpressionPtr& child : condition->children) append_conjuncts(child, conjuncts);
}

void add_conjunct(ExpressionPtr conjunct, ExpressionPtr& condition) {
  ExpressionList conjuncts;
  append_conjuncts(condition, conjuncts);
  conjuncts.push_back(std::move(conjunct));
  condition = make_conjunction(std::move(conjuncts));
}

bool needs_coordinator(const Expression& expression) {
  if (!expression.can_suspend()) return false;
  if (expression.is_row_independent() && !expression.contains_kind(ExpressionKind::kVariable)) {
    return false;
  }
  return expression.kind == ExpressionKind::kSessionCall ||
         expression.kind == ExpressionKind::kSubplan ||
         absl::c_any_of(expression.children,
                        [](const ExpressionPtr& child) { return needs_coordinator(*child); });
}

bool is_movable(const Expression& expression) {
  return expression.volatility != Volatility::kVolatile && !needs_coordinator(expression);
}

size_t find_equal_expression(const ExpressionList& expressions, const Expression& expression) {
  const auto is_equal = [&](const ExpressionPtr& other) {
    return are_expressions_equal(*other, expression);
  };
  return absl::c_find_if(expressions, is_equal) - expressions.begin();
}

void replace_calls(const ExpressionUses& uses, ExpressionKind kind,
                   absl::FunctionRef<std::optional<uint32_t>(uint32_t)> find_index) {
  for (ExpressionPtr* use : uses) {
    *use = rewrite_expression(*use, [&](const ExpressionPtr& node) -> ExpressionPtr {
      if (!node->contains_kind(kind)) return node;
      const std::optional<uint32_t> index =
          node->kind == kind ? find_index(node->index) : std::nullopt;
      return index ? make_column(*index, node->type) : nullptr;
    });
  }
}

bool has_row_per_source_row(const BoundSelect& select) {
  return !select.grouping && select.windows.empty() && select.set_returning_calls.empty() &&
         !select.is_distinct && select.distinct_on.empty() && !select.lock_policy;
}

void guard_filtered_arguments(ExpressionList& arguments, const ExpressionPtr& filter) {
  if (filter == nullptr) return;
  for (ExpressionPtr& argument : arguments) {
    if (argument->children.empty() && !has_effectful_call(argument)) continue;
    if (filter->volatility == Volatility::kVolatile) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "a volatile FILTER is not supported together with grouping sets, a correlated "
                     "subquery or a session function");
    }
    const DataType type = argument->type;
    argument =
        make_expression(ExpressionKind::kCase, type, {filter, argument, make_constant({}, type)});
  }
}

std::vector<SortKey> list_sort_keys(const BoundSelect& select) {
  std::vector<SortKey> keys;
  keys.reserve(select.order_by.size());
  for (const BoundSortKey& key : select.order_by)
    keys.push_back({select.outputs[key.output_index], key.is_descending, key.is_nulls_first});
  return keys;
}

const Expression* find_plain_column(const Expression& expression) {
  if (expression.kind == ExpressionKind::kCast && expression.cast.is_identity()) {
    return find_plain_column(*expression.children[0]);
  }
  return expression.kind == ExpressionKind::kColumn ? &expression : nullptr;
}

bool is_equality_test(const Expression& condition) {
  return condition.kind == ExpressionKind::kCall &&
         condition.function->comparison == ComparisonKind::kEqual;
}

std::optional<size_t> find_tested_operand(const Expression& condition) {
  const ExpressionList& operands = condition.children;
  const auto is_constant = [](const ExpressionPtr& operand) {
    return operand->is_row_independent();
  };
  const bool is_comparison =
      condition.kind == ExpressionKind::kCall && condition.function->comparison;
  if (is_comparison && is_constant(operands[0])) return 1;
  if ((is_comparison || condition.kind == ExpressionKind::kInList ||
       condition.kind == ExpressionKind::kInSubquery) &&
      std::all_of(operands.begin() + 1, operands.end(), is_constant)) {
    return 0;
  }
  return std::nullopt;
}

std::optional<size_t> find_key_operand(const Expression& condition) {
  if (!is_equality_test(condition) || !is_movable(condition)) return std::nullopt;
  const std::optional<size_t> index = find_tested_operand(condition);
  return index && find_plain_column(*condition.children[*index]) != nullptr ? index : std::nullopt;
}

ExpressionList list_lookup_conditions(const ExpressionPtr& condition) {
  ExpressionList conjuncts;
  append_conjuncts(condition, conjuncts);
  ExpressionList lookups;
  for (const ExpressionPtr& conjunct : conjuncts) {
    const std::optional<size_t> side = find_tested_operand(*conjunct);
    const Expression* column = side ? find_plain_column(*conjunct->children[*side]) : nullptr;
    if (column == nullptr || needs_coordinator(*conjunct)) continue;
    if (conjunct->kind == ExpressionKind::kCall && !is_equality_test(*conjunct)) continue;
    Expression lookup = *conjunct;
    std::swap(lookup.children[0], lookup.children[*side]);
    lookup.children[0] = make_column(column->index, column->type);
    lookups.push_back(make_expression(std::move(lookup)));
  }
  return lookups;
}

bool rejects_nulls(const Expression& condition, const BoundFromItem& item) {
  const ExpressionList& children = condition.children;
  const auto is_rejecting = [&](const ExpressionPtr& child) { return rejects_nulls(*child, item); };
  switch (condition.kind) {
    case ExpressionKind::kAnd:
      return absl::c_any_of(children, is_rejecting);
    case ExpressionKind::kOr:
      return absl::c_all_of(children, is_rejecting);
    // An unrestricted key set accepts NULL, but its join then discards the row.
    case ExpressionKind::kInSubquery:
    case ExpressionKind::kIsTrue:
    case ExpressionKind::kIsFalse:
      return propagates_nulls(*children[0], item);
    case ExpressionKind::kNot:
      return propagates_nulls(
          children[0]->kind == ExpressionKind::kIsNull ? *children[0]->children[0] : condition,
          item);
    default:
      return propagates_nulls(condition, item);
  }
}

ExpressionList propagate_equalities(const ExpressionList& facts, const ExpressionList& conditions,
                                    absl::FunctionRef<bool(uint32_t)> is_target) {
  // A column, and an operand that equals it.
  struct Equality {
    uint32_t column_index;
    uint32_t other_index;
    ExpressionPtr other_operand;
  };
  std::vector<Equality> equalities;
  for (const ExpressionPtr& condition : conditions) {
    if (!is_equality_test(*condition) || equalities.size() >= kMaxEqualityCount) continue;
    const Expression* left = find_plain_column(*condition->children[0]);
    const Expression* right = find_plain_column(*condition->children[1]);
    if (left == nullptr || right == nullptr) continue;
    equalities.push_back({left->index, right->index, condition->children[1]});
    equalities.push_back({right->index, left->index, condition->children[0]});
  }
  ExpressionList results;
  for (const ExpressionPtr& fact : facts) {
    const std::optional<size_t> operand_index = find_tested_operand(*fact);
    if (!operand_index || !is_movable(*fact) || results.size() >= kMaxFactCount) continue;
    const Expression* column = find_plain_column(*fact->children[*operand_index]);
    if (column == nullptr) continue;
    std::vector<uint32_t> equal_columns = {column->index};
    for (size_t index = 0; index < equal_columns.size(); ++index) {
      for (const auto& [column_index, other_index, other_operand] : equalities) {
        if (column_index != equal_columns[index] || !is_target(other_index) ||
            absl::c_linear_search(equal_columns, other_index)) {
          continue;
        }
        equal_columns.push_back(other_index);
        Expression result = *fact;
        result.children[*operand_index] = other_operand;
        results.push_back(make_expression(std::move(result)));
      }
    }
  }
  return results;
}

}  // namespace tessera
