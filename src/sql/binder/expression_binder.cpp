#include "sql/binder/expression_binder.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "common/stack_depth.h"
#include "sql/binder/binder.h"
#include "sql/binder/collation.h"
#include "sql/binder/errors.h"
#include "sql/binder/linguistic_order.h"
#include "sql/binder/side_effects.h"
#include "sql/binder/view_binder.h"

namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;

// A number has the first of the types int4, int8 and numeric that can represent it.
ExpressionPtr bind_number(std::string_view text) {
  int64_t integer = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), integer);
  if (error != std::errc() || end != text.end()) {
    return make_constant(parse_text_value(text, TypeId::kNumeric, {}), TypeId::kNumeric);
  }
  return make_constant(Value::from_integer(integer),
                       std::in_range<int32_t>(integer) ? TypeId::kInt4 : TypeId::kInt8);
}

}  // namespace

ExpressionPtr ExpressionBinder::bind_expression(const ast::Expression& expression) {
  ExpressionPtr bound = run_at_position(expression.position, [&] { return bind_node(expression); });
  if (state_.view_recorder != nullptr && state_.expanding_views.empty())
    state_.view_recorder->record_expression(expression, bound);
  if (auto* recorder = find_using_join_recorder(state_);
      recorder != nullptr && expression.kind == ast::ExpressionKind::kColumn)
    recorder->record_reference(scope_, expression);
  return bound;
}

ExpressionList ExpressionBinder::bind_expressions(std::span<const ast::Expression> expressions) {
  ExpressionList result;
  result.reserve(expressions.size());
  for (const auto& expression : expressions) result.push_back(bind_expression(expression));
  return result;
}

ExpressionPtr ExpressionBinder::bind_condition(const ast::Expression& expression,
                                               std::string_view construct) {
  return run_at_position(expression.position, [&] {
    return builder_.coerce_argument(bind_node(expression), TypeId::kBool, construct);
  });
}

ExpressionPtr ExpressionBinder::bind_node(const ast::Expression& expression) {
  check_stack_depth();
  switch (expression.kind) {
    case Syntax::kNull:
      return make_constant({}, TypeId::kUnknown);
    case Syntax::kBoolean:
      return make_constant(Value::from_bool(expression.integer != 0), TypeId::kBool);
    case Syntax::kInteger:
      return make_constant(Value::from_integer(expression.integer), TypeId::kInt4);
    case Syntax::kNumber:
      return bind_number(expression.text);
    case Syntax::kString:
      return builder_.build_string_literal(expression.text, expression.position);
    case Syntax::kParameter:
      return builder_.build_parameter(expression.integer, expression.position,
                                      /*is_variable=*/!expression.text.empty());
    case Syntax::kColumn:
    case Syntax::kStar:
      return bind_column(expression);
    case Syntax::kOperator:
      return bind_operator(expression);
    case Syntax::kFunction: {
      if (expression.text == "grouping" && !expression.call) return bind_grouping_call(expression);
      ExpressionPtr call = bind_function(expression);
      if (call->volatility == Volatility::kVolatile) ++state_.volatile_call_count;
      if (has_side_effect(*call)) state_.side_effects.push_back(call);
      return call;
    }
    case Syntax::kValueFunction:
      return bind_value_function(expression);
    case Syntax::kCast:
      return bind_cast(expression);
    case Syntax::kCollate:
      return apply_collation(builder_.resolve_unknown(bind_expression(expression.arguments[0])),
                             expression.text);
    case Syntax::kAnd:
      return bind_connective(expression, ExpressionKind::kAnd);
    case Syntax::kOr:
      return bind_connective(expression, ExpressionKind::kOr);
    case Syntax::kNot:
      return negate_if(true, bind_condition(expression.arguments[0], "NOT"));
    case Syntax::kIsNull:
      return bind_null_test(expression);
    case Syntax::kIsTrue:
    case Syntax::kIsFalse:
    case Syntax::kIsUnknown:
      return bind_boolean_test(expression);
    case Syntax::kIsDistinctFrom:
      return bind_distinct_test(expression);
    case Syntax::kBetween:
      return bind_between(expression);
    case Syntax::kInList:
      return bind_in_list(expression);
    case Syntax::kSearchedCase:
    case Syntax::kSimpleCase:
      return bind_case(expression);
    case Syntax::kCoalesce: {
      const ExpressionBuilder::ConditionalRegion region(builder_);
      return bind_unified_list(expression, ExpressionKind::kCoalesce, "COALESCE");
    }
    case Syntax::kGreatest:
      return bind_unified_list(expression, ExpressionKind::kGreatest, "GREATEST");
    case Syntax::kLeast:
      return bind_unified_list(expression, ExpressionKind::kLeast, "LEAST");
    case Syntax::kNullIf:
      return bind_nullif(expression);
    case Syntax::kScalarSubquery:
    case Syntax::kExistsSubquery:
    case Syntax::kInSubquery:
    case Syntax::kArraySubquery:
    case Syntax::kQuantifiedSubquery:
      return bind_subquery(expression);
    case Syntax::kDefault:
      throw SqlError(SqlState::kSyntaxError, "DEFAULT is not allowed in this context");
    case Syntax::kNamedArgument:
      throw SqlError(SqlState::kFeatureNotSupported,
                     "named arguments are not supported for this function");
    case Syntax::kRow:
      return builder_.build_row_constructor(bind_row_fields(expression.arguments));
    case Syntax::kField:
      return bind_field(expression);
    case Syntax::kArray:
      return bind_array(expression, std::nullopt);
    case Syntax::kSubscript:
      return bind_subscript(expression);
    case Syntax::kArrayComparison:
      return bind_array_comparison(expression);
    case Syntax::kSubscriptAssignment:
    case Syntax::kFieldAssignment:
      if (expression.arguments.size() == 1 || expression.arguments[0].kind == Syntax::kNull) break;
      return bind_partial_assignment(expression, bind_expression(expression.arguments[0]));
  }
  throw SqlError(SqlState::kFeatureNotSupported, "assignment to an element is not supported here");
}

ExpressionPtr ExpressionBinder::bind_column(const ast::Expression& reference) {
  if (BodyRecorder* body = find_body_recorder(state_)) body->record_reference(scope_, reference);
  if (scope_.resolves_to_variable(reference)) return bind_node(reference.variable->value);
  if (!rules_.allows_columns) {
    throw SqlError(SqlState::kFeatureNotSupported, "cannot use column reference in {}",
                   rules_.name);
  }
  if (reference.kind == Syntax::kStar) return bind_whole_row(reference.qualifier);
  if (!reference.qualifier.empty()) return bind_qualified_name(reference, reference);
  ExpressionPtr value = scope_.resolve_column(reference);
  return value != nullptr ? value : bind_whole_row(reference.text);
}

ExpressionPtr ExpressionBinder::bind_cast(const ast::Expression& cast) {
  const DataType target = rules_.allows_subqueries ? bind_query_type(state_, *cast.type)
                                                   : bind_stored_type(state_, scope_, *cast.type);
  if (cast.arguments[0].kind == Syntax::kArray && is_array_type(target.id)) {
    if (!is_vector_type(target.id))
      return builder_.coerce(bind_array(cast.arguments[0], target.get_base_type()), target);
    // The input function of the vector sets its lower bound, and rejects NULL.
    const ExpressionList arguments = {
        bind_array(cast.arguments[0], get_array_type(get_element_type(target.id))),
        make_constant(Value::from_string(" "), TypeId::kText),
        make_constant(Value::from_string("NULL"), TypeId::kText)};
    return builder_.coerce(
        builder_.build_call(resolve_function("array_to_string", list_types(arguments)), arguments),
        target, CastContext::kExplicit);
  }
  return set_domain(
      builder_.coerce(bind_expression(cast.arguments[0]), target, CastContext::kExplicit),
      target.domain);
}

ExpressionPtr ExpressionBinder::bind_connective(const ast::Expression& expression,
                                                ExpressionKind kind) {
  // As in PostgreSQL, only an operand without columns can guard the later ones against folding.
  std::optional<ExpressionBuilder::ConditionalRegion> region;
  ExpressionList operands;
  operands.reserve(expression.arguments.size());
  const bool was_in_disjunction = is_in_disjunction_;
  is_in_disjunction_ |= kind == ExpressionKind::kOr;
  for (const ast::Expression& argument : expression.arguments) {
    operands.push_back(bind_condition(argument, kind == ExpressionKind::kAnd ? "AND" : "OR"));
    const Expression& operand = *operands.back();
    const bool is_neutral = operand.kind == ExpressionKind::kConstant &&
                            operand.value == Value::from_bool(kind == ExpressionKind::kAnd);
    if (!region && !is_neutral && operand.is_row_independent()) region.emplace(builder_);
  }
  is_in_disjunction_ = was_in_disjunction;
  return make_connective(kind, std::move(operands));
}

ExpressionPtr ExpressionBinder::bind_case(const ast::Expression& expression) {
  std::span<const ast::Expression> branches = expression.arguments;
  ExpressionPtr operand;
  if (expression.kind == Syntax::kSimpleCase) {
    operand = builder_.resolve_unknown(bind_expression(branches[0]));
    branches = branches.subspan(1);
  }
  const ExpressionBuilder::ConditionalRegion region(builder_);
  ExpressionList conditions;
  // The ELSE result is first, because it has priority in choosing the common type.
  ExpressionList results(1);
  for (; branches.size() > 1; branches = branches.subspan(2)) {
    conditions.push_back(operand == nullptr
                             ? bind_condition(branches[0], "CASE/WHEN")
                             : builder_.build_operator(
                                   "=", {make_expression(ExpressionKind::kLetValue, operand->type),
                                         bind_expression(branches[0])}));
    results.push_back(bind_expression(branches[1]));
  }
  results[0] = bind_expression(branches[0]);
  const DataType type = builder_.unify_types(results, "CASE");

  ExpressionList children;
  for (size_t index = 0; index < conditions.size(); ++index) {
    children.push_back(std::move(conditions[index]));
    children.push_back(std::move(results[index + 1]));
  }
  children.push_back(std::move(results[0]));
  ExpressionPtr result = make_expression(ExpressionKind::kCase, type, std::move(children));
  if (operand == nullptr) return result;
  return make_expression(ExpressionKind::kLet, type, {std::move(operand), std::move(result)});
}

ExpressionPtr ExpressionBinder::bind_unified_list(const ast::Expression& expression,
                                                  ExpressionKind kind, std::string_view construct) {
  ExpressionList operands = bind_expressions(expression.arguments);
  const DataType type = builder_.unify_types(operands, construct);
  const auto build_list = [&](ExpressionList values, DataType value_type) {
    return make_expression(kind, value_type, std::move(values));
  };
  if (kind == ExpressionKind::kCoalesce) return build_list(std::move(operands), type);
  require_comparable_type(type.id);
  return build_extreme(builder_, std::move(operands), type, build_list);
}

ExpressionPtr ExpressionBinder::bind_nullif(const ast::Expression& expression) {
  ExpressionList operands = bind_expressions(expression.arguments);
  const ResolvedFunction equality =
      resolve_operator("=", operands[0]->type.id, operands[1]->type.id);
  // PostgreSQL has operators for the mixed date and timestamp types, so the first one is kept.
  const bool keeps_type =
      operands[0]->type.id == TypeId::kDate || operands[0]->type.id == TypeId::kTimestamp;
  if (operands[0]->type.id == TypeId::kUnknown && is_array_type(operands[1]->type.id))
    operands[0] = builder_.coerce(operands[0], remove_outer_domain(operands[1]->type));
  if (!keeps_type) builder_.coerce_arguments(operands, equality.argument_types);
  const DataType type =
      inherit_collation(remove_outer_domain(operands[0]->type), operands[1]->type);
  const ExpressionPtr value = make_expression(ExpressionKind::kLetValue, type);
  ExpressionPtr result = make_expression(
      ExpressionKind::kCase, type,
      {builder_.build_call(equality, {value, operands[1]}), make_constant({}, type), value});
  return make_expression(ExpressionKind::kLet, type, {operands[0], std::move(result)});
}

ExpressionPtr bind_where(StatementState& state, const Scope& scope,
                         const std::optional<ast::Expression>& where) {
  if (!where) return nullptr;
  return ExpressionBinder(state, scope, {.name = "WHERE", .condition = &*where})
      .bind_condition(*where, "WHERE");
}

}  // namespace tessera
