#pragma once

#include "sql/binder/expression_builder.h"

// The collations of columns and expressions: see Collation. All functions throw SqlError.
namespace tessera {

// Returns the collation of a column of `type` with COLLATE `name`.
Collation bind_collation(std::string_view name, DataType type);
// The inverse. Returns an empty string for the default collation.
std::string get_collation_name(Collation collation);

// Returns `value` with `collation` instead of the one that it derives from its operands.
ExpressionPtr set_collation(const ExpressionPtr& value, Collation collation);
// Returns `operand` COLLATE `name`.
ExpressionPtr apply_collation(const ExpressionPtr& operand, std::string_view name);
// Returns `type` with the collation of a result that is computed from `operands`.
DataType derive_collation(DataType type, std::span<const ExpressionPtr> operands);
// Returns `result` with the collation that a call with `arguments` has, whatever its body is.
ExpressionPtr set_call_collation(const ExpressionPtr& result, DataType declared_type,
                                 std::span<const ExpressionPtr> arguments);
// Returns `type` with the collation of its new columns and its constants, which is "C" for `name`.
DataType apply_type_collation(DataType type);
// Returns the type of a routine's variable. Without a collation, it gets that of the parameters.
DataType apply_call_collation(DataType type, std::span<const DataType> parameter_types);
// Returns the variant of `function` for the collation of `arguments`, which it can change.
const ScalarFunction& select_collated_function(ExpressionBuilder& builder,
                                               const ScalarFunction& function,
                                               ExpressionList& arguments);

}  // namespace tessera
