#pragma once

#include "sql/binder/bound_statement.h"

// Rewrites that let a query with aggregates read few rows. Each changes nothing unless it applies.
namespace tessera {

// If each group is one row of the first table with its left joins, and the order is that of the
// group keys, applies LIMIT to that table instead of the groups.
void limit_grouped_table(BoundSelect& select);

// Divides several min() and max() calls over indexed columns of a whole table into one query each.
void split_extreme_values(BoundSelect& select);

}  // namespace tessera
