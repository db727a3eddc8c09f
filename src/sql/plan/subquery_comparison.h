#pragma once

#include "sql/plan/expression.h"

namespace tessera {

// Whether `conjunct` is an IN that a concurrently updated row fails if its operand has changed.
inline bool is_joined_test(const Expression& conjunct) {
  return conjunct.kind == ExpressionKind::kInSubquery && conjunct.value.is_true();
}

// Whether `conjunct` is an IN that compares a changed operand with all rows of its subquery.
inline bool is_rescanned_test(const Expression& conjunct) {
  return conjunct.kind == ExpressionKind::kInSubquery && !conjunct.value.is_null() &&
         !conjunct.value.get_bool();
}

// Whether `condition` compares an operand with the rows of an uncorrelated subquery, through IN or
// ANY, and that operand has a column for whose index `is_selected` returns true. Ignores ALL, the
// tests below NOT or OR and each is_rescanned_test, which always use all rows of the subquery.
inline bool has_subquery_operand_column(const Expression& condition,
                                        absl::FunctionRef<bool(uint32_t)> is_selected) {
  using enum ExpressionKind;
  if (!condition.contains_kind(kInSubquery) && !condition.contains_kind(kSubquery)) return false;
  if (condition.kind == kNot || condition.kind == kOr) return false;
  bool is_found = false;
  // The binder reduces the subquery of `x <= ANY (SELECT ...)` to an array of its extremes.
  if ((condition.kind == kInSubquery && !is_rescanned_test(condition)) ||
      (condition.kind == kArrayComparison && condition.index == 0 &&
       condition.children[1]->kind == kSubquery)) {
    visit_expression(*condition.children[0], [&](const Expression& node) {
      is_found = is_found || (node.kind == kColumn && is_selected(node.index));
    });
  }
  for (const ExpressionPtr& child : condition.children)
    is_found = is_found || has_subquery_operand_column(*child, is_selected);
  return is_found;
}

}  // namespace tessera
