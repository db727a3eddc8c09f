#include <absl/algorithm/container.h>

#include "sql/binder/collation.h"
#include "sql/binder/errors.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/linguistic_order.h"
#include "sql/binder/row_address.h"
#include "sql/functions/internal_functions.h"
#include "types/array.h"

// Array constructors, subscripts, and ANY and ALL with an array.
namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;

bool is_slice(const ast::Expression& subscript) {
  return subscript.text.find_first_not_of(ast::kPlainSubscript) != std::string::npos;
}

// The elements of a one-dimensional constructor or of a constant, or nothing.
ExpressionList list_known_elements(const Expression& array) {
  if (array.kind == ExpressionKind::kCall && array.function->name == kMakeArray)
    return array.children;
  ExpressionList elements;
  if (array.kind != ExpressionKind::kConstant || array.value.is_null()) return elements;
  for (const Value& element : ArrayView(array.value)) {
    elements.push_back(make_constant(element, get_element_type(array.type.id)));
  }
  return elements;
}

// Builds a call of the internal function `name`. `arguments` are the container, the assigned value
// if there is one, and the subscripts, which are pairs of bounds for a slice. PostgreSQL evaluates
// the container, all upper bounds, all lower bounds, and then the value.
ExpressionPtr build_ordered_call(ExpressionBuilder& builder, std::string_view name, DataType type,
                                 ExpressionList arguments) {
  const auto is_volatile = [](const ExpressionPtr& argument) {
    return argument->volatility == Volatility::kVolatile;
  };
  if (std::count_if(arguments.begin() + 1, arguments.end(), is_volatile) < 2)
    return builder.build_internal_call(name, type, std::move(arguments));
  const bool has_value = name != kGetArraySlice;
  const size_t first_bound = has_value ? 2 : 1;
  const size_t stride = name == kGetArraySlice || name == kSetArraySlice ? 2 : 1;
  std::vector<size_t> order = {0};
  for (size_t offset = stride; offset-- > 0;) {
    for (size_t index = first_bound + offset; index < arguments.size(); index += stride)
      order.push_back(index);
  }
  if (has_value) order.push_back(1);
  ExpressionList fields;
  for (const size_t index : order) fields.push_back(arguments[index]);
  const ExpressionPtr record = builder.build_record(std::move(fields));
  fields = builder.expand_record(make_expression(ExpressionKind::kLetValue, record->type));
  for (size_t index = 0; index < order.size(); ++index) arguments[order[index]] = fields[index];
  const ExpressionPtr call = builder.build_internal_call(name, type, std::move(arguments));
  return make_expression(ExpressionKind::kLet, call->type, {record, call});
}

ExpressionPtr build_subscript(ExpressionBuilder& builder, ExpressionPtr container,
                              ExpressionList arguments, bool has_slice) {
  const DataType type = container->type;
  if (type.id == TypeId::kJsonb) {
    for (ExpressionPtr& element : arguments)
      element = builder.coerce(element, TypeId::kText, CastContext::kExplicit);
    return builder.build_operator(
        "#>", {container,
               builder.build_internal_call(kMakeArray, TypeId::kTextArray, std::move(arguments))});
  }
  arguments.insert(arguments.begin(), std::move(container));
  const TypeId domain = find_element_domain(type);
  const TypeId element_type = domain != TypeId::kNone ? domain : get_element_type(type.id);
  if (has_slice) {
    return build_ordered_call(builder, kGetArraySlice,
                              resolve_domain(get_array_type(element_type), type.typmod),
                              std::move(arguments));
  }
  return builder.build_internal_call(kGetArrayElement, resolve_domain(element_type, type.typmod),
                                     std::move(arguments));
}

ExpressionPtr build_array_comparison(ExpressionBuilder& builder, const ast::Expression& comparison,
                                     ExpressionList operands) {
  const TypeId array_type = operands[1]->type.id;
  if (array_type != TypeId::kUnknown && !is_array_type(array_type)) {
    throw SqlError(SqlState::kWrongObjectType, "op ANY/ALL (array) requires array on right side");
  }
  const ResolvedFunction function =
      resolve_operator(comparison.text, operands[0]->type.id,
                       array_type == TypeId::kUnknown ? array_type : get_element_type(array_type));
  if (function.result_type != TypeId::kBool) {
    throw SqlError(SqlState::kWrongObjectType,
                   "op ANY/ALL (array) requires operator to yield boolean");
  }
  const TypeId types[] = {function.argument_types[0], get_array_type(function.argument_types[1])};
  builder.coerce_comparison_operands(operands, types);
  const bool is_all = comparison.integer != 0;
  ExpressionList conjuncts;
  if (function.scalar->comparison == ComparisonKind::kEqual && !is_all) {
    if (ExpressionList keys = derive_key_operands(operands[0], operands[1]); !keys.empty())
      conjuncts.push_back(build_array_comparison(builder, comparison, std::move(keys)));
  }
  const auto add_key_test = [&](ExpressionPtr test) {
    conjuncts.push_back(std::move(test));
    return make_conjunction(std::move(conjuncts));
  };
  // The planner knows more about an IN list, such as that it selects one shard.
  if (function.scalar->comparison ==
      (is_all ? ComparisonKind::kNotEqual : ComparisonKind::kEqual)) {
    if (ExpressionList children = list_known_elements(*operands[1]); !children.empty()) {
      children.insert(children.begin(), operands[0]);
      return add_key_test(negate_if(
          is_all, make_expression(ExpressionKind::kInList, TypeId::kBool, std::move(children))));
    }
  }
  const ScalarFunction& scalar = select_collated_function(
      builder, convert_array_operands(builder, *function.scalar, operands), operands);
  return add_key_test(make_expression({.kind = ExpressionKind::kArrayComparison,
                                       .type = TypeId::kBool,
                                       .index = is_all,
                                       .children = std::move(operands),
                                       .function = &scalar}));
}

}  // namespace

ExpressionPtr ExpressionBinder::bind_array(const ast::Expression& array,
                                           std::optional<DataType> target) {
  ExpressionList elements;
  elements.reserve(array.arguments.size());
  for (const ast::Expression& element : array.arguments) {
    elements.push_back(
        element.kind == Syntax::kArray
            ? run_at_position(element.position, [&] { return bind_array(element, target); })
            : bind_expression(element));
  }
  const bool is_nested = absl::c_any_of(elements, [](const ExpressionPtr& element) {
    return is_array_type(element->type.id) && !is_vector_type(element->type.id);
  });
  DataType type;
  if (target) {
    type = *target;
    const DataType element_type(is_nested ? type.id : get_element_type(type.id), type.typmod);
    for (ExpressionPtr& element : elements) {
      element = builder_.coerce(std::move(element), element_type, CastContext::kExplicit);
    }
  } else if (elements.empty()) {
    throw SqlError(SqlState::kIndeterminateDatatype, "cannot determine type of empty array")
        .with_hint("Explicitly cast to the desired type, for example ARRAY[]::integer[].");
  } else {
    type = builder_.unify_types(elements, "ARRAY");
    // An array of a domain over an array gets 0A000.
    if (!is_nested || is_domain_type(type.domain))
      type = inherit_collation(
          resolve_domain(get_array_type(type.get_declared_type()), type.typmod), type);
  }
  return builder_.build_internal_call(is_nested ? kStackArrays : kMakeArray, type,
                                      std::move(elements));
}

ExpressionList ExpressionBinder::bind_subscripts(const ast::Expression& subscript,
                                                 TypeId container_type) {
  if (container_type == TypeId::kJsonb) return bind_jsonb_subscripts(subscript);
  if (!is_array_type(container_type)) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   "cannot subscript type {} because it does not support subscripting",
                   format_type_name(container_type));
  }
  check_dimension_count(subscript.text.size());
  const ast::Expression* next_bound = subscript.arguments.data() + 1;
  ExpressionList bounds;
  const auto add_bound = [&](bool is_present, int64_t default_bound) {
    if (!is_present)
      return bounds.push_back(make_constant(Value::from_integer(default_bound), TypeId::kInt8));
    bounds.push_back(
        builder_.try_coerce(bind_expression(*next_bound), TypeId::kInt4, CastContext::kAssignment));
    if (bounds.back() == nullptr) {
      throw_at_position(next_bound->position, SqlState::kDatatypeMismatch,
                        "array subscript must have type integer");
    }
    ++next_bound;
  };
  for (const char form : subscript.text) {
    if (is_slice(subscript)) {
      add_bound(ast::has_lower_bound(form), form == ast::kPlainSubscript ? 1 : kOmittedSliceBound);
    }
    add_bound(ast::has_upper_bound(form), kOmittedSliceBound);
  }
  return bounds;
}

ExpressionList ExpressionBinder::bind_jsonb_subscripts(const ast::Expression& subscript) {
  if (is_slice(subscript)) {
    throw SqlError(SqlState::kDatatypeMismatch, "jsonb subscript does not support slices");
  }
  ExpressionList path =
      bind_expressions(std::span(subscript.arguments).subspan(1, subscript.text.size()));
  for (ExpressionPtr& element : path) {
    const DataType type = element->type;
    ExpressionPtr text = builder_.try_coerce(element, TypeId::kText, CastContext::kImplicit);
    element = text ? text : builder_.try_coerce(element, TypeId::kInt4, CastContext::kImplicit);
    if (element != nullptr) continue;
    throw SqlError(SqlState::kDatatypeMismatch, "subscript type {} is not supported",
                   format_type_name(type))
        .with_hint("jsonb subscript must be coercible to either integer or text.");
  }
  return path;
}

ExpressionPtr ExpressionBinder::bind_subscript(const ast::Expression& subscript) {
  ExpressionPtr container = bind_expression(subscript.arguments[0]);
  if (container->type.id == TypeId::kName && !is_slice(subscript)) {
    container =
        builder_.build_internal_call(kSplitName, TypeId::kCharArray, {std::move(container)});
  }
  ExpressionList subscripts = bind_subscripts(subscript, container->type.id);
  // A computed subscript can fail or have a side effect, so a NULL container must skip it.
  const bool needs_null_test =
      (container->kind != ExpressionKind::kConstant || container->value.is_null()) &&
      absl::c_any_of(subscripts, [](const ExpressionPtr& node) { return !node->children.empty(); });
  if (!needs_null_test)
    return build_subscript(builder_, container, std::move(subscripts), is_slice(subscript));
  const ExpressionPtr value = make_expression(ExpressionKind::kLetValue, container->type);
  const ExpressionPtr element =
      build_subscript(builder_, value, std::move(subscripts), is_slice(subscript));
  const DataType type = element->type;
  ExpressionPtr result =
      make_expression(ExpressionKind::kCase, type,
                      {make_expression(ExpressionKind::kIsNull, TypeId::kBool, {value}),
                       make_constant({}, type), element});
  return make_expression(ExpressionKind::kLet, type, {std::move(container), std::move(result)});
}

ExpressionPtr ExpressionBinder::bind_subscript_assignment(const ast::Expression& assignment,
                                                          const ExpressionPtr& container,
                                                          const ExpressionPtr& value) {
  // As in PostgreSQL, the other elements are not tested again, but a domain over the array is.
  DataType type = container->type.get_base_type();
  if (const TypeId domain = find_element_domain(container->type); domain != TypeId::kNone)
    type.domain = get_array_type(domain);
  ExpressionList arguments = bind_subscripts(assignment, type.id);
  const bool is_jsonb = type.id == TypeId::kJsonb;
  if (is_vector_type(type.id))
    throw SqlError(SqlState::kFeatureNotSupported, "cannot set an element of a vector");
  const ExpressionPtr old_part =
      build_subscript(builder_, container, arguments, is_slice(assignment));
  arguments.insert(arguments.begin(), {container, bind_assigned_part(assignment, old_part, value)});
  return build_ordered_call(builder_,
                            is_jsonb               ? kSetJsonbElement
                            : is_slice(assignment) ? kSetArraySlice
                                                   : kSetArrayElement,
                            type, std::move(arguments));
}

ExpressionPtr ExpressionBinder::bind_array_comparison(const ast::Expression& comparison) {
  return build_array_comparison(builder_, comparison, bind_expressions(comparison.arguments));
}

}  // namespace tessera
