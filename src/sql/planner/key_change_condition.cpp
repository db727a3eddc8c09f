#include "sql/planner/key_change_condition.h"

#include "sql/plan/reference_changes.h"
#include "sql/planner/conditions.h"

namespace tessera {
namespace {

// A subquery or session call that is sent to a worker runs even if no row takes its branch.
bool can_evaluate_before_lock(const Expression& expression) {
  using enum ExpressionKind;
  return is_movable(expression) && !expression.can_suspend() &&
         !expression.contains_kind(kSubquery) && !expression.contains_kind(kInSubquery);
}

ExpressionPtr make_boolean_constant(bool value) {
  return make_constant(Value::from_bool(value), TypeId::kBool);
}

// Returns a condition that is TRUE if `value` is known to use the result of a volatile call.
ExpressionPtr make_volatile_result_test(const Expression& value) {
  using enum ExpressionKind;
  if (value.volatility != Volatility::kVolatile) return make_boolean_constant(false);
  if ((!value.contains_kind(kCase) && !value.contains_kind(kCoalesce)) ||
      (value.kind == kSessionCall && value.session_function->volatility == Volatility::kVolatile))
    return make_boolean_constant(true);
  const auto make_test = [](ExpressionKind kind, ExpressionList operands) {
    return make_expression(kind, TypeId::kBool, std::move(operands));
  };
  const ExpressionList& children = value.children;
  ExpressionList tests;
  switch (value.kind) {
    case kLet:
      if (!can_evaluate_before_lock(*children[0])) return make_boolean_constant(false);
      return make_test(kLet, {children[0], make_volatile_result_test(*children[1])});
    case kCoalesce:
      for (const ExpressionPtr& child : children) {
        if (!can_evaluate_before_lock(*child)) {
          tests.push_back(make_volatile_result_test(*child));
          break;
        }
        tests.push_back(make_test(kIsNull, {child}));
      }
      return make_conjunction(std::move(tests));
    case kCase: {
      // The branches from the first condition that cannot be evaluated must all be volatile.
      ExpressionList remaining_tests;
      for (size_t index = 0; index + 1 < children.size(); index += 2) {
        ExpressionPtr test = make_volatile_result_test(*children[index + 1]);
        if (remaining_tests.empty() && can_evaluate_before_lock(*children[index])) {
          tests.insert(tests.end(), {children[index], std::move(test)});
        } else {
          remaining_tests.push_back(std::move(test));
        }
      }
      remaining_tests.push_back(make_volatile_result_test(*children.back()));
      tests.push_back(make_conjunction(std::move(remaining_tests)));
      break;
    }
    default:
      for (const ExpressionPtr& child : children)
        tests.push_back(make_volatile_result_test(*child));
  }
  return tests.size() == 1 ? tests[0]
                           : make_test(value.kind == kCase ? kCase : kOr, std::move(tests));
}

}  // namespace

ExpressionPtr make_key_change_condition(const RelationDescriptor& relation,
                                        std::span<const Assignment> assignments) {
  ExpressionList tests;
  for (const auto& [index, value] : assignments) {
    if (!is_locked_key_column(relation, index)) continue;
    tests.push_back(can_evaluate_before_lock(*value)
                        ? make_expression(ExpressionKind::kIsDistinct, TypeId::kBool,
                                          {value, make_column(index, relation.columns[index].type)})
                        : make_volatile_result_test(*value));
  }
  if (tests.empty()) return nullptr;
  return tests.size() == 1 ? tests[0]
                           : make_expression(ExpressionKind::kOr, TypeId::kBool, std::move(tests));
}

}  // namespace tessera
