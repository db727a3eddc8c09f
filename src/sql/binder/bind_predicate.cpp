#include "sql/binder/errors.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/view_binder.h"
#include "sql/binder/window_binder.h"
#include "sql/functions/internal_functions.h"
#include "sql/plan/constant_operands.h"

// Operators and predicates. Those that accept row constructors are expanded field by field.
namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;

void validate_row_sizes(size_t left_size, size_t right_size) {
  if (left_size != right_size) {
    throw SqlError(SqlState::kSyntaxError, "unequal number of entries in row expressions");
  }
}

bool is_null_literal(const Expression& expression) {
  return expression.kind == ExpressionKind::kConstant && expression.value.is_null() &&
         expression.type.id == TypeId::kUnknown;
}

ExpressionPtr make_null_test(bool is_negated, ExpressionPtr operand) {
  return negate_if(is_negated,
                   make_expression(ExpressionKind::kIsNull, TypeId::kBool, {std::move(operand)}));
}

// For a test that PostgreSQL does not fold, even if its operands are constants.
ExpressionPtr mark_constant_test(const ExpressionPtr& test) {
  return is_planned_constant(*test) || is_planned_call(*test) ? mark_runtime_result(test) : test;
}

// Returns `tie_result` if it is not null and the operands of `comparison` are equal, and otherwise
// `comparison`. Each operand is evaluated once, even if the other one is a NULL constant.
ExpressionPtr compare_fields_once(ExpressionBuilder& builder, const Expression& comparison,
                                  ExpressionPtr tie_result) {
  const ExpressionPtr pair = builder.build_record(comparison.children);
  const ExpressionList fields =
      builder.expand_record(make_expression(ExpressionKind::kLetValue, pair->type));
  ExpressionPtr result =
      mark_runtime_result(make_call(*comparison.function, fields, TypeId::kBool));
  if (tie_result) {
    result = make_expression(
        ExpressionKind::kCase, TypeId::kBool,
        {builder.build_operator("=", {fields[0], fields[1]}), std::move(tie_result), result});
  }
  return make_expression(ExpressionKind::kLet, TypeId::kBool, {pair, result});
}

// Returns the operands of `node` if it refers to a call that `rules` has collected.
ExpressionList list_call_operands(const ClauseRules& rules, const Expression& node) {
  if (node.kind == ExpressionKind::kWindowCall && rules.windows != nullptr)
    return rules.windows->list_operands(node.index);
  if (node.kind != ExpressionKind::kAggregate || rules.aggregates == nullptr) return {};
  const AggregateCall& call = (*rules.aggregates)[node.index];
  ExpressionList operands = call.arguments;
  if (call.filter) operands.push_back(call.filter);
  return operands;
}

bool uses_columns_directly(const Expression& root) {
  return root.contains_kind(ExpressionKind::kColumn) ||
         root.contains_kind(ExpressionKind::kSubplan);
}

// Includes the columns in the operands of aggregates and window functions.
bool uses_columns(const ClauseRules& rules, const Expression& root) {
  bool has_column = uses_columns_directly(root);
  if (has_column || root.is_row_independent()) return has_column;
  visit_expression(root, [&](const Expression& node) {
    for (const ExpressionPtr& operand : list_call_operands(rules, node))
      has_column = has_column || uses_columns(rules, *operand);
  });
  return has_column;
}

// Whether `syntax` is ROW(...), possibly with casts. PostgreSQL represents the cast of a row
// constructor to a composite type as another row constructor.
bool is_row_constructor(const ast::Expression& syntax) {
  if (syntax.kind != Syntax::kCast) return syntax.kind == Syntax::kRow;
  const ast::Expression& operand = syntax.arguments[0];
  const bool changes_type =
      operand.kind == Syntax::kCast && operand.type->name != syntax.type->name;
  return !changes_type && is_row_constructor(operand);
}

}  // namespace

ExpressionBinder::Operand ExpressionBinder::bind_operand(const ast::Expression& expression) {
  if (expression.kind != Syntax::kRow) return {.fields = {bind_expression(expression)}};
  if (expression.arguments.empty()) {
    throw SqlError(SqlState::kFeatureNotSupported, "a row of zero length is not supported");
  }
  return {.fields = bind_row_fields(expression.arguments), .is_row = true};
}

ExpressionBinder::Operand ExpressionBinder::convert_to_scalar(const Operand& operand) {
  return operand.is_row ? Operand{{builder_.build_record(operand.fields)}} : operand;
}

ExpressionPtr ExpressionBinder::bind_operator(const ast::Expression& expression) {
  const auto& arguments = expression.arguments;
  if (arguments.size() == 2 && arguments[0].kind == Syntax::kRow &&
      arguments[1].kind == Syntax::kScalarSubquery) {
    ExpressionPtr row = bind_expression(arguments[0]);
    compared_subquery_ = &arguments[1];
    return builder_.build_operator(expression.text,
                                   {std::move(row), bind_expression(arguments[1])});
  }
  if (arguments.size() == 1 || arguments[0].kind != Syntax::kRow ||
      arguments[1].kind != Syntax::kRow) {
    return builder_.build_operator(expression.text, bind_expressions(arguments));
  }
  const Operand left = bind_operand(arguments[0]);
  return compare_operands(expression.text, left, bind_operand(arguments[1]));
}

ExpressionPtr ExpressionBinder::compare_operands(std::string_view symbol, const Operand& left,
                                                 const Operand& right) {
  if (left.is_row != right.is_row)
    return compare_operands(symbol, convert_to_scalar(left), convert_to_scalar(right));
  validate_row_sizes(left.fields.size(), right.fields.size());
  const auto compare_fields = [&](std::string_view field_symbol, size_t index) {
    builder_.count_repeated_operand(*left.fields[index]);
    builder_.count_repeated_operand(*right.fields[index]);
    return builder_.build_operator(field_symbol, {left.fields[index], right.fields[index]});
  };
  if (symbol == "=" || symbol == "<>") {
    ExpressionList comparisons;
    for (size_t index = 0; index < left.fields.size(); ++index) {
      comparisons.push_back(compare_fields(symbol, index));
    }
    return make_connective(symbol == "=" ? ExpressionKind::kAnd : ExpressionKind::kOr,
                           std::move(comparisons));
  }
  if (symbol != "<" && symbol != "<=" && symbol != ">" && symbol != ">=") {
    throw SqlError(SqlState::kFeatureNotSupported, "operator {} is not supported for rows", symbol);
  }
  // (a, b) < (x, y) is a <= x AND (a < x OR b < y), whose first conjunct can select a key range.
  if (left.fields.size() == 1) return compare_fields(symbol, 0);
  ExpressionPtr result;
  for (size_t index = left.fields.size(); index-- > 0;) {
    const auto build_test = [&](std::string_view field_symbol) {
      return mark_constant_test(compare_fields(field_symbol, index));
    };
    if (std::max(left.fields[index]->volatility, right.fields[index]->volatility) ==
        Volatility::kVolatile) {
      result = compare_fields_once(builder_, *compare_fields(symbol, index), std::move(result));
    } else if (!result) {
      result = build_test(symbol);
    } else {
      if (result->volatility == Volatility::kVolatile) {
        // AND and OR continue after a NULL, which must end the comparison before the next call.
        result = make_expression(ExpressionKind::kCase, TypeId::kBool,
                                 {mark_runtime_result(compare_fields("=", index)),
                                  std::move(result), make_constant({}, TypeId::kBool)});
      }
      result = make_connective(ExpressionKind::kOr,
                               {build_test(symbol.substr(0, 1)), std::move(result)});
      result = make_connective(ExpressionKind::kAnd,
                               {build_test(symbol[0] == '<' ? "<=" : ">="), std::move(result)});
    }
  }
  return result;
}

// A row IS NULL if all fields are NULL, and IS NOT NULL if none is.
ExpressionPtr ExpressionBinder::bind_null_test(const ast::Expression& expression) {
  auto [tests, is_row] = bind_operand(expression.arguments[0]);
  if (!is_row && is_record_type(tests[0]->type.id)) {
    return mark_constant_test(builder_.build_internal_call(
        kTestRecordFields, TypeId::kBool,
        {tests[0], make_constant(Value::from_bool(!expression.is_negated), TypeId::kBool)}));
  }
  // PostgreSQL folds the tests of single fields, unless the whole row is a constant.
  const bool is_constant_row = is_row && std::ranges::all_of(tests, [](const ExpressionPtr& field) {
                                 return is_planned_constant(*field) || is_planned_call(*field);
                               });
  for (ExpressionPtr& test : tests) {
    test = make_null_test(expression.is_negated, std::move(test));
    if (is_constant_row) test = mark_runtime_result(test);
  }
  return make_connective(ExpressionKind::kAnd, std::move(tests));
}

ExpressionPtr ExpressionBinder::bind_boolean_test(const ast::Expression& expression) {
  const auto [kind, keyword] =
      expression.kind == Syntax::kIsTrue    ? std::pair(ExpressionKind::kIsTrue, "TRUE")
      : expression.kind == Syntax::kIsFalse ? std::pair(ExpressionKind::kIsFalse, "FALSE")
                                            : std::pair(ExpressionKind::kIsNull, "UNKNOWN");
  ExpressionPtr operand =
      bind_condition(expression.arguments[0],
                     fmt::format("IS {}{}", expression.is_negated ? "NOT " : "", keyword));
  return negate_if(expression.is_negated,
                   make_expression(kind, TypeId::kBool, {std::move(operand)}));
}

ExpressionPtr ExpressionBinder::bind_distinct_test(const ast::Expression& expression) {
  Operand left = bind_operand(expression.arguments[0]);
  Operand right = bind_operand(expression.arguments[1]);
  if (left.is_row != right.is_row) {
    left = convert_to_scalar(left);
    right = convert_to_scalar(right);
  }
  validate_row_sizes(left.fields.size(), right.fields.size());
  // This form needs no equality operator.
  if (!left.is_row && is_null_literal(*right.fields[0])) {
    return make_null_test(!expression.is_negated, left.fields[0]);
  }
  ExpressionList tests;
  for (size_t index = 0; index < left.fields.size(); ++index) {
    ExpressionList pair = {left.fields[index], right.fields[index]};
    builder_.coerce_comparison_operands(
        pair, resolve_equality(pair[0]->type, pair[1]->type).argument_types);
    tests.push_back(make_expression(ExpressionKind::kIsDistinct, TypeId::kBool, std::move(pair)));
  }
  return negate_if(expression.is_negated, make_connective(ExpressionKind::kOr, std::move(tests)));
}

ExpressionPtr ExpressionBinder::bind_between(const ast::Expression& expression) {
  const auto& arguments = expression.arguments;
  // By the index in `arguments`. Each is bound at its first use, when the earlier comparisons have
  // determined the types of their parameters.
  std::array<Operand, 3> operands;
  const auto compare_with_bound = [&](std::string_view symbol, size_t bound_index) {
    for (const size_t index : {size_t{0}, bound_index}) {
      if (operands[index].fields.empty() || arguments[index].kind == Syntax::kParameter)
        operands[index] = bind_operand(arguments[index]);
    }
    return compare_operands(symbol, operands[0], operands[bound_index]);
  };
  const auto build_range_test = [&](size_t lower_index, size_t upper_index) {
    return make_connective(ExpressionKind::kAnd, {compare_with_bound(">=", lower_index),
                                                  compare_with_bound("<=", upper_index)});
  };
  ExpressionList tests = {build_range_test(1, 2)};
  const bool is_symmetric = expression.integer != 0;
  if (is_symmetric) tests.push_back(build_range_test(2, 1));
  return negate_if(expression.is_negated, make_connective(ExpressionKind::kOr, std::move(tests)));
}

// As in PostgreSQL, the elements without columns are compared in their common type if they have
// one, and every other element with its own operator.
ExpressionPtr ExpressionBinder::bind_in_list(const ast::Expression& expression) {
  const Operand value = bind_operand(expression.arguments[0]);
  const auto arguments = std::span(expression.arguments).subspan(1);
  std::vector<Operand> elements;
  elements.reserve(arguments.size());
  for (const ast::Expression& argument : arguments) elements.push_back(bind_operand(argument));
  // Unlike `=`, IN compares two row constructors field by field even if they have casts.
  const auto split_row = [&](const ast::Expression& syntax, const Operand& operand) {
    const DataType type = operand.fields[0]->type;
    return !operand.is_row && is_row_constructor(syntax) && is_record_type(type.id) &&
                   type.domain == TypeId::kNone && !get_record_fields(type.id).empty()
               ? Operand{builder_.expand_record(operand.fields[0]), /*is_row=*/true}
               : operand;
  };
  const Operand value_row = split_row(expression.arguments[0], value);
  const auto compare_with_element = [&](size_t index) {
    if (value_row.is_row) {
      const Operand element_row = split_row(arguments[index], elements[index]);
      if (element_row.is_row) return compare_operands("=", value_row, element_row);
    }
    return compare_operands("=", value, elements[index]);
  };
  bool has_separated_call = false;
  const auto build_test = [&](bool separates_calls) {
    ExpressionList constant_elements;
    std::vector<size_t> other_indexes;
    for (size_t index = 0; index < elements.size(); ++index) {
      const Operand& element = elements[index];
      if (value.is_row || element.is_row || uses_columns_directly(*element.fields[0])) {
        other_indexes.push_back(index);
      } else if (separates_calls && uses_columns(rules_, *element.fields[0])) {
        has_separated_call = true;
        other_indexes.push_back(index);
      } else {
        constant_elements.push_back(element.fields[0]);
      }
    }
    ExpressionList tests;
    if (ExpressionPtr list_test = try_build_in_list(value.fields[0], constant_elements)) {
      tests.push_back(std::move(list_test));
      for (const size_t index : other_indexes) tests.push_back(compare_with_element(index));
    } else {
      // The first match ends the evaluation, so the order of the text matters.
      for (size_t index = 0; index < elements.size(); ++index)
        tests.push_back(compare_with_element(index));
    }
    if (state_.view_recorder != nullptr && state_.expanding_views.empty()) {
      for (const size_t index : other_indexes) {
        state_.view_recorder->separate_list_elements.emplace(arguments[index].position,
                                                             arguments[index].kind);
      }
    }
    return negate_if(expression.is_negated, make_connective(ExpressionKind::kOr, std::move(tests)));
  };
  try {
    return build_test(/*separates_calls=*/true);
  } catch (const SqlError&) {
    // A view of release 0.2 can have a literal that is valid only in the type of such a call.
    if (!has_separated_call) throw;
    return build_test(/*separates_calls=*/false);
  }
}

ExpressionPtr ExpressionBinder::try_build_in_list(const ExpressionPtr& value,
                                                  const ExpressionList& elements) {
  if (elements.size() < 2) return nullptr;
  ExpressionList operands = {value};
  operands.insert(operands.end(), elements.begin(), elements.end());
  std::vector<DataType> types;
  for (const ExpressionPtr& operand : operands) types.push_back(operand->type);
  const std::optional<DataType> common_type = find_common_type(types);
  if (!common_type) return nullptr;
  const std::vector<TypeId> operand_types = resolve_equality(types[0], *common_type).argument_types;
  ExpressionList children = {value};
  builder_.coerce_comparison_operands(children, operand_types);
  for (const ExpressionPtr& element : elements) {
    children.push_back(
        builder_.coerce(builder_.coerce(element, common_type->id), operand_types[1]));
  }
  return make_expression(ExpressionKind::kInList, TypeId::kBool, std::move(children));
}

ResolvedFunction ExpressionBinder::resolve_equality(DataType left, DataType right) {
  ResolvedFunction equality = resolve_operator("=", left.id, right.id);
  if (std::ranges::count(equality.argument_types, TypeId::kFloat8) == 1)
    return resolve_operator("=", TypeId::kFloat8, TypeId::kFloat8);
  if (equality.scalar->comparison != ComparisonKind::kEqual) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "comparing {} with {} is not supported in this context", format_type_name(left),
                   format_type_name(right));
  }
  return equality;
}

}  // namespace tessera
