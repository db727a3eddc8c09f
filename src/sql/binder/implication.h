#pragma once

#include "sql/plan/expression.h"

namespace tessera {

// Returns the comparison that gives the same result with its operands exchanged.
ComparisonKind swap_operands(ComparisonKind comparison);

// Whether `predicate`, which is immutable, is TRUE for every row for which `condition` is. Either
// can be null, which stands for TRUE. A false result can mean that no proof was found.
bool implies_predicate(const ExpressionPtr& condition, const ExpressionPtr& predicate);

// Replaces each conjunct x = $n of `condition` with x = c, if `predicate` requires x to be the
// constant c. Appends the pair of $n and c to `assumptions`.
ExpressionPtr substitute_parameters(const ExpressionPtr& condition, const Expression& predicate,
                                    std::vector<ExpressionList>& assumptions);

}  // namespace tessera
