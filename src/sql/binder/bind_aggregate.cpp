#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "sql/binder/collation.h"
#include "sql/binder/errors.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/linguistic_order.h"
#include "sql/binder/window_binder.h"
#include "sql/functions/internal_functions.h"
#include "types/array.h"

// Calls of aggregates and window functions.
namespace tessera {
namespace {

const ast::AggregateClauses& get_clauses(const ast::Expression& call) {
  static const ast::AggregateClauses kNoClauses;
  return call.call != nullptr ? *call.call : kNoClauses;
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

void validate_call_form(const ast::Expression& call, const AggregateFunction& function) {
  const ast::AggregateClauses& clauses = get_clauses(call);
  if (function.is_ordered_set != clauses.is_within_group) {
    throw SqlError(SqlState::kWrongObjectType, "WITHIN GROUP is {} for aggregate {}",
                   function.is_ordered_set ? "required" : "not allowed", call.text);
  }
  if (function.is_ordered_set && clauses.order_by.size() != 1) {
    throw SqlError(SqlState::kUndefinedFunction, "aggregate {} takes one ORDER BY expression",
                   call.text);
  }
  if (function.argument_types.empty() && !clauses.is_star) {
    throw SqlError(SqlState::kWrongObjectType,
                   "{}(*) must be used to call a parameterless aggregate function", call.text);
  }
}

// Returns the argument of kRunAggregate. `fields` starts with the aggregate's arguments, and
// receives the keys that are not among them.
ExpressionPtr encode_sort_keys(ExpressionBuilder& builder, const ast::AggregateClauses& clauses,
                               const ExpressionList& keys, ExpressionList& fields) {
  ArrayBuilder sort_keys;
  const size_t argument_count = fields.size();
  // Returns the index of the field whose bytes have the order of `key`, which is at `index`.
  const auto add_ordered_field = [&](const ExpressionPtr& key, int64_t index) {
    if (!find_linguistic_order(builder, key->type)) return index;
    if (key->volatility == Volatility::kVolatile) {
      throw SqlError(
          SqlState::kFeatureNotSupported,
          "a volatile sort key with a linguistic collation is not supported in an aggregate");
    }
    fields.push_back(build_sort_key(builder, key, key->type));
    return std::ssize(fields) - 1;
  };
  for (size_t index = 0; index < keys.size(); ++index) {
    require_comparable_type(keys[index]->type.id);
    const auto match = absl::c_find_if(fields, [&](const ExpressionPtr& field) {
      // An argument can have been cast to the parameter's type.
      const bool is_relabeled =
          field->kind == ExpressionKind::kCast &&
          (field->cast.is_identity() || ((field->cast.source.id == TypeId::kCitext ||
                                          field->cast.source.id == TypeId::kBpchar) &&
                                         field->type.id == TypeId::kText)) &&
          field->cast.context != CastContext::kExplicit;
      return are_expressions_equal(*field, *keys[index]) ||
             (is_relabeled && are_expressions_equal(*field->children[0], *keys[index]));
    });
    const ast::SortItem& item = clauses.order_by[index];
    const int64_t field_index = match - fields.begin();
    if (match == fields.end() && clauses.is_distinct) {
      throw_at_position(
          item.expression.position, SqlState::kInvalidColumnReference,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    if (match == fields.end()) fields.push_back(keys[index]);
    sort_keys.append_element(Value::from_integer(encode_aggregate_sort_key(
        add_ordered_field(keys[index], field_index), item.is_descending, item.nulls_first)));
  }
  // PostgreSQL removes duplicates by sorting.
  for (int64_t index = 0; clauses.is_distinct && std::cmp_less(index, argument_count); ++index) {
    const int64_t field_index = is_collatable_type(fields[index]->type.id)
                                    ? add_ordered_field(fields[index], index)
                                    : index;
    sort_keys.append_element(
        Value::from_integer(encode_aggregate_sort_key(field_index, false, false)));
  }
  return make_constant(sort_keys.build_array(), TypeId::kInt4Array);
}

// A call whose `operands` use only the columns of an enclosing query belongs to that query.
void reject_outer_aggregate(const ExpressionList& operands) {
  bool has_variable = false;
  for (const ExpressionPtr& operand : operands) {
    if (operand->contains_kind(ExpressionKind::kColumn)) return;
    has_variable |= operand->contains_kind(ExpressionKind::kVariable);
  }
  if (!has_variable) return;
  throw SqlError(SqlState::kFeatureNotSupported,
                 "an aggregate of only an enclosing query's columns is not supported");
}

}  // namespace

// Until apply_grouping, the call is an aggregate without a function.
ExpressionPtr ExpressionBinder::bind_grouping_call(const ast::Expression& call) {
  constexpr size_t kMaxKeyCount = 31;
  AggregateCall grouping{.arguments = bind_expressions(call.arguments)};
  reject_outer_aggregate(grouping.arguments);
  if (rules_.aggregates == nullptr) {
    throw SqlError(SqlState::kGroupingError, "grouping operations are not allowed in {}",
                   rules_.name);
  }
  if (call.arguments.size() > kMaxKeyCount) {
    throw SqlError(SqlState::kTooManyArguments, "GROUPING must have fewer than 32 arguments");
  }
  return make_expression(ExpressionKind::kAggregate, TypeId::kInt4, {},
                         add_aggregate(std::move(grouping), *rules_.aggregates));
}

ExpressionPtr ExpressionBinder::bind_aggregate(const ast::Expression& call) {
  if (rules_.aggregates == nullptr) {
    if (scope_.is_in_subquery_expression())
      reject_outer_aggregate(bind_expressions(call.arguments));
    throw SqlError(SqlState::kGroupingError, "aggregate functions are not allowed in {}",
                   rules_.name);
  }
  return bind_aggregate_call(call, [&](AggregateCall aggregate, DataType type) {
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
    reject_outer_aggregate(operands);
    return make_expression(ExpressionKind::kAggregate, type, {},
                           add_aggregate(std::move(aggregate), *rules_.aggregates));
  });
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
  if (!call.call->order_by.empty()) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "aggregate ORDER BY is not implemented for window functions");
  }
  return binder.bind_aggregate_call(call, [&](const AggregateCall& aggregate, DataType type) {
    return rules_.windows->add_call(
        {WindowFunction::kAggregate, aggregate.function, aggregate.arguments, aggregate.filter},
        type, *call.call->window);
  });
}

// An aggregate that needs all of its input at once, in order or with its types, becomes
// kRunAggregate over array_agg(ROW(...)), which workers can compute in parts.
ExpressionPtr ExpressionBinder::bind_aggregate_call(
    const ast::Expression& call,
    absl::FunctionRef<ExpressionPtr(AggregateCall, DataType)> add_call) {
  const ast::AggregateClauses& clauses = get_clauses(call);
  ClauseRules argument_rules = rules_;
  argument_rules.set_returning_calls = nullptr;
  ExpressionBinder binder(state_, scope_, argument_rules);
  ExpressionList arguments = binder.bind_expressions(call.arguments);
  ExpressionList keys;
  for (const ast::SortItem& item : clauses.order_by) {
    keys.push_back(builder_.resolve_unknown(binder.bind_expression(item.expression)));
    if (clauses.is_within_group) arguments.push_back(keys.back());
  }
  const ResolvedFunction resolved = resolve_function(call.text, list_types(arguments));
  const AggregateFunction& function = *resolved.aggregate;
  validate_call_form(call, function);
  const TypeId domain = builder_.apply_polymorphic_domains(function, resolved, arguments);
  builder_.coerce_arguments(arguments, resolved.argument_types);
  DataType result_type = derive_collation(resolved.result_type, arguments);
  result_type.domain = domain;
  AggregateCall aggregate{.function = &function, .is_distinct = clauses.is_distinct};
  for (const ExpressionPtr& argument : arguments) {
    if (clauses.is_distinct) require_comparable_type(argument->type.id);
  }
  if (clauses.filter) {
    aggregate.filter = ExpressionBinder(state_, scope_, {.name = "FILTER"})
                           .bind_condition(*clauses.filter, "FILTER");
  }
  if ((call.text == "min" || call.text == "max") && find_linguistic_order(builder_, result_type)) {
    return build_extreme(builder_, std::move(arguments), result_type,
                         [&](ExpressionList values, DataType type) {
                           aggregate.arguments = std::move(values);
                           return add_call(std::move(aggregate), type);
                         });
  }
  if (function.finalize_rows == nullptr && keys.empty() &&
      !(clauses.is_distinct && function.depends_on_order)) {
    aggregate.arguments = std::move(arguments);
    return add_call(std::move(aggregate), result_type);
  }

  ExpressionList fields = std::exchange(arguments, {});
  if (clauses.is_within_group) {
    arguments = std::move(fields);
    keys = fields = {arguments.back()};
    arguments.pop_back();
  }
  ExpressionPtr sort_keys = encode_sort_keys(builder_, clauses, keys, fields);
  aggregate.arguments = {builder_.build_record(std::move(fields))};
  const ResolvedFunction collector = resolve_function("array_agg", list_types(aggregate.arguments));
  aggregate.function = collector.aggregate;
  arguments.insert(
      arguments.begin(),
      {add_call(std::move(aggregate), collector.result_type),
       make_constant(Value::from_string(function.signature), TypeId::kText), std::move(sort_keys)});
  return builder_.build_internal_call(kRunAggregate, result_type, std::move(arguments));
}

}  // namespace tessera
