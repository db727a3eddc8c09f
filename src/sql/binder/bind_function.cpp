#include <absl/algorithm/container.h>

#include <algorithm>

#include "sql/binder/errors.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/select_list.h"
#include "sql/binder/window_binder.h"
#include "sql/functions/registry.h"

namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;

constexpr size_t kMaxArgumentCount = 100;
constexpr int32_t kMaxTimestampPrecision = 6;

void reject_aggregate_clauses(const ast::Expression& call) {
  if (call.call == nullptr) return;
  throw SqlError(SqlState::kWrongObjectType, "{} specified, but {} is not an aggregate function",
                 call.call->is_star       ? call.text + "(*)"
                 : call.call->is_distinct ? "DISTINCT"
                 : call.call->window      ? "OVER"
                                          : "FILTER",
                 call.text);
}

// Returns the index of `call` in `aggregates`, to which it is added unless it is a repetition.
uint32_t add_aggregate(AggregateCall call, std::vector<AggregateCall>& aggregates) {
  const auto match = absl::c_find_if(aggregates, [&](const AggregateCall& other) {
    return other.function == call.function && other.is_distinct == call.is_distinct &&
           are_operands_equal(other.filter, call.filter) &&
           std::ranges::equal(other.arguments, call.arguments, are_operands_equal);
  });
  if (match != aggregates.end()) return match - aggregates.begin();
  if (aggregates.size() == kMaxOutputCount) {
    throw SqlError(SqlState::kTooManyColumns, "a query can have at most {} aggregate calls",
                   kMaxOutputCount);
  }
  aggregates.push_back(std::move(call));
  return aggregates.size() - 1;
}

void validate_argument_names(std::span<const ast::Expression> arguments) {
  std::vector<std::string_view> names;
  for (const ast::Expression& argument : arguments) {
    if (argument.kind != Syntax::kNamedArgument) {
      if (names.empty()) continue;
      throw_at_position(argument.position, SqlState::kSyntaxError,
                        "positional argument cannot follow named argument");
    }
    if (absl::c_linear_search(names, argument.text)) {
      throw_at_position(argument.position, SqlState::kSyntaxError,
                        "argument name \"{}\" used more than once", argument.text);
    }
    names.push_back(argument.text);
  }
}

// Returns the parameter index for each of `arguments`, or nullopt if they do not fit `function`.
std::optional<std::vector<size_t>> match_arguments(const SessionFunctionDefinition& function,
                                                   std::span<const ast::Expression> arguments) {
  const size_t parameter_count = function.argument_types.size();
  std::vector<size_t> indexes;
  for (const ast::Expression& argument : arguments) {
    size_t index = indexes.size();
    if (argument.kind == Syntax::kNamedArgument) {
      const auto name = absl::c_find(function.argument_names, argument.text);
      if (name == function.argument_names.end()) return std::nullopt;
      index = name - function.argument_names.begin();
    }
    if (index >= parameter_count || absl::c_linear_search(indexes, index)) return std::nullopt;
    indexes.push_back(index);
  }
  for (size_t index = 0; index + function.default_arguments.size() < parameter_count; ++index) {
    if (!absl::c_linear_search(indexes, index)) return std::nullopt;
  }
  return indexes;
}

}  // namespace

ExpressionPtr ExpressionBinder::bind_function(const ast::Expression& call) {
  if (call.arguments.size() > kMaxArgumentCount) {
    throw SqlError(SqlState::kTooManyArguments, "cannot pass more than {} arguments to a function",
                   kMaxArgumentCount);
  }
  if (is_series_call(call)) return bind_series_column(call);
  const bool has_window = call.call != nullptr && call.call->window != nullptr;
  if (find_window_function(call.text) || (has_window && is_aggregate_name(call.text))) {
    return bind_window_call(call);
  }
  if (is_aggregate_name(call.text)) return bind_aggregate(call);
  if (absl::c_any_of(state_.context.session_functions,
                     [&](const auto& function) { return function.name == call.text; })) {
    return bind_session_function(call);
  }
  ExpressionList arguments = bind_expressions(call.arguments);
  // A type name can be used as a function, as in date(created_at).
  if (const auto type = find_type_by_name(call.text);
      type && is_column_type(*type) && arguments.size() == 1 && call.call == nullptr) {
    if (auto cast = builder_.try_coerce(arguments[0], *type, CastContext::kExplicit)) return cast;
  }
  const ResolvedFunction function = resolve_function(call.text, list_types(arguments));
  reject_aggregate_clauses(call);
  return builder_.build_call(function, std::move(arguments));
}

ExpressionPtr ExpressionBinder::bind_aggregate(const ast::Expression& call) {
  if (rules_.aggregates == nullptr) {
    throw SqlError(SqlState::kGroupingError, "aggregate functions are not allowed in {}",
                   rules_.name);
  }
  AggregateCall aggregate = bind_aggregate_call(call);
  ExpressionList operands = aggregate.arguments;
  if (aggregate.filter) operands.push_back(aggregate.filter);
  const auto has_kind = [&](ExpressionKind kind) {
    return absl::c_any_of(operands,
                          [&](const auto& operand) { return operand->contains_kind(kind); });
  };
  if (has_kind(ExpressionKind::kAggregate)) {
    throw SqlError(SqlState::kGroupingError, "aggregate function calls cannot be nested");
  }
  if (has_kind(ExpressionKind::kWindowCall)) {
    throw SqlError(SqlState::kGroupingError,
                   "aggregate function calls cannot contain window function calls");
  }
  if (has_kind(ExpressionKind::kVariable) && !has_kind(ExpressionKind::kColumn)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "an aggregate of only an enclosing query's columns is not supported");
  }
  const DataType type = aggregate.function->result_type;
  return make_expression(ExpressionKind::kAggregate, type, {},
                         add_aggregate(std::move(aggregate), *rules_.aggregates));
}

ExpressionPtr ExpressionBinder::bind_window_call(const ast::Expression& call) {
  if (call.call == nullptr || call.call->window == nullptr) {
    throw SqlError(SqlState::kWrongObjectType, "window function {} requires an OVER clause",
                   call.text);
  }
  if (rules_.windows == nullptr) {
    throw SqlError(SqlState::kWindowingError, "window functions are not allowed in {}",
                   rules_.name);
  }
  const std::optional<WindowFunction> function = find_window_function(call.text);
  if (call.call->is_distinct || (function && call.call->filter)) {
    throw SqlError(SqlState::kFeatureNotSupported, "{} is not implemented for this window function",
                   call.call->is_distinct ? "DISTINCT" : "FILTER");
  }
  ExpressionBinder binder(state_, scope_, {"window function calls", rules_.aggregates});
  if (function) {
    WindowCall bound{.function = *function, .arguments = binder.bind_expressions(call.arguments)};
    const DataType type = resolve_window_call(builder_, bound);
    return rules_.windows->add_call(std::move(bound), type, *call.call->window);
  }
  const AggregateCall aggregate = binder.bind_aggregate_call(call);
  return rules_.windows->add_call(
      {WindowFunction::kAggregate, aggregate.function, aggregate.arguments, aggregate.filter},
      aggregate.function->result_type, *call.call->window);
}

AggregateCall ExpressionBinder::bind_aggregate_call(const ast::Expression& call) {
  ClauseRules argument_rules = rules_;
  argument_rules.set_returning_calls = nullptr;
  AggregateCall aggregate{
      .arguments =
          ExpressionBinder(state_, scope_, argument_rules).bind_expressions(call.arguments)};
  const ResolvedFunction function = resolve_function(call.text, list_types(aggregate.arguments));
  if (call.arguments.empty() && (call.call == nullptr || !call.call->is_star)) {
    throw SqlError(SqlState::kWrongObjectType,
                   "{}(*) must be used to call a parameterless aggregate function", call.text);
  }
  aggregate.function = function.aggregate;
  builder_.coerce_arguments(aggregate.arguments, function.argument_types);
  aggregate.is_distinct = call.call != nullptr && call.call->is_distinct;
  if (call.call != nullptr && call.call->filter) {
    aggregate.filter = ExpressionBinder(state_, scope_, {.name = "FILTER"})
                           .bind_condition(*call.call->filter, "FILTER");
  }
  return aggregate;
}

ExpressionPtr ExpressionBinder::bind_session_function(const ast::Expression& call) {
  reject_aggregate_clauses(call);
  validate_argument_names(call.arguments);
  ExpressionList values;
  for (const ast::Expression& argument : call.arguments) {
    const bool is_named = argument.kind == Syntax::kNamedArgument;
    // Session functions take a relation's name as text.
    const bool is_relation =
        argument.kind == Syntax::kCast && argument.type->name == "regclass" && values.empty();
    values.push_back(bind_expression(is_named || is_relation ? argument.arguments[0] : argument));
  }

  std::vector<const SessionFunctionDefinition*> candidates;
  std::vector<std::vector<TypeId>> candidate_types;
  for (const SessionFunctionDefinition& function : state_.context.session_functions) {
    if (function.name != call.text) continue;
    const auto indexes = match_arguments(function, call.arguments);
    if (!indexes) continue;
    candidates.push_back(&function);
    auto& types = candidate_types.emplace_back();
    for (const size_t index : *indexes) types.push_back(function.argument_types[index]);
  }
  const SessionFunctionDefinition& function =
      *candidates[select_overload(call.text, candidate_types, list_types(values))];

  const std::vector<TypeId>& types = function.argument_types;
  ExpressionList arguments(types.size());
  size_t index = types.size() - function.default_arguments.size();
  for (const Value& value : function.default_arguments) {
    arguments[index] = make_constant(value, types[index]);
    ++index;
  }
  const std::vector<size_t> indexes = *match_arguments(function, call.arguments);
  for (index = 0; index < values.size(); ++index) {
    ExpressionPtr& value = values[index];
    if (types[indexes[index]] != TypeId::kAny) {
      value = builder_.coerce(std::move(value), types[indexes[index]]);
    } else if (value->kind == ExpressionKind::kParameter) {
      value = builder_.resolve_unknown(std::move(value));
    }
    arguments[indexes[index]] = std::move(value);
  }
  return make_session_call(function, std::move(arguments));
}

GenerateSeriesNode ExpressionBinder::bind_series(const ast::Expression& call) {
  using enum TypeId;
  static const std::vector<std::vector<TypeId>> kOverloads = {
      {kInt4, kInt4},
      {kInt8, kInt8},
      {kNumeric, kNumeric},
      {kInt4, kInt4, kInt4},
      {kInt8, kInt8, kInt8},
      {kNumeric, kNumeric, kNumeric},
      {kTimestamp, kTimestamp, kInterval},
      {kTimestamptz, kTimestamptz, kInterval},
  };
  reject_aggregate_clauses(call);
  ExpressionList arguments = bind_expressions(call.arguments);
  const auto& types = kOverloads[select_overload(call.text, kOverloads, list_types(arguments))];
  builder_.coerce_arguments(arguments, types);
  if (arguments.size() == 2) {
    arguments.push_back(builder_.coerce(make_constant(Value::from_integer(1), kInt4), types[0]));
  }
  GenerateSeriesNode series{arguments[0], arguments[1], arguments[2]};
  if (!is_integer_type(types[0])) {
    series.add_function = resolve_operator("+", types[0], series.step->type.id).scalar;
  }
  return series;
}

ExpressionPtr ExpressionBinder::bind_series_column(const ast::Expression& call) {
  if (rules_.set_returning_calls == nullptr ||
      builder_.get_conditional_depth() != clause_conditional_depth_) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "set-returning functions are not supported in this context")
        .with_hint("Call generate_series in FROM or in the select list.");
  }
  ClauseRules argument_rules = rules_;
  argument_rules.set_returning_calls = nullptr;
  const GenerateSeriesNode series =
      ExpressionBinder(state_, scope_, argument_rules).bind_series(call);
  std::vector<GenerateSeriesNode>& calls = *rules_.set_returning_calls;
  const auto match = absl::c_find_if(calls, [&](const GenerateSeriesNode& other) {
    return are_operands_equal(other.start, series.start) &&
           are_operands_equal(other.stop, series.stop) &&
           are_operands_equal(other.step, series.step);
  });
  const size_t index = match - calls.begin();
  if (match == calls.end()) calls.push_back(series);
  validate_output_count(calls.size());
  return make_expression(ExpressionKind::kSetReturningCall, series.start->type.id, {}, index);
}

ExpressionPtr ExpressionBinder::bind_value_function(const ast::Expression& function) {
  const auto bind_call = [&](std::string name) {
    return bind_function({.kind = Syntax::kFunction, .text = std::move(name)});
  };
  const std::string_view keyword = function.text;
  if (keyword == "current_time" || keyword == "localtime") {
    throw SqlError(SqlState::kFeatureNotSupported, "{} is not supported", keyword);
  }
  if (keyword == "current_role" || keyword == "user") return bind_call("current_user");
  if (keyword == "current_catalog") return bind_call("current_database");
  const std::string_view type_name = keyword == "current_date"        ? "date"
                                     : keyword == "current_timestamp" ? "timestamptz"
                                     : keyword == "localtimestamp"    ? "timestamp"
                                                                      : "";
  if (type_name.empty()) return bind_call(function.text);
  const int32_t precision = std::min(function.integer, kMaxTimestampPrecision);
  const DataType type = resolve_type_name(type_name, std::span(&precision, precision >= 0 ? 1 : 0));
  return builder_.coerce(bind_call("now"), type, CastContext::kExplicit);
}

}  // namespace tessera
