#pragma once

#include "sql/binder/bound_statement.h"

// Transformations of a bound query that keep its result.
namespace tessera {

// Merges subqueries in FROM that only filter and project into `select`, so that its conditions
// reach the scan.
void merge_simple_subqueries(BoundSelect& select);

// Removes the parts of `select` that do not affect whether it has a row, and limits it to one.
void simplify_existence_test(BoundSelect& select);

}  // namespace tessera
