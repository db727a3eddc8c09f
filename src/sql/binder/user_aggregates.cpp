#include "sql/binder/user_aggregates.h"

#include <fmt/ranges.h>

#include "catalog/routines.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/type_binder.h"
#include "sql/functions/polymorphism.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

// A call of a transition or final function, whose arguments are parameters.
struct SupportCall {
  ExpressionPtr expression;
  // Null for a built-in function.
  std::shared_ptr<const RelationDescriptor> routine;
  bool is_strict = false;
  DataType declared_result_type{};
};

// `owner` is the stored aggregate, or null.
SupportCall bind_support_call(const BindingContext& context, const RelationDescriptor* owner,
                              ast::Expression call, std::span<const DataType> types) {
  StatementState state(context, types);
  state.stored_table = owner;
  TypeList type_ids;
  for (const DataType type : types) {
    type_ids.push_back(type.id);
    call.arguments.push_back({.kind = ast::ExpressionKind::kParameter,
                              .integer = static_cast<int32_t>(type_ids.size())});
  }
  const Scope scope;
  SupportCall bound{
      ExpressionBinder(state, scope, {.name = "aggregate definitions"}).bind_expression(call),
      state.last_called_function};
  if (bound.routine) {
    bound.is_strict = bound.routine->get_routine().is_strict;
    bound.declared_result_type = get_result_type(*bound.routine);
  } else {
    const ScalarFunction& builtin = *resolve_function(call.text, type_ids).scalar;
    bound.is_strict = builtin.is_strict;
    bound.declared_result_type = builtin.result_type;
  }
  return bound;
}

ExpressionPtr bind_initial_state(ExpressionBuilder& builder, const RelationDescriptor& aggregate,
                                 DataType type) {
  const std::string& body = aggregate.get_routine().body;
  return builder.coerce(
      make_constant(body.empty() ? Value() : Value::from_string(body.substr(1)), TypeId::kUnknown),
      type.get_base_type());
}

}  // namespace

void bind_aggregate_definition(const ast::AggregateDefinition& aggregate,
                               const BindingContext& context, RelationDescriptor& entry) {
  const DataType state_type = bind_signature_type(aggregate.state_type, context);
  std::vector<DataType> types{state_type};
  for (const ColumnDescriptor& parameter : entry.columns) types.push_back(parameter.type);
  PolymorphicTypes examples;
  examples.add_argument(TypeId::kInt4, TypeId::kAnyElement);
  for (DataType& type : types) {
    if (is_polymorphic_type(type.id)) type = examples.resolve_type(type.id);
  }
  const auto add_function = [&](const ast::TableName& name,
                                std::span<const DataType> argument_types) {
    SupportCall call = bind_support_call(
        context, nullptr,
        {.kind = ast::ExpressionKind::kFunction, .text = name.name, .qualifier = name.schema},
        argument_types);
    if (call.routine) add_function_reference(*call.routine, entry);
    entry.columns.back().default_expression =
        call.routine ? format_placeholder({Placeholder::Kind::kFunction, call.routine->oid})
                     : format_name(name.name);
    return call;
  };
  entry.columns.push_back({.type = state_type});
  const SupportCall transition = add_function(aggregate.transition_function, types);
  if (get_type_oid(transition.expression->type.id) != get_type_oid(types[0].id)) {
    throw SqlError(SqlState::kDatatypeMismatch, "return type of transition function {} is not {}",
                   aggregate.transition_function.name, format_type_name(state_type));
  }
  if (transition.is_strict && entry.get_routine().body.empty() &&
      (types.size() < 2 || types[0] != types[1])) {
    throw SqlError(SqlState::kInvalidFunctionDefinition,
                   "must not omit initial value when transition function is strict and transition "
                   "type is not compatible with input type");
  }
  if (!is_polymorphic_type(state_type.id)) {
    ExpressionBuilder builder(context, {}, /*allows_undeclared_parameters=*/false);
    bind_initial_state(builder, entry, state_type);
  }
  entry.columns.push_back({.type = state_type});
  if (aggregate.final_function.name.empty()) return;
  const SupportCall result = add_function(aggregate.final_function, std::span(types).first(1));
  entry.columns.back().type =
      is_polymorphic_type(state_type.id) ? result.declared_result_type : result.expression->type;
}

void infer_aggregate_parameters(StatementState& state, const ast::Expression& call,
                                RoutineList candidates) {
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    const ast::Expression& argument = call.arguments[index];
    if (argument.kind != ast::ExpressionKind::kParameter) continue;
    std::optional<DataType> type;
    bool is_unambiguous = true;
    for (const auto& candidate : candidates) {
      const std::span<const ColumnDescriptor> parameters = get_parameters(*candidate);
      if (parameters.size() != call.arguments.size()) continue;
      is_unambiguous &= !type || *type == parameters[index].type;
      type = parameters[index].type;
    }
    if (!type || !is_unambiguous || is_polymorphic_type(type->id)) continue;
    const ExpressionPtr value = state.builder.build_parameter(argument.integer, argument.position);
    if (value->type.id == TypeId::kUnknown) state.builder.coerce(value, *type);
  }
}

ast::Expression make_row_collection(const ast::Expression& call) {
  using enum ast::ExpressionKind;
  const ast::Expression row{.kind = kRow, .integer = 1, .arguments = call.arguments};
  const auto clauses =
      std::make_shared<ast::AggregateClauses>(call.call ? *call.call : ast::AggregateClauses());
  if (call.arguments.empty() && !std::exchange(clauses->is_star, false))
    throw SqlError(SqlState::kWrongObjectType,
                   "{}(*) must be used to call a parameterless aggregate function", call.text);
  if (clauses->is_distinct && !clauses->order_by.empty()) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "DISTINCT with ORDER BY in a user-defined aggregate is not supported");
  }
  return {.kind = kFunction, .text = "array_agg", .arguments = {row}, .call = clauses};
}

BoundRoutineCall bind_user_aggregate(StatementState& state, const ast::Expression& call,
                                     ExpressionPtr rows, RoutineList candidates) {
  ExpressionList fields;
  for (const RecordField& field : get_record_fields(get_element_type(rows->type.id))) {
    // A string literal or NULL gets the type of its parameter.
    const ast::Expression& argument =
        call.arguments.at(std::min(fields.size(), call.arguments.size() - 1));
    fields.push_back(argument.kind == ast::ExpressionKind::kString
                         ? state.builder.build_string_literal(argument.text, argument.position)
                     : argument.kind == ast::ExpressionKind::kNull
                         ? make_constant(Value(), TypeId::kUnknown)
                         : make_parameter(fields.size() + 1, field.type));
  }
  if (fields.size() != call.arguments.size())
    throw SqlError(SqlState::kFeatureNotSupported,
                   ".* as an argument of a user-defined aggregate is not supported");
  const BoundRoutineCall bound =
      bind_routine_call(state,
                        {.name = {call.qualifier, call.text, call.position},
                         .syntax = call.arguments,
                         .values = fields},
                        candidates);
  const auto function = std::make_shared<UserFunction>(*bound.function);
  const RelationDescriptor& aggregate = *function->routine;
  PolymorphicTypes actual_types;
  for (size_t index = 0; index < fields.size(); ++index) {
    if (const TypeId type = aggregate.columns[index].type.id; is_polymorphic_type(type))
      actual_types.add_argument(function->parameter_types[index].id, type);
  }
  std::vector<DataType> types = function->parameter_types;
  types.insert(types.begin(), actual_types.resolve_type(get_state_column(aggregate).type.id));
  const auto bind_stored_call = [&](const ColumnDescriptor& column,
                                    std::span<const DataType> argument_types) {
    return bind_support_call(
        state.context, &aggregate,
        parse_expression(expand_stored_text(aggregate, column.default_expression + "()")),
        argument_types);
  };
  const SupportCall transition = bind_stored_call(get_state_column(aggregate), types);
  function->aggregation = {
      .initial_state = bind_initial_state(state.builder, aggregate, types[0]),
      .transition = rewrite_expression(transition.expression,
                                       [&](const ExpressionPtr& node) {
                                         return node->kind == ExpressionKind::kParameter &&
                                                        node->index > 0
                                                    ? bound.inputs[node->index - 1]
                                                    : nullptr;
                                       }),
      .first_state = transition.is_strict && aggregate.get_routine().body.empty() && !fields.empty()
                         ? bound.inputs[0]
                         : nullptr,
      .is_strict = transition.is_strict,
      .result =
          aggregate.columns.back().default_expression.empty()
              ? make_parameter(0, types[0])
              : bind_stored_call(aggregate.columns.back(), std::span(types).first(1)).expression};
  function->volatility = Volatility::kImmutable;
  for (const ExpressionPtr& part :
       {function->aggregation->transition, function->aggregation->result}) {
    if (part->can_suspend())
      function->volatility = std::max(function->volatility, part->volatility);
  }
  return {.function = function, .inputs = {std::move(rows)}};
}

}  // namespace tessera
