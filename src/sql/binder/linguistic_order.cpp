#include "sql/binder/linguistic_order.h"

#include <algorithm>
#include <utility>

#include "sql/binder/collation.h"
#include "sql/binder/select_binder.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/resolution.h"
#include "types/collator.h"

namespace tessera {
namespace {

constexpr SqlState kCollationMismatch{encode_sqlstate("42P21")};
constexpr SqlState kIndeterminateCollation{encode_sqlstate("42P22")};

ExpressionPtr make_number(auto number) {
  return make_constant(Value::from_integer(static_cast<int64_t>(number)), TypeId::kInt4);
}

// Returns kDefault for the default of a database that sorts by bytes.
Collation resolve_collation(const ExpressionBuilder& builder, Collation collation) {
  if (has_bits(collation, Collation::kIcu) && has_bits(collation, Collation::kLibc)) {
    if (has_bits(collation, Collation::kExplicit))
      throw SqlError(kCollationMismatch, "collation mismatch between explicit collations");
    throw SqlError(kIndeterminateCollation, "could not determine which collation to use")
        .with_hint("Use the COLLATE clause to set the collation explicitly.");
  }
  collation = make_implicit(collation);
  return collation == Collation::kDefault ? builder.get_context().default_collation : collation;
}

// Hides the collation of `value` from the comparisons that use it.
ExpressionPtr mark_byte_order(const ExpressionPtr& value) { return apply_collation(value, "C"); }

ExpressionPtr convert_case(ExpressionBuilder& builder, ExpressionPtr text, Collation collation,
                           LetterCase letter_case) {
  return builder.build_internal_call(
      kConvertLetterCase, TypeId::kText,
      {std::move(text), make_number(collation), make_number(letter_case)});
}

// Returns the text that the comparisons of a string type use.
ExpressionPtr normalize_text(ExpressionBuilder& builder, const ExpressionPtr& value) {
  ExpressionPtr text = builder.coerce(value, TypeId::kText, CastContext::kExplicit);
  if (value->type.id != TypeId::kCitext) return text;
  return builder.build_call(resolve_function("lower", std::array{TypeId::kText}),
                            {apply_collation(text, "default")});
}

// Applies `convert` to `value`, or to each element if it is an array.
ExpressionPtr convert_elements(const ExpressionPtr& value,
                               absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> convert) {
  if (!is_array_type(value->type.id)) return convert(value);
  const ExpressionPtr element =
      make_expression(ExpressionKind::kLetValue, get_element_type(value->type.id));
  return make_expression(ExpressionKind::kMapArray, TypeId::kTextArray, {value, convert(element)});
}

// With `is_local`, the keys are compared only within one evaluation, so on one node.
ExpressionPtr encode_text(ExpressionBuilder& builder, const ExpressionPtr& value,
                          Collation collation, bool is_local) {
  const std::string_view version = is_local ? "" : load_collator(collation).get_version();
  return mark_byte_order(convert_elements(value, [&](const ExpressionPtr& text) {
    return builder.build_internal_call(kMakeSortKey, TypeId::kText,
                                       {normalize_text(builder, text), make_number(collation),
                                        make_constant(Value::from_string(version), TypeId::kText)});
  }));
}

bool tests_order(const ScalarFunction& function) {
  return function.comparison &&
         (function.name.starts_with('<') || function.name.starts_with('>')) &&
         function.comparison != ComparisonKind::kNotEqual;
}

bool is_case_insensitive_like(const ScalarFunction& function) {
  return function.name == "~~*" || function.name == "!~~*";
}

// Returns the ICU collation whose case mapping applies to `arguments`, if any.
std::optional<Collation> find_case_locale(const ExpressionBuilder& builder,
                                          const ExpressionList& arguments) {
  const Collation collation =
      resolve_collation(builder, derive_collation(TypeId::kText, arguments).collation);
  return has_bits(collation, Collation::kIcu) ? std::optional(collation) : std::nullopt;
}

const ScalarFunction& resolve_text_operator(std::string_view symbol, TypeId type = TypeId::kText) {
  return *resolve_operator(symbol, type, type).scalar;
}

// Moves all clauses of `select` but ORDER BY, DISTINCT ON and LIMIT into a subquery.
void nest_unordered_clauses(BoundSelect& select) {
  if (select.lock_policy) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "FOR UPDATE is not supported with a volatile sort key or a subquery that has a "
                   "linguistic collation");
  }
  BoundSelect outer{.columns = select.columns,
                    .order_by = std::exchange(select.order_by, {}),
                    .distinct_on = std::exchange(select.distinct_on, {}),
                    .implicit_sort_key_count = std::exchange(select.implicit_sort_key_count, 0),
                    .limit = std::exchange(select.limit, nullptr),
                    .offset = std::exchange(select.offset, nullptr),
                    .has_ties = std::exchange(select.has_ties, false)};
  select.columns.clear();
  for (ExpressionPtr& output : select.outputs) {
    // An untyped literal or parameter must stay in the outermost select list.
    outer.outputs.push_back(output->type.id == TypeId::kUnknown
                                ? std::exchange(output, make_constant({}, TypeId::kText))
                                : make_column(outer.outputs.size(), output->type));
    select.columns.push_back({.type = output->type});
  }
  outer.source = std::make_unique<BoundSelect>(std::move(select));
  select = std::move(outer);
}

}  // namespace

std::optional<Collation> find_linguistic_order(const ExpressionBuilder& builder, DataType type) {
  if (is_collatable_type(type.id)) {
    const Collation collation = resolve_collation(builder, type.collation);
    return is_linguistic(collation) ? std::optional(collation) : std::nullopt;
  }
  const TypeId element_type = is_array_type(type.id) ? get_element_type(type.id) : type.id;
  const auto is_linguistic_field = [&](const RecordField& field) {
    return find_linguistic_order(builder, field.type).has_value();
  };
  if (element_type == TypeId::kJsonb
          ? is_linguistic(builder.get_context().default_collation)
          : is_record_type(element_type) &&
                std::ranges::any_of(get_record_fields(element_type), is_linguistic_field)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "ordering values of type {} by a linguistic collation is not supported",
                   format_type_name(type.id))
        .with_hint("Compare their fields instead.");
  }
  return std::nullopt;
}

ExpressionPtr build_sort_key(ExpressionBuilder& builder, ExpressionPtr value, DataType type) {
  const std::optional<Collation> collation = find_linguistic_order(builder, type);
  return collation ? encode_text(builder, value, *collation, /*is_local=*/false) : value;
}

ExpressionPtr build_extreme(
    ExpressionBuilder& builder, ExpressionList operands, DataType type,
    absl::FunctionRef<ExpressionPtr(ExpressionList, DataType)> select_extreme) {
  const std::optional<Collation> collation = find_linguistic_order(builder, type);
  if (!collation) return select_extreme(std::move(operands), type);
  if (type.id != TypeId::kText && type.id != TypeId::kVarchar) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "the minimum or maximum of type {} is not supported with a linguistic collation",
                   format_type_name(type.id))
        .with_hint("Cast the values to text.");
  }
  // An aggregate has one operand, and combines the keys of several workers.
  const bool is_local = operands.size() > 1;
  for (ExpressionPtr& operand : operands)
    operand = encode_text(builder, operand, *collation, is_local);
  const auto result = std::make_shared<Expression>(*builder.build_internal_call(
      kDecodeSortKey, type, {select_extreme(std::move(operands), TypeId::kText)}));
  result->type = type;
  return result;
}

ExpressionPtr try_build_linguistic_call(ExpressionBuilder& builder, const ScalarFunction& function,
                                        const ExpressionList& arguments) {
  if (tests_order(function)) {
    const auto collation =
        find_linguistic_order(builder, derive_collation(arguments[0]->type, arguments));
    if (!collation) {
      // Only the second record can have a field with such a collation.
      if (is_record_type(arguments[1]->type.id)) find_linguistic_order(builder, arguments[1]->type);
      return nullptr;
    }
    if (is_array_type(arguments[0]->type.id)) {
      return make_call(resolve_text_operator(function.name, TypeId::kTextArray),
                       {encode_text(builder, arguments[0], *collation, /*is_local=*/true),
                        encode_text(builder, arguments[1], *collation, /*is_local=*/true)});
    }
    return builder.build_internal_call(
        kCompareCollated, TypeId::kBool,
        {normalize_text(builder, arguments[0]), normalize_text(builder, arguments[1]),
         make_number(*collation), make_number(*function.comparison)});
  }
  if (function.name == "width_bucket" && arguments.size() == 2) {
    const auto collation =
        find_linguistic_order(builder, derive_collation(arguments[0]->type, arguments));
    if (!collation) return nullptr;
    return make_call(function, {encode_text(builder, arguments[0], *collation, /*is_local=*/true),
                                encode_text(builder, arguments[1], *collation, /*is_local=*/true)});
  }
  // Indexed by LetterCase.
  constexpr std::string_view kCaseFunctions[] = {"lower", "upper", "initcap"};
  const auto* name = std::ranges::find(kCaseFunctions, function.name);
  if (is_case_insensitive_like(function)) {
    ExpressionList operands = arguments;
    const ScalarFunction& like = convert_array_operands(builder, function, operands);
    return &like == &function ? nullptr : make_call(like, std::move(operands));
  }
  if (name == std::end(kCaseFunctions) || function.argument_types[0] != TypeId::kText)
    return nullptr;
  const std::optional<Collation> locale = find_case_locale(builder, arguments);
  if (!locale) return nullptr;
  return convert_case(builder, arguments[0], *locale,
                      static_cast<LetterCase>(name - kCaseFunctions));
}

const ScalarFunction& convert_array_operands(ExpressionBuilder& builder,
                                             const ScalarFunction& function,
                                             ExpressionList& operands) {
  if (tests_order(function)) {
    const auto collation =
        find_linguistic_order(builder, derive_collation(operands[0]->type, operands));
    if (!collation) return function;
    for (ExpressionPtr& operand : operands)
      operand = encode_text(builder, operand, *collation, /*is_local=*/true);
    return resolve_text_operator(function.name);
  }
  if (!is_case_insensitive_like(function)) return function;
  const std::optional<Collation> locale = find_case_locale(builder, operands);
  if (!locale) return function;
  for (ExpressionPtr& operand : operands) {
    operand = convert_elements(operand, [&](const ExpressionPtr& text) {
      return convert_case(builder, text, *locale, LetterCase::kLower);
    });
  }
  return resolve_text_operator(function.name.substr(0, function.name.size() - 1));
}

void apply_linguistic_order(ExpressionBuilder& builder, std::span<const DataType> key_types,
                            BoundSelect& select) {
  for (size_t index = 0; index < key_types.size(); ++index) {
    if (!find_linguistic_order(builder, key_types[index])) continue;
    const uint32_t output_index = select.order_by[index].output_index;
    if (const Expression& output = *select.outputs[output_index];
        select.is_distinct || output.volatility == Volatility::kVolatile || output.can_suspend())
      nest_unordered_clauses(select);
    const auto key_index = static_cast<uint32_t>(select.outputs.size());
    select.outputs.push_back(
        build_sort_key(builder, select.outputs[output_index], key_types[index]));
    select.order_by[index].output_index = key_index;
    std::ranges::replace(select.distinct_on, output_index, key_index);
  }
}

void reject_linguistic_order(const Expression& expression, std::string_view clause) {
  visit_expression(expression, [&](const Expression& node) {
    if (node.kind != ExpressionKind::kCall ||
        (node.function->name != kCompareCollated && node.function->name != kMakeSortKey))
      return;
    throw SqlError(SqlState::kFeatureNotSupported,
                   "a comparison by a linguistic collation is not supported in {}", clause)
        .with_hint(R"(Add COLLATE "C" to the comparison.)");
  });
}

}  // namespace tessera
