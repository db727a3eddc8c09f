#pragma once

#include "sql/planner/pipeline.h"

// Partial limits, which let the workers stop before the LIMIT of a query applies.
namespace tessera {

// Whether `select` has a LIMIT that the workers can evaluate too.
bool can_push_limit(const BoundSelect& select);

// If `select` returns only its first groups in the order of their keys, restricts `source` to the
// rows of those. apply_indexes undoes that unless an index provides the order.
void limit_grouped_rows(const BoundSelect& select, Pipeline& source);

// Restricts `operand` of the union that is the source of `select` to the rows that its ORDER BY and
// LIMIT can need. If the union removes duplicates, `operand` must have none.
void limit_union_operand(const BoundSelect& select, Pipeline& operand);

// Passes the LIMIT of `select` to its set-returning calls for which is_volatile_sql_set holds.
void limit_function_sets(BoundSelect& select);
// Copies the LIMIT of `select` to `subquery`, its source, if that can reach such a call.
void limit_subquery_sets(const BoundSelect& select, BoundSelect& subquery);

}  // namespace tessera
