#pragma once

#include "sql/plan/expression.h"

namespace tessera {

// Returns the comparison that gives the same result with its operands exchanged.
ComparisonKind swap_operands(ComparisonKind comparison);

// Whether `predicate`, which is immutable, is TRUE for every row for which `condition` is. Either
// can be null, which stands for TRUE. A false result can mean that no proof was found.
bool implies_predicate(const ExpressionPtr& condition, const ExpressionPtr& predicate);

}  // namespace tessera
