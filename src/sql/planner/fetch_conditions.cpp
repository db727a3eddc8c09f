#include "sql/planner/fetch_conditions.h"

#include <algorithm>
#include <memory>
#include <span>
#include <utility>
#include <vector>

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

// Whether `source` computes its rows before any condition of the enclosing query.
bool precedes_conditions(const BoundSource& source) {
  const auto* select = std::get_if<std::unique_ptr<BoundSelect>>(&source);
  if (select == nullptr) return std::holds_alternative<FunctionScanNode>(source);
  return (*select)->limit || (*select)->is_function_item ||
         (precedes_conditions((*select)->source) &&
          std::ranges::all_of((*select)->outputs, cannot_fail));
}

// Whether PostgreSQL runs the LATERAL item `source` once for each outer row in every plan. It can
// turn other subqueries into joins.
bool is_evaluated_per_row(const BoundSource& source) {
  if (const auto* operation = std::get_if<std::unique_ptr<BoundSetOperation>>(&source))
    return !(*operation)->is_simple_union_all;
  const auto* subquery = std::get_if<std::unique_ptr<BoundSelect>>(&source);
  if (subquery == nullptr) return std::holds_alternative<FunctionScanNode>(source);
  const BoundSelect& select = **subquery;
  return select.is_function_item || select.limit || select.offset || select.grouping ||
         select.is_distinct || !select.distinct_on.empty() || !select.windows.empty() ||
         !select.order_by.empty() || is_evaluated_per_row(select.source);
}

bool is_join_key(const Expression& conjunct) {
  return is_equality_test(conjunct) && !find_tested_operand(conjunct);
}

// Whether the WHERE or a join of `select` has a conjunct that can follow a condition over several
// items, and can fail for a row which that condition removes.
bool has_fallible_join_conjunct(const BoundSelect& select) {
  ExpressionList conjuncts;
  append_conjuncts(select.where, conjuncts);
  size_t join_count = 0;
  for (std::vector sources{&select.source}; !sources.empty();) {
    const BoundJoin* join = find_nested_join(*sources.back());
    sources.pop_back();
    if (join == nullptr) continue;
    ++join_count;
    append_conjuncts(join->condition, conjuncts);
    sources.insert(sources.end(), {&join->left.source, &join->right.source});
  }
  return std::ranges::any_of(conjuncts, [&](const ExpressionPtr& conjunct) {
    if (cannot_fail(conjunct)) return false;
    // The keys of a single join precede its other conditions.
    return !is_movable(*conjunct) || (uses_several_items(conjunct, select.source) &&
                                      (join_count > 1 || !is_join_key(*conjunct)));
  });
}

}  // namespace

bool depends_on_fetch(const ExpressionPtr& expression, const PlanningContext& context) {
  return expression->can_suspend() || (context.is_cursor && reads_time_settings(expression));
}

ExpressionPtr take_fetch_conditions(BoundSelect& select, const PlanningContext& context,
                                    RowDemand source_demand) {
  // A join can apply its row limit or an ordered call before the conditions that follow it.
  if (!context.can_be_suspended || !select.order_by.empty() ||
      source_demand == RowDemand::kAllRows || context.session_accesses.has_side_effects())
    return nullptr;
  // A conjunct can guard a later join or conjunct, which must not fail for the rows that it
  // removes. It cannot guard a lateral item whose columns it uses.
  BoundJoin* join = find_nested_join(select.source);
  if (join == nullptr) return nullptr;
  const bool is_lateral = has_lateral_item(select.source);
  if (is_lateral && (!join->left.lateral_bindings.empty() || has_lateral_item(join->left.source) ||
                     !precedes_conditions(join->right.source)))
    return nullptr;
  const auto needs_last_join = [&](const ExpressionPtr& conjunct) {
    if (!is_lateral) return uses_several_items(conjunct, select.source);
    ColumnSet columns;
    collect_columns(conjunct, columns);
    return std::ranges::any_of(
        columns, [&](const auto& column) { return join->right.has_column(column.first); });
  };
  ExpressionPtr result;
  const auto is_selected = [&](const ExpressionPtr& conjunct) {
    const bool is_key = is_join_key(*conjunct) && uses_several_items(conjunct, select.source) &&
                        (!is_lateral || find_nested_join(join->left.source) != nullptr);
    return !is_key && is_movable(*conjunct) &&
           (depends_on_fetch(conjunct, context) || (result && !cannot_fail(conjunct))) &&
           needs_last_join(conjunct);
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
  const ExpressionPtr original_condition = join->condition;
  const ExpressionPtr original_where = select.where;
  if (join->kind == JoinKind::kInner) move_conjuncts(join->condition);
  move_conjuncts(select.where);
  if (result && !has_fallible_join_conjunct(select)) return result;
  join->condition = original_condition;
  select.where = original_where;
  return nullptr;
}

bool has_fetch_condition_before_lateral_items(const JoinGraph& graph,
                                              const PlanningContext& context) {
  const std::span<const JoinGraph::Member> members = graph.get_members();
  if (!context.can_be_suspended || members.size() < 2 || !members[0].bindings.empty() ||
      members[0].kind != JoinKind::kInner)
    return false;
  const auto is_lateral_item = [](const JoinGraph::Member& member) {
    return !member.bindings.empty() && is_evaluated_per_row(member.item->source);
  };
  return std::ranges::all_of(members.subspan(1), is_lateral_item) &&
         std::ranges::any_of(graph.get_conditions(), [&](const JoinGraph::Condition& condition) {
           return depends_on_fetch(condition.expression, context) &&
                  is_movable(*condition.expression) &&
                  uses_only_item(condition.expression, *members[0].item);
         });
}

}  // namespace tessera
