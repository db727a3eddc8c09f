#include "sql/binder/expression_builder.h"

#include "sql/binder/collation.h"
#include "sql/binder/errors.h"
#include "sql/binder/linguistic_order.h"
#include "sql/binder/row_address.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry.h"
#include "sql/plan/constant_operands.h"
#include "types/lsn_value.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

// Larger results are computed during execution, so that plans stay proportional to their text.
constexpr size_t kMaxFoldedValueSize = 1024;
// Repeating an operand of at most this many nodes keeps a plan proportional to its text.
constexpr size_t kMaxSmallOperandNodeCount = 16;
constexpr size_t kMaxRepeatedNodeCount = size_t{1} << 18;

std::string_view get_display_name(DataType type) {
  return get_type_info(type.get_declared_type()).display_name;
}

bool casts_arguments_to_text(const ScalarFunction& function) {
  return function.name == "||" || function.name == "quote_literal" ||
         function.name == "quote_nullable";
}

// Returns the internal function that replaces this cast in a comparison, or an empty string.
std::string_view find_date_conversion(TypeId source, TypeId target) {
  if (source == TypeId::kDate) {
    if (target == TypeId::kTimestamp) return kDateAsTimestamp;
    if (target == TypeId::kTimestamptz) return kDateAsTimestamptz;
  } else if (source == get_array_type(TypeId::kDate)) {
    if (target == get_array_type(TypeId::kTimestamp)) return kDatesAsTimestamps;
    if (target == get_array_type(TypeId::kTimestamptz)) return kDatesAsTimestamptzs;
  }
  return {};
}

}  // namespace

ExpressionBuilder::ExpressionBuilder(const BindingContext& context,
                                     std::span<const DataType> parameter_types,
                                     bool allows_undeclared_parameters)
    : context_(context),
      function_context_{context.format_context},
      allows_undeclared_parameters_(allows_undeclared_parameters) {
  // Parameters have no type modifier.
  for (const DataType type : parameter_types)
    parameter_types_.push_back(inherit_collation(resolve_domain(type.get_declared_type()), type));
}

void ExpressionBuilder::count_repeated_operand(const Expression& operand) {
  if (operand.node_count <= kMaxSmallOperandNodeCount) return;
  repeated_node_count_ += operand.node_count;
  if (repeated_node_count_ <= kMaxRepeatedNodeCount) return;
  throw SqlError(SqlState::kStatementTooComplex, "statement is too complex")
      .with_detail(fmt::format(
          "Expanding its BETWEEN, IN and row comparisons repeats more than {} expression nodes.",
          kMaxRepeatedNodeCount));
}

ExpressionPtr ExpressionBuilder::build_string_literal(std::string_view text, int position) {
  ExpressionPtr literal = make_constant(Value::from_string(text), TypeId::kUnknown);
  untyped_leaves_.emplace(literal, position);
  return literal;
}

ExpressionPtr ExpressionBuilder::build_parameter(int number, int position, bool is_variable) {
  const uint32_t index = number - 1;
  if (index >= parameter_types_.size()) {
    if (!allows_undeclared_parameters_) {
      throw SqlError(SqlState::kUndefinedParameter, "there is no parameter ${}", number);
    }
    parameter_types_.resize(number);
  }
  ExpressionPtr parameter = make_parameter(index, parameter_types_[index]);
  if (parameter->type.id == TypeId::kUnknown) untyped_leaves_.emplace(parameter, position);
  if (parameter->type.id == TypeId::kText) ++text_parameter_counts_[index];
  parameter = resolve_oid_alias(std::move(parameter));
  return is_variable ? parameter : check_input(std::move(parameter));
}

ExpressionPtr ExpressionBuilder::assign_leaf_type(const ExpressionPtr& leaf, DataType target) {
  const auto entry = untyped_leaves_.find(leaf);
  const int position = entry == untyped_leaves_.end() ? 0 : entry->second;
  if (leaf->kind == ExpressionKind::kParameter) {
    untyped_leaves_.erase(leaf);
    DataType& type = parameter_types_[leaf->index];
    if (type.id != TypeId::kUnknown && type.id != target.id) {
      SqlError error(SqlState::kAmbiguousParameter, "inconsistent types deduced for parameter ${}",
                     leaf->index + 1);
      error.detail = fmt::format("{} versus {}", get_display_name(type), get_display_name(target));
      error.position = position;
      throw error;
    }
    type = target.id;
    if (type.id == TypeId::kText) ++text_parameter_counts_[leaf->index];
    return make_parameter(leaf->index, type);
  }
  if (leaf->value.is_null()) return make_constant({}, target);
  // The modifier is applied by a cast, except that it selects the unit of INTERVAL '1' HOUR.
  const TypeId scalar_type = is_array_type(target.id) ? get_element_type(target.id) : target.id;
  const DataType type = scalar_type == TypeId::kInterval ? target : DataType(target.id);
  // The versions of an enum represent a value alike.
  DataType input_type = type;
  for (const TypeId version : literal_enum_types_)
    input_type = replace_type_version(input_type, version);
  Value value = run_at_position(position, [&] {
    return parse_text_value(leaf->value.get_string(), input_type, function_context_);
  });
  if (is_defined_type(scalar_type) || is_oid_alias_type(scalar_type))
    catalog_literals_[position] = type.id;
  auto& types = literal_types_[position];
  if (std::ranges::count(types, type.id) == 0) types.push_back(type.id);
  return make_constant(std::move(value), apply_type_collation(type));
}

ExpressionPtr ExpressionBuilder::resolve_oid_alias(ExpressionPtr value) const {
  const TypeId type = value->type.id;
  if (!is_oid_alias_type(is_array_type(type) ? get_element_type(type) : type)) return value;
  for (const SessionFunctionDefinition& function : context_.session_functions) {
    if (function.result_type == type && function.name == kAliasResolverName) {
      return make_session_call(function, {std::move(value)});
    }
  }
  return value;
}

ExpressionPtr ExpressionBuilder::try_coerce(ExpressionPtr operand, DataType target,
                                            CastContext context) {
  if (is_defined_type(target.get_declared_type()))
    return coerce_to_defined_type(std::move(operand), target, context);
  const bool changes_type = operand->type.id != target.id;
  ExpressionPtr result = apply_conversion(std::move(operand), target, context);
  return result && changes_type ? resolve_oid_alias(std::move(result)) : result;
}

ExpressionPtr ExpressionBuilder::apply_conversion(ExpressionPtr operand, DataType target,
                                                  CastContext context) {
  if (operand->type.id == TypeId::kUnknown && target.id != TypeId::kUnknown) {
    // The modifier of an interval array selects a unit only in the casts of stored text. The parser
    // removes it from the casts of other literals.
    const bool ignores_modifier = context != CastContext::kExplicit && !operand->value.is_null() &&
                                  target.typmod != kNoTypmod &&
                                  target.id == get_array_type(TypeId::kInterval);
    const DataType leaf_type = ignores_modifier ? DataType(target.id) : target;
    operand = assign_leaf_type(operand, target.id == TypeId::kAny ? TypeId::kText : leaf_type);
  }
  if (operand->type == target) return operand;
  // Only an explicit cast has to remove a modifier, which the client can see.
  if (operand->type.id == target.id && target.typmod == kNoTypmod &&
      context != CastContext::kExplicit) {
    return operand;
  }
  const std::optional<Cast> cast = find_cast(operand->type, target, context);
  // Every expression of type kUnknown must be a leaf.
  if (!cast || target.id == TypeId::kUnknown) return nullptr;
  if (operand->kind == ExpressionKind::kConstant && cast->is_identity()) {
    return make_expression({.type = inherit_collation(target, operand->type),
                            .value = operand->value,
                            .is_runtime_result = operand->is_runtime_result});
  }
  const bool has_collation = is_collatable_type(operand->type.id);
  return fold_constants(
      make_expression({.kind = ExpressionKind::kCast,
                       .type = has_collation ? cast->target : apply_type_collation(cast->target),
                       .children = {std::move(operand)},
                       .cast = *cast}));
}

ExpressionPtr ExpressionBuilder::coerce(ExpressionPtr operand, DataType target,
                                        CastContext context) {
  const DataType source = operand->type;
  if (auto result = try_coerce(std::move(operand), target, context)) return result;
  throw SqlError(SqlState::kCannotCoerce, "cannot cast type {} to {}", get_display_name(source),
                 get_display_name(target));
}

ExpressionPtr ExpressionBuilder::coerce_argument(ExpressionPtr operand, TypeId target,
                                                 std::string_view construct) {
  const DataType source = operand->type;
  if (auto result = try_coerce(std::move(operand), target, CastContext::kAssignment)) return result;
  throw SqlError(SqlState::kDatatypeMismatch, "argument of {} must be type {}, not type {}",
                 construct, get_display_name(target), get_display_name(source));
}

ExpressionPtr ExpressionBuilder::coerce_to_column(ExpressionPtr operand,
                                                  const ColumnDescriptor& column,
                                                  std::string_view description) {
  const DataType source = operand->type;
  if (auto result = try_coerce(std::move(operand), column.type, CastContext::kAssignment)) {
    return result;
  }
  throw SqlError(SqlState::kDatatypeMismatch, "column \"{}\" is of type {} but {} is of type {}",
                 column.name, get_display_name(column.type), description, get_display_name(source))
      .with_hint("You will need to rewrite or cast the expression.");
}

ExpressionPtr ExpressionBuilder::resolve_unknown(ExpressionPtr operand) {
  return operand->type.id == TypeId::kUnknown ? coerce(std::move(operand), TypeId::kText) : operand;
}

DataType ExpressionBuilder::unify_types(std::span<ExpressionPtr> operands,
                                        std::string_view construct) {
  std::vector<DataType> types;
  types.reserve(operands.size());
  for (const ExpressionPtr& operand : operands) types.push_back(operand->type);
  const DataType common_type = select_common_type(types, construct);
  for (ExpressionPtr& operand : operands) operand = coerce(std::move(operand), common_type);
  return common_type;
}

void ExpressionBuilder::coerce_arguments(ExpressionList& arguments, std::span<const TypeId> types) {
  for (size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] = coerce(std::move(arguments[index]), types[index]);
  }
}

void ExpressionBuilder::coerce_comparison_operands(ExpressionList& operands,
                                                   std::span<const TypeId> types) {
  for (size_t index = 0; index < operands.size(); ++index) {
    const TypeId type = types[index];
    const std::string_view function = find_date_conversion(operands[index]->type.id, type);
    if (!function.empty()) operands[index] = build_internal_call(function, type, {operands[index]});
  }
  coerce_arguments(operands, types);
}

ExpressionPtr ExpressionBuilder::build_call(const ResolvedFunction& function,
                                            ExpressionList arguments) {
  TypeId result_type = function.result_type;
  // There is no array of arrays, and only the executor sees the list of a set's results.
  if (function.scalar->returns_set)
    result_type = is_array_type(result_type) ? TypeId::kBytea : get_array_type(result_type);
  DataType type = result_type;
  for (size_t index = 0; index < arguments.size(); ++index) {
    // The cast to kAny drops the collation.
    if (function.argument_types[index] == TypeId::kAny)
      type = inherit_collation(type, arguments[index]->type);
    // The cast to text adds the prefix length, which the output function can omit.
    if (arguments[index]->type.id == TypeId::kInet &&
        function.argument_types[index] == TypeId::kAny && casts_arguments_to_text(*function.scalar))
      arguments[index] = coerce(arguments[index], TypeId::kText, CastContext::kExplicit);
  }
  if (function.scalar->comparison) {
    coerce_comparison_operands(arguments, function.argument_types);
  } else {
    coerce_arguments(arguments, function.argument_types);
  }
  if (ExpressionPtr call = try_build_linguistic_call(*this, *function.scalar, arguments))
    return call;
  const ScalarFunction& scalar = select_collated_function(*this, *function.scalar, arguments);
  return fold_constants(make_call(scalar, std::move(arguments), type));
}

ExpressionPtr ExpressionBuilder::build_internal_call(std::string_view name, DataType type,
                                                     ExpressionList arguments) {
  return fold_constants(
      make_call(get_function_overloads(name).front(), std::move(arguments), type));
}

ExpressionPtr ExpressionBuilder::build_record(ExpressionList values,
                                              std::span<const std::string_view> names,
                                              bool is_relation_row) {
  std::vector<RecordField> fields;
  for (ExpressionPtr& value : values) {
    value = resolve_unknown(std::move(value));
    const size_t index = fields.size();
    fields.push_back(
        {names.empty() ? fmt::format("f{}", index + 1) : std::string(names[index]), value->type});
  }
  return build_internal_call(kMakeRecord, intern_record_type(std::move(fields), is_relation_row),
                             std::move(values));
}

ExpressionPtr ExpressionBuilder::build_row_constructor(const ExpressionList& values) {
  return row_constructors_.emplace(build_record(values), values).first->first;
}

ExpressionPtr ExpressionBuilder::build_field(const ExpressionPtr& record, size_t index) {
  if (record->kind == ExpressionKind::kCall && record->function->name == kMakeRecord &&
      !record->contains_kind(ExpressionKind::kSetReturningCall)) {
    return set_collation(record->children[index],
                         get_record_fields(record->type.id)[index].type.collation);
  }
  return build_internal_call(
      kGetArrayElement, get_record_fields(record->type.id)[index].type,
      {record, make_constant(Value::from_integer(static_cast<int64_t>(index) + 1), TypeId::kInt4)});
}

ExpressionList ExpressionBuilder::expand_record(const ExpressionPtr& record) {
  if (!is_record_type(record->type.id)) {
    throw SqlError(SqlState::kWrongObjectType, "type {} is not composite",
                   get_display_name(record->type));
  }
  // The fields of coalesce(row, NULL) are plain columns, which indexes and updatable views need.
  if (record->kind == ExpressionKind::kCoalesce && record->children.size() == 2 &&
      record->children[1]->kind == ExpressionKind::kConstant &&
      record->children[1]->value.is_null())
    return expand_record(record->children[0]);
  ExpressionList fields(get_record_fields(record->type.id).size());
  for (size_t index = 0; index < fields.size(); ++index) {
    count_repeated_operand(*record);
    fields[index] = build_field(record, index);
  }
  return fields;
}

ExpressionPtr ExpressionBuilder::build_operator(std::string_view symbol, ExpressionList operands) {
  const ResolvedFunction function = resolve_operator(symbol, list_types(operands));
  const TypeId domain = apply_polymorphic_domains(*function.scalar, function, operands);
  ExpressionPtr call = build_call(function, std::move(operands));
  if (domain != TypeId::kNone) return set_domain(std::move(call), domain);
  if (symbol != "=" || call->kind != ExpressionKind::kCall ||
      call->children[0]->type.id != TypeId::kTid)
    return call;
  ExpressionList conjuncts;
  for (const size_t side : {0, 1}) {
    ExpressionList keys = derive_key_operands(call->children[side], call->children[1 - side]);
    if (!keys.empty()) conjuncts.push_back(build_operator(symbol, std::move(keys)));
  }
  conjuncts.push_back(std::move(call));
  return make_conjunction(std::move(conjuncts));
}

ExpressionPtr ExpressionBuilder::fold_constants(ExpressionPtr expression) {
  if (expression->volatility != Volatility::kImmutable) return expression;
  // The text of a float depends on extra_float_digits, and sessions share plans.
  if (expression->kind == ExpressionKind::kCast &&
      get_value_kind(expression->cast.source.id) == ValueKind::kFloat &&
      get_type_info(expression->type.id).category != TypeCategory::kNumeric) {
    return expression;
  }
  for (size_t index = 0; index < expression->children.size(); ++index) {
    if (expression->is_let_body(index)
            ? !expression->is_row_independent()
            : expression->children[index]->kind != ExpressionKind::kConstant)
      return expression;
  }
  try {
    Value value = evaluate_constant_expression(*expression, function_context_);
    if (value.get_memory_size() > kMaxFoldedValueSize) return expression;
    return make_expression({.type = expression->type,
                            .value = std::move(value),
                            .is_runtime_result = has_runtime_result(*expression)});
  } catch (const SqlError& error) {
    if (conditional_depth_ == 0 && !folding_error_) folding_error_ = error;
    return expression;
  }
}

std::vector<DataType> ExpressionBuilder::finish_statement() {
  // A reference that stayed untyped, as in `$1 IS NULL OR a = $1`. The leftmost one is reported.
  std::optional<std::pair<int, uint32_t>> ambiguous_reference;
  for (const auto& [leaf, position] : untyped_leaves_) {
    if (leaf->kind != ExpressionKind::kParameter) continue;
    if (parameter_types_[leaf->index].id == TypeId::kUnknown) continue;
    const std::pair reference(position, leaf->index);
    if (!ambiguous_reference || reference < *ambiguous_reference) ambiguous_reference = reference;
  }
  if (ambiguous_reference) {
    throw_at_position(ambiguous_reference->first, SqlState::kAmbiguousParameter,
                      "could not determine data type of parameter ${}",
                      ambiguous_reference->second + 1);
  }
  for (size_t index = 0; index < parameter_types_.size(); ++index) {
    if (parameter_types_[index].id != TypeId::kUnknown) continue;
    throw SqlError(SqlState::kIndeterminateDatatype,
                   "could not determine data type of parameter ${}", index + 1);
  }
  if (folding_error_) throw *folding_error_;
  return std::move(parameter_types_);
}

TypeList list_types(std::span<const ExpressionPtr> expressions) {
  TypeList types;
  for (const ExpressionPtr& expression : expressions) types.push_back(expression->type.id);
  return types;
}

bool are_operands_equal(const ExpressionPtr& left, const ExpressionPtr& right) {
  if (left == nullptr || right == nullptr) return left == right;
  return left->volatility != Volatility::kVolatile && are_expressions_equal(*left, *right);
}

ExpressionPtr make_connective(ExpressionKind kind, ExpressionList operands) {
  if (operands.size() == 1) return std::move(operands[0]);
  return make_expression(kind, TypeId::kBool, std::move(operands));
}

ExpressionPtr negate_if(bool is_negated, ExpressionPtr operand) {
  if (!is_negated) return operand;
  return make_expression(ExpressionKind::kNot, TypeId::kBool, {std::move(operand)});
}

}  // namespace tessera
