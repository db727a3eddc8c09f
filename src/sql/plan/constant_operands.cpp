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
  if (expression.volatility != Volatility::kImmutable || !expression.is_row_independent() ||
      has_runtime_result(expression))
    return std::nullopt;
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

// Whether PostgreSQL's planner evaluates `node`, which needs a call of an IMMUTABLE stored
// function.
bool is_planned_call(const ExpressionPtr& node) {
  check_stack_depth();
  if (!node->contains_kind(ExpressionKind::kSessionCall) || node->is_runtime_result) return false;
  const bool is_immutable =
      node->kind == ExpressionKind::kNot ||
      (node->kind == ExpressionKind::kCall &&
       node->function->volatility == Volatility::kImmutable &&
       !is_mutable_in_postgres(*node->function)) ||
      (node->user_function && node->user_function->volatility == Volatility::kImmutable);
  return is_immutable && std::ranges::all_of(node->children, [](const ExpressionPtr& child) {
           return is_planned_call(child) || find_planned_value(*child);
         });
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
  if (root->volatility == Volatility::kImmutable && root->is_row_independent() &&
      !has_runtime_result(*root))
    return root;
  check_stack_depth();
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
      if (is_planned_call(*operand)) std::rotate(position++, operand, operand + 1);
    }
  }
  if (operands == root->children) return root;
  // On the heap, to keep the frames of this recursion small.
  auto copy = std::make_unique<Expression>(*root);
  copy->children = std::move(operands);
  return make_expression(std::move(*copy));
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

bool is_planned_null(const Expression& expression) {
  const std::optional<Value> value = find_planned_value(expression);
  return value && value->is_null();
}

ExpressionPtr remove_decided_calls(const ExpressionPtr& root, bool is_condition) {
  return root->volatility == Volatility::kVolatile ? fold_decided_nodes(root, is_condition) : root;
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
