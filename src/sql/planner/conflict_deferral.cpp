#include "sql/planner/conflict_deferral.h"

#include "common/sql_error.h"
#include "sql/binder/trigger_binder.h"
#include "sql/planner/conditions.h"

namespace tessera {
namespace {

// Returns the expressions of `action` that need the coordinator.
ExpressionList list_deferred_expressions(const ConflictAction& action) {
  ExpressionList expressions{action.condition};
  for (const Assignment& assignment : action.assignments) expressions.push_back(assignment.value);
  std::erase_if(expressions, [](const ExpressionPtr& expression) {
    return !expression || !needs_coordinator(*expression);
  });
  return expressions;
}

}  // namespace

void reject_volatile_conflict_action(const BoundInsert& insert, const PlanningContext& context) {
  if (!insert.on_conflict) return;
  for (const ExpressionPtr& expression : list_deferred_expressions(*insert.on_conflict)) {
    visit_expression(*expression, [&](const Expression& node) {
      if (node.kind == ExpressionKind::kSubplan && context.subqueries[node.index].is_volatile) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       "a volatile subquery that is correlated or has side effects is not "
                       "supported in ON CONFLICT DO UPDATE");
      }
      if (node.kind == ExpressionKind::kSessionCall &&
          node.session_function->volatility == Volatility::kVolatile) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       "calling {}() for each row is not supported in ON CONFLICT DO UPDATE",
                       node.session_function->name);
      }
    });
  }
}

void defer_conflict_action(BoundInsert& insert, const PlanningContext& context) {
  if (!insert.on_conflict) return;
  ConflictAction& action = *insert.on_conflict;
  const ExpressionPtr& check = insert.policies.update_check;
  if (!check && list_deferred_expressions(action).empty()) return;
  // The plan for BEFORE UPDATE triggers returns each conflicting row to the coordinator.
  if (!insert.triggers) {
    insert.triggers = create_trigger_set(context.estimator.get_context(), insert.relation,
                                         kInsertEvent | kUpdateEvent, {});
  }
  ConflictAction::Deferred deferred{.condition = std::exchange(action.condition, nullptr)};
  for (auto& [index, value] : action.assignments) {
    const ColumnDescriptor& column = insert.relation->columns[index];
    if (!column.is_generated)
      deferred.assignments.push_back(
          {index, std::exchange(value, make_column(index, column.type))});
  }
  if (check) deferred.check = insert.triggers->substitute_stored_values(check);
  action.deferred = std::move(deferred);
}

}  // namespace tessera
