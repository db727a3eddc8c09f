#include "sql/binder/collation.h"

#include "sql/functions/internal_functions.h"
#include "sql/functions/registry.h"
#include "types/collator.h"

namespace tessera {
namespace {

// Whether the second argument of `function` is a regular expression.
bool takes_regular_expression(const ScalarFunction& function) {
  constexpr std::string_view kNames[] = {"~", "!~", "~*", "!~*", "substring"};
  return function.argument_types.size() > 1 && function.argument_types[1] == TypeId::kText &&
         (function.name.starts_with("regexp_") || std::ranges::count(kNames, function.name) > 0);
}

}  // namespace

Collation bind_collation(std::string_view name, DataType type) {
  if (!is_collatable_type(type.id)) {
    throw SqlError(SqlState::kDatatypeMismatch, "collations are not supported by type {}",
                   format_type_name(type.id));
  }
  if (name == "default") return Collation::kDefault;
  if (name == "POSIX") return Collation::kPosix;
  if (name == "C" || name == "ucs_basic") return Collation::kC;
  constexpr std::string_view kIcuSuffix = "-x-icu";
  const std::optional<Collation> collation =
      name.ends_with(kIcuSuffix)
          ? parse_locale(name.substr(0, name.size() - kIcuSuffix.size()), Collation::kIcu)
          : parse_locale(name, Collation::kLibc);
  if (!collation)
    throw SqlError(SqlState::kFeatureNotSupported, R"(collation "{}" is not supported)", name);
  if (is_installed(*collation)) return *collation;
  throw SqlError(SqlState::kUndefinedObject, R"(collation "{}" does not exist)", name);
}

ExpressionPtr set_call_collation(const ExpressionPtr& result, DataType declared_type,
                                 std::span<const ExpressionPtr> arguments) {
  return set_collation(result, derive_collation(declared_type, arguments).collation);
}

DataType apply_type_collation(DataType type) {
  if (type.id == TypeId::kName || type.id == get_array_type(TypeId::kName))
    type.collation = Collation::kC;
  return type;
}

std::string get_collation_name(Collation collation) {
  collation = make_implicit(collation);
  if (is_linguistic(collation)) return format_linguistic_name(collation);
  return collation == Collation::kPosix ? "POSIX" : has_ascii_letters(collation) ? "C" : "";
}

ExpressionPtr set_collation(const ExpressionPtr& value, Collation collation) {
  if (value->type.collation == collation) return value;
  auto result = std::make_shared<Expression>(*value);
  result->type.collation = collation;
  return result;
}

ExpressionPtr apply_collation(const ExpressionPtr& operand, std::string_view name) {
  return set_collation(operand,
                       add_bits(bind_collation(name, operand->type), Collation::kExplicit));
}

DataType derive_collation(DataType type, std::span<const ExpressionPtr> operands) {
  for (const ExpressionPtr& operand : operands) type = inherit_collation(type, operand->type);
  return type;
}

DataType apply_call_collation(DataType type, std::span<const DataType> parameter_types) {
  if (type.collation != Collation::kDefault) return type;
  for (const DataType parameter_type : parameter_types)
    type = inherit_collation(type, parameter_type);
  return type;
}

const ScalarFunction& select_collated_function(ExpressionBuilder& builder,
                                               const ScalarFunction& function,
                                               ExpressionList& arguments) {
  if (!has_ascii_letters(derive_collation(TypeId::kText, arguments).collation)) return function;
  if (takes_regular_expression(function) && !is_array_type(arguments[1]->type.id)) {
    arguments[1] = builder.build_operator(
        "||",
        {make_constant(Value::from_string(kAsciiPatternPrefix), TypeId::kText), arguments[1]});
    return function;
  }
  const ScalarFunction* variant =
      find_function_by_signature(std::string(kAsciiFunctionPrefix) + function.signature);
  return variant != nullptr ? *variant : function;
}

}  // namespace tessera
