#include "sql/planner/fetch_conditions.h"

#include <memory>
#include <utility>

#include "sql/plan/session_accesses.h"
#include "sql/planner/conditions.h"
#include "sql/planner/rewrite_safety.h"

namespace tessera {
namespace {

// Returns null unless `source` is a join that has the column numbers of its query.
BoundJoin* find_nested_join(const BoundSource& source) {
  const auto* join = std::get_if<std::unique_ptr<BoundJoin>>(&source);
  return join != nullptr && !(*join)->has_own_numbering ? join->get() : nullptr;
}

bool uses_several_items(const ExpressionPtr& condition, const BoundSource& source) {
  ColumnSet columns;
  collect_columns(condition, columns);
  for (const BoundJoin* join = find_nested_join(source); join != nullptr;) {
    size_t left_count = 0;
    for (const auto& [index, column] : columns) left_count += join->left.has_column(index) ? 1 : 0;
    if (left_count > 0 && left_count < columns.size()) return true;
    join = find_nested_join((left_count > 0 ? join->left : join->right).source);
  }
  return false;
}

bool has_lateral_item(const BoundSource& source) {
  const auto* join = std::get_if<std::unique_ptr<BoundJoin>>(&source);
  const auto is_lateral = [](const BoundFromItem& item) {
    return !item.lateral_bindings.empty() || has_lateral_item(item.source);
  };
  return join != nullptr && (is_lateral((*join)->left) || is_lateral((*join)->right));
}

}  // namespace

bool depends_on_fetch(const ExpressionPtr& expression, const BoundSelect& select,
                      const PlanningContext& context) {
  return expression->can_suspend() ||
         (context.is_cursor && !select.lock_policy && reads_time_settings(expression));
}

ExpressionPtr take_fetch_conditions(BoundSelect& select, const PlanningContext& context) {
  // A conjunct can guard a later join or conjunct, which must not fail for the rows that it
  // removes.
  if (has_lateral_item(select.source)) return nullptr;
  ExpressionPtr result;
  const auto is_selected = [&](const ExpressionPtr& conjunct) {
    const bool is_join_key = is_equality_test(*conjunct) && !find_tested_operand(*conjunct);
    return !is_join_key && is_movable(*conjunct) &&
           (depends_on_fetch(conjunct, select, context) || (result && !cannot_fail(conjunct))) &&
           uses_several_items(conjunct, select.source);
  };
  const auto move_conjuncts = [&](ExpressionPtr& condition) {
    ExpressionList conjuncts;
    append_conjuncts(condition, conjuncts);
    ExpressionList remaining_conjuncts;
    for (ExpressionPtr& conjunct : conjuncts) {
      if (is_selected(conjunct)) {
        add_conjunct(std::move(conjunct), result);
      } else {
        remaining_conjuncts.push_back(std::move(conjunct));
      }
    }
    condition = make_conjunction(std::move(remaining_conjuncts));
  };
  if (BoundJoin* join = find_nested_join(select.source);
      join != nullptr && join->kind == JoinKind::kInner)
    move_conjuncts(join->condition);
  move_conjuncts(select.where);
  return result;
}

}  // namespace tessera
