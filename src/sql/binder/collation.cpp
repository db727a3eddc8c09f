#include "sql/binder/collation.h"

#include "sql/functions/internal_functions.h"
#include "sql/functions/registry.h"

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
  return name == "default" ? Collation::kDefault
         : name == "POSIX" ? Collation::kPosix
                           : Collation::kC;
}

ExpressionPtr set_call_collation(const ExpressionPtr& result, DataType declared_type,
                                 std::span<const ExpressionPtr> arguments) {
  const Collation collation = derive_collation(declared_type, arguments).collation;
  if (result->type.collation == collation) return result;
  auto copy = std::make_shared<Expression>(*result);
  copy->type.collation = collation;
  return copy;
}

DataType apply_type_collation(DataType type) {
  if (type.id == TypeId::kName || type.id == get_array_type(TypeId::kName))
    type.collation = Collation::kC;
  return type;
}

std::string_view get_collation_name(Collation collation) {
  return collation == Collation::kPosix ? "POSIX" : has_ascii_letters(collation) ? "C" : "";
}

Collation make_implicit(Collation collation) {
  return collation == Collation::kExplicitDefault ? Collation::kDefault
         : collation == Collation::kExplicitC     ? Collation::kC
                                                  : collation;
}

ExpressionPtr apply_collation(const ExpressionPtr& operand, std::string_view name) {
  auto result = std::make_shared<Expression>(*operand);
  result->type.collation = has_ascii_letters(bind_collation(name, operand->type))
                               ? Collation::kExplicitC
                               : Collation::kExplicitDefault;
  return result;
}

DataType derive_collation(DataType type, std::span<const ExpressionPtr> operands) {
  for (const ExpressionPtr& operand : operands) type = inherit_collation(type, operand->type);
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
