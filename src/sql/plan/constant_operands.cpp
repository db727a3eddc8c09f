#include "sql/plan/constant_operands.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>

#include "common/sql_error.h"
#include "common/stack_depth.h"
#include "sql/functions/internal_functions.h"
#include "sql/plan/user_function.h"

namespace tessera {
namespace {

// Each one adds a level to its expression.
constexpr size_t kMaxDecidingCallCount = 32;

// Whether PostgreSQL declares `function` STABLE or VOLATILE, if it is immutable here.
bool is_mutable_in_postgres(const ScalarFunction& function) {
  constexpr std::string_view kPrefixes[] = {"array_to_json",
                                            "array_to_string",
                                            "concat",
                                            "convert_",
                                            "enum_",
                                            "format",
                                            "json_build_",
                                            "getdatabaseencoding",
                                            "json_populate",
                                            "json_to_record",
                                            "jsonb_build_",
                                            "jsonb_populate",
                                            "pg_",
                                            "row_to_json",
                                            "jsonb_to_record",
                                            "to_json",
                                            kRejectDomainValue};
  const std::string_view name = function.name;
  if (name == "||" || name.starts_with("quote_"))
    return std::ranges::count(function.argument_types, TypeId::kAny) > 0;
  return std::ranges::any_of(kPrefixes,
                             [&](std::string_view prefix) { return name.starts_with(prefix); });
}

// The input and output functions of enums, arrays and records are STABLE in PostgreSQL.
bool is_mutable_in_postgres(const Cast& cast) {
  const auto has_stable_text = [](TypeId type) {
    return is_defined_type(type) || is_array_type(type) || is_record_type(type);
  };
  return cast.target.id != TypeId::kAny &&
         has_stable_text(cast.source.id) != has_stable_text(cast.target.id);
}

// Returns the value of `expression` if PostgreSQL's planner has it as a constant.
std::optional<Value> find_planned_value(const Expression& expression) {
  if (!is_planned_constant(expression)) return std::nullopt;
  try {
    FunctionContext context;
    return evaluate_constant_expression(expression, context);
  } catch (const SqlError& error) {
    if (error.sqlstate == SqlState::kQueryCanceled || error.sqlstate == SqlState::kOutOfMemory)
      throw;
    return std::nullopt;
  }
}

bool is_connective(const Expression& node) {
  return node.kind == ExpressionKind::kAnd || node.kind == ExpressionKind::kOr;
}

// Whether PostgreSQL's planner replaces `node` by NULL if an operand is a NULL constant. It keeps
// subscripts, and the calls that return a set or an anonymous record.
bool propagates_planned_null(const Expression& node) {
  if (node.kind == ExpressionKind::kCast) return true;
  if (is_record_type(node.type.id) && !is_composite_type(node.type.id)) return false;
  if (node.kind == ExpressionKind::kCall) {
    const ScalarFunction& function = *node.function;
    const bool is_internal = function.name.find(' ') != std::string::npos;
    return function.is_strict && !function.returns_set && !is_internal;
  }
  return node.kind == ExpressionKind::kSessionCall && node.session_function->is_strict &&
         !(node.user_function && (node.user_function->aggregation ||
                                  node.user_function->routine->get_routine().returns_set));
}

// Whether `node` has the form of NULLIF: its result is NULL or the value that it binds.
bool is_nullif(const Expression& node) {
  if (node.kind != ExpressionKind::kLet) return false;
  const Expression& body = *node.children[1];
  if (body.kind != ExpressionKind::kCase || body.children.size() != 3) return false;
  const Expression& fallback = *body.children[2];
  return body.children[0]->kind == ExpressionKind::kCall &&
         body.children[0]->function->comparison == ComparisonKind::kEqual &&
         body.children[1]->kind == ExpressionKind::kConstant && body.children[1]->value.is_null() &&
         fallback.kind == ExpressionKind::kLetValue && fallback.index == 0;
}

// Whether PostgreSQL's planner evaluates `node` if its operands are constants.
bool is_foldable_node(const Expression& node) {
  switch (node.kind) {
    case ExpressionKind::kCall:
      return node.function->volatility == Volatility::kImmutable &&
             !is_mutable_in_postgres(*node.function) && node.function->name != kTestRecordFields;
    case ExpressionKind::kCast:
      return node.cast.volatility == Volatility::kImmutable && !is_mutable_in_postgres(node.cast);
    case ExpressionKind::kSessionCall:
      return node.user_function && node.user_function->volatility == Volatility::kImmutable &&
             (!is_record_type(node.type.id) || is_composite_type(node.type.id));
    case ExpressionKind::kAnd:
    case ExpressionKind::kOr:
    case ExpressionKind::kNot:
    case ExpressionKind::kIsNull:
    case ExpressionKind::kIsTrue:
    case ExpressionKind::kIsFalse:
    case ExpressionKind::kIsDistinct:
    case ExpressionKind::kCase:
    case ExpressionKind::kCoalesce:
      return true;
    default:
      return false;
  }
}

// Returns the tests of the single fields if `node` is IS [NOT] NULL of a volatile row constructor.
ExpressionPtr expand_null_test(const Expression& node) {
  const auto is_call = [](const Expression& call, std::string_view name) {
    return call.kind == ExpressionKind::kCall && call.function->name == name;
  };
  if (node.volatility != Volatility::kVolatile || !is_call(node, kTestRecordFields) ||
      !is_call(*node.children[0], kMakeRecord))
    return nullptr;
  ExpressionList tests;
  for (const ExpressionPtr& field : node.children[0]->children) {
    tests.push_back(make_expression(ExpressionKind::kIsNull, TypeId::kBool, {field}));
    if (!node.children[1]->value.is_true())
      tests.back() = make_expression(ExpressionKind::kNot, TypeId::kBool, {tests.back()});
  }
  return make_conjunction(std::move(tests));
}

// Returns the result of `node` if one of `operands`, which replace its children, decides it.
std::optional<Value> find_decided_value(const Expression& node, const ExpressionList& operands,
                                        bool is_condition) {
  if (propagates_planned_null(node)) {
    const auto is_null = [](const ExpressionPtr& operand) { return is_planned_null(*operand); };
    if (std::ranges::any_of(operands, is_null)) return Value();
  }
  if (is_nullif(node) && is_planned_null(*operands[0])) return Value();
  if (node.kind == ExpressionKind::kCase) {
    size_t index = 0;
    for (; index + 1 < operands.size(); index += 2) {
      const std::optional<Value> condition = find_planned_value(*operands[index]);
      if (!condition) return std::nullopt;
      if (condition->is_true()) return find_planned_value(*operands[index + 1]);
    }
    return find_planned_value(*operands[index]);
  }
  if (!is_connective(node)) return std::nullopt;
  const bool deciding_value = node.kind == ExpressionKind::kOr;
  for (const ExpressionPtr& operand : operands) {
    const std::optional<Value> value = find_planned_value(*operand);
    if (value && (is_condition || !value->is_null()) && value->is_true() == deciding_value)
      return Value::from_bool(deciding_value);
  }
  return std::nullopt;
}

ExpressionPtr fold_decided_nodes(const ExpressionPtr& root, bool is_condition) {
  if (root->children.empty() || root->is_runtime_result) return root;
  // The parent evaluates such an operand once. If it fails, each level would evaluate it again.
  if (is_planned_constant(*root)) return root;
  check_stack_depth();
  if (const ExpressionPtr tests = expand_null_test(*root))
    return fold_decided_nodes(tests, is_condition);
  is_condition &= is_connective(*root);
  ExpressionList operands;
  operands.reserve(root->children.size());
  for (const ExpressionPtr& child : root->children)
    operands.push_back(fold_decided_nodes(child, is_condition));
  if (std::optional<Value> value = find_decided_value(*root, operands, is_condition))
    return make_constant(std::move(*value), root->type);
  // Such a call needs the session, so it can decide the result only during the execution.
  if (is_connective(*root) && root->volatility == Volatility::kVolatile) {
    auto position = operands.begin();
    for (auto operand = position; operand != operands.end(); ++operand) {
      if (is_planned_call(**operand)) std::rotate(position++, operand, operand + 1);
    }
  }
  if (operands == root->children) return root;
  // On the heap, to keep the frames of this recursion small.
  auto copy = std::make_unique<Expression>(*root);
  copy->children = std::move(operands);
  return make_expression(std::move(*copy));
}

bool is_strict_row_operator(const Expression& node) {
  return !node.is_row_independent() && !node.is_runtime_result && propagates_planned_null(node);
}

// Returns `node`, which is strict, with a kLetValue for each planned call whose NULL would be its
// result. The index of that value is the call's in `calls`.
ExpressionPtr extract_deciding_calls(const ExpressionPtr& node, ExpressionList& calls) {
  check_stack_depth();
  auto copy = std::make_unique<Expression>(*node);
  for (ExpressionPtr& operand : copy->children) {
    if (is_strict_row_operator(*operand)) {
      operand = extract_deciding_calls(operand, calls);
    } else if (calls.size() < kMaxDecidingCallCount && is_planned_call(*operand)) {
      calls.push_back(operand);
      operand = make_expression(ExpressionKind::kLetValue, operand->type, {}, calls.size() - 1);
    }
  }
  return copy->children == node->children ? node : make_expression(std::move(*copy));
}

// A planned call needs the session, so a strict operator tests its result for NULL during the
// execution, before it evaluates the volatile operands. The outermost of nested ones has all tests.
ExpressionPtr guard_strict_nodes(const ExpressionPtr& root, bool has_strict_parent) {
  if (root->volatility != Volatility::kVolatile || root->is_runtime_result ||
      !root->contains_kind(ExpressionKind::kSessionCall))
    return root;
  check_stack_depth();
  const bool is_strict = is_strict_row_operator(*root);
  auto copy = std::make_unique<Expression>(*root);
  for (ExpressionPtr& child : copy->children) child = guard_strict_nodes(child, is_strict);
  ExpressionPtr result =
      copy->children == root->children ? root : make_expression(std::move(*copy));
  if (!is_strict || has_strict_parent || root->free_let_depth > 0) return result;
  ExpressionList calls;
  result = extract_deciding_calls(result, calls);
  if (calls.empty()) return result;
  ExpressionList branches;
  for (uint32_t index = 0; index < calls.size(); ++index) {
    ExpressionPtr value = make_expression(ExpressionKind::kLetValue, calls[index]->type, {}, index);
    branches.push_back(make_expression(ExpressionKind::kIsNull, TypeId::kBool, {std::move(value)}));
    branches.push_back(make_constant({}, root->type));
  }
  branches.push_back(std::move(result));
  result = make_expression(ExpressionKind::kCase, root->type, std::move(branches));
  for (const ExpressionPtr& call : calls)
    result = make_expression(ExpressionKind::kLet, root->type, {call, result});
  return result;
}

// Whether PostgreSQL's planner evaluates `node`, if the `let_count` innermost kLets around it bind
// constants.
bool is_planned_operand(const Expression& node, uint32_t let_count) {
  check_stack_depth();
  if (node.is_runtime_result || node.free_let_depth > let_count) return false;
  if (node.kind == ExpressionKind::kLetValue) return true;
  if (node.free_let_depth == 0 && !node.contains_kind(ExpressionKind::kSessionCall))
    return find_planned_value(node).has_value();
  if (node.kind == ExpressionKind::kLet) {
    return is_planned_operand(*node.children[0], let_count) &&
           is_planned_operand(*node.children[1], let_count + 1);
  }
  return is_foldable_node(node) &&
         std::ranges::all_of(node.children, [&](const ExpressionPtr& child) {
           return is_planned_operand(*child, let_count);
         });
}

}  // namespace

bool has_runtime_result(const Expression& root) {
  bool is_found = false;
  visit_expression(root, [&](const Expression& node) {
    is_found = is_found || node.is_runtime_result ||
               (node.function != nullptr && is_mutable_in_postgres(*node.function)) ||
               (node.kind == ExpressionKind::kCast && is_mutable_in_postgres(node.cast));
  });
  return is_found;
}

ExpressionPtr mark_runtime_result(const ExpressionPtr& expression) {
  const auto marked = std::make_shared<Expression>(*expression);
  marked->is_runtime_result = true;
  return marked;
}

bool is_planned_constant(const Expression& expression) {
  return expression.volatility == Volatility::kImmutable && expression.is_row_independent() &&
         !has_runtime_result(expression);
}

bool is_planned_call(const Expression& node) {
  return node.contains_kind(ExpressionKind::kSessionCall) &&
         is_planned_operand(node, /*let_count=*/0);
}

bool is_planned_null(const Expression& expression) {
  const std::optional<Value> value = find_planned_value(expression);
  return value && value->is_null();
}

ExpressionPtr remove_decided_calls(const ExpressionPtr& root, bool is_condition) {
  if (root->volatility != Volatility::kVolatile) return root;
  return guard_strict_nodes(fold_decided_nodes(root, is_condition), /*has_strict_parent=*/false);
}

bool can_parameters_decide_calls(const Expression& root) {
  if (root.volatility != Volatility::kVolatile || !root.can_suspend()) return false;
  bool is_found = false;
  visit_expression(root, [&](const Expression& node) {
    const bool is_case = node.kind == ExpressionKind::kCase;
    const bool needs_null = !is_connective(node) && !is_case;
    if (needs_null && (node.volatility != Volatility::kVolatile || !propagates_planned_null(node)))
      return;
    for (const ExpressionPtr& operand : node.children) {
      if (is_case && operand->type.id != TypeId::kBool) continue;
      const bool is_literal = operand->kind == ExpressionKind::kParameter ||
                              (operand->kind == ExpressionKind::kCast && operand->height == 2);
      is_found |= operand->contains_kind(ExpressionKind::kParameter) &&
                  operand->is_row_independent() && !operand->can_suspend() &&
                  !(needs_null && is_literal);
    }
  });
  return is_found;
}

}  // namespace tessera
