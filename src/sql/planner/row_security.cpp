#include "sql/planner/row_security.h"

#include <absl/algorithm/container.h>

#include "sql/binder/trigger_binder.h"
#include "sql/plan/plan_traversal.h"
#include "sql/planner/conditions.h"
#include "sql/planner/keyed_scan.h"
#include "sql/planner/rewrite_safety.h"
#include "sql/planner/rewrites.h"

namespace tessera {
namespace {

ExpressionPtr make_guarded_condition(ExpressionPtr guard, ExpressionPtr condition) {
  return make_expression(ExpressionKind::kCase, TypeId::kBool,
                         {std::move(guard), std::move(condition),
                          make_constant(Value::from_bool(false), TypeId::kBool)});
}

// Removes the conjuncts that are not leakproof from `condition`, and returns them.
ExpressionList take_leaking_conjuncts(ExpressionPtr& condition) {
  ExpressionList conjuncts;
  append_conjuncts(std::exchange(condition, nullptr), conjuncts);
  ExpressionList leakproof;
  ExpressionList leaking;
  for (ExpressionPtr& conjunct : conjuncts)
    (is_leakproof(conjunct) ? leakproof : leaking).push_back(std::move(conjunct));
  condition = make_conjunction(std::move(leakproof));
  return leaking;
}

}  // namespace

void apply_policy_filter(const ExpressionPtr& filter, ExpressionPtr& where) {
  if (!filter) return;
  ExpressionList conjuncts;
  if (is_movable(*filter)) {
    append_conjuncts(filter, conjuncts);
    append_conjuncts(guard_condition(where, filter), conjuncts);
  } else {
    const ExpressionPtr leaking = make_conjunction(take_leaking_conjuncts(where));
    append_conjuncts(where, conjuncts);
    append_conjuncts(leaking ? make_guarded_condition(filter, leaking) : filter, conjuncts);
  }
  where = make_conjunction(std::move(conjuncts));
}

bool is_leakproof(const ExpressionPtr& expression) {
  if (expression->volatility == Volatility::kVolatile) return false;
  return cannot_fail(rewrite_expression(expression, [](const ExpressionPtr& node) -> ExpressionPtr {
    const bool is_safe = node->is_row_independent() || (node->kind == ExpressionKind::kInSubquery &&
                                                        is_leakproof(node->children[0]));
    return is_safe && node->kind != ExpressionKind::kConstant ? make_parameter(0, node->type)
                                                              : nullptr;
  }));
}

const BoundSelect* find_restricted_scan(const BoundSource& source) {
  const auto* subquery = std::get_if<std::unique_ptr<BoundSelect>>(&source);
  if (subquery == nullptr) return nullptr;
  const BoundSelect& rows = **subquery;
  const auto* table = std::get_if<BoundTable>(&rows.source);
  if (table == nullptr || !rows.security_condition || !only_filters_and_projects(rows))
    return nullptr;
  const auto is_equal = [](const ExpressionPtr& left, const ExpressionPtr& right) {
    return are_expressions_equal(*left, *right);
  };
  return std::ranges::equal(rows.outputs, list_scan_columns(*table->relation), is_equal) ? &rows
                                                                                         : nullptr;
}

bool can_merge_restricted_source(const BoundSelect& select, const BoundSelect& source) {
  const auto is_leakproof_use = [&](const ExpressionPtr& expression) {
    return !expression || is_leakproof(replace_columns(expression, [&](const Expression& column) {
      return source.outputs[column.index];
    }));
  };
  if (is_movable(*source.security_condition)) {
    // A guarded subquery could not become a join.
    return select.lock_policy || !select.where ||
           !select.where->contains_kind(ExpressionKind::kSubplan);
  }
  // The rows can be sorted before the coordinator filters them.
  return is_leakproof_use(select.where) &&
         (select.grouping || !select.windows.empty() || !select.set_returning_calls.empty()
              ? select.order_by.empty()
              : absl::c_all_of(list_sort_keys(select), [&](const SortKey& key) {
                  return is_leakproof_use(key.expression);
                }));
}

ExpressionPtr guard_condition(const ExpressionPtr& condition,
                              const ExpressionPtr& security_condition) {
  ExpressionPtr result = condition;
  for (const ExpressionPtr& conjunct : take_leaking_conjuncts(result))
    add_conjunct(make_guarded_condition(security_condition, conjunct), result);
  return result;
}

void place_policies(BoundInsert& insert) {
  BoundPolicies& policies = insert.policies;
  if (!policies.insert_check) return;
  if (!insert.on_conflict) {
    if (!needs_coordinator(*policies.insert_check))
      insert.check_constraints.push_back(std::exchange(policies.insert_check, nullptr));
    return;
  }
  if (!policies.conflict_check) return;
  if (!needs_coordinator(*policies.update_check))
    insert.check_constraints.push_back(std::exchange(policies.update_check, nullptr));
  ExpressionPtr& condition = insert.on_conflict->condition;
  const ExpressionPtr& check = policies.conflict_check;
  condition = condition ? make_guarded_condition(check, condition) : check;
}

void place_policies(BoundUpdate& update, const BindingContext& context) {
  apply_policy_filter(update.policies.filter, update.where);
  ExpressionPtr& check = update.policies.update_check;
  if (!check) return;
  if (!needs_coordinator(*check))
    return update.check_constraints.push_back(std::exchange(check, nullptr));
  // The plan for BEFORE ROW triggers computes the new rows on the coordinator.
  if (!update.triggers)
    update.triggers = create_trigger_set(context, update.relation, kUpdateEvent, {});
}

void place_policies(BoundDelete& deletion) {
  apply_policy_filter(deletion.policies.filter, deletion.where);
}

void add_insert_check(ExpressionPtr check, PlanNode& root) {
  PlanNodePtr& input = root.inputs.at(0);
  if (!std::holds_alternative<RoutedInsertNode>(root.operation))
    return add_insert_check(std::move(check), *input);
  input = make_plan_node(FilterNode{std::move(check)}, std::move(input));
}

}  // namespace tessera
