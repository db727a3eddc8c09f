#pragma once

#include "sql/binder/bound_statement.h"
#include "sql/binder/expression_builder.h"

// Plans and stored keys compare text by bytes. These functions express the order of a linguistic
// collation in such plans. All throw SqlError.
namespace tessera {

// Returns the linguistic collation that orders values of `type`, or nothing if bytes do.
std::optional<Collation> find_linguistic_order(const ExpressionBuilder& builder, DataType type);

// Returns a value whose byte order is that of `value` under the collation of `type`.
ExpressionPtr build_sort_key(ExpressionBuilder& builder, ExpressionPtr value, DataType type);

// Returns the extreme of `operands`, which have `type`. `select_extreme` computes it by bytes.
ExpressionPtr build_extreme(
    ExpressionBuilder& builder, ExpressionList operands, DataType type,
    absl::FunctionRef<ExpressionPtr(ExpressionList, DataType)> select_extreme);

// Returns the call of `function` if its result depends on a linguistic collation, or else null.
ExpressionPtr try_build_linguistic_call(ExpressionBuilder& builder, const ScalarFunction& function,
                                        const ExpressionList& arguments);
// The same for `operands[0] function ANY (operands[1])`. It changes the operands, and returns the
// function for them.
const ScalarFunction& convert_array_operands(ExpressionBuilder& builder,
                                             const ScalarFunction& function,
                                             ExpressionList& operands);

// Completes the first keys of ORDER BY, which have `key_types`.
void apply_linguistic_order(ExpressionBuilder& builder, std::span<const DataType> key_types,
                            BoundSelect& select);

// Throws 0A000 if another version of a collation's library could change the value of `expression`.
void reject_linguistic_order(const Expression& expression, std::string_view clause);

}  // namespace tessera
