#pragma once

#include "sql/planner/planning_context.h"

// As in PostgreSQL, a nested query locks rows and calls session functions only for the rows that
// its reader fetches. These functions tell where a plan must therefore not read ahead.
namespace tessera {

// Returns the demand on the rows below the LIMIT of `select`, whose result has `demand`.
RowDemand derive_limit_demand(const BoundSelect& select, RowDemand demand);
// Returns the demand on the source of `select`, whose result has `demand`.
RowDemand derive_source_demand(const BoundSelect& select, RowDemand demand);

// Whether `expression`, which can be null, can call a volatile session function.
bool has_effectful_call(const ExpressionPtr& expression);

// Whether reading a row of `source` can lock a row or call a volatile session function.
bool has_side_effects(const BoundSource& source, const PlanningContext& context);
bool has_side_effects(const BoundSelect& select, const PlanningContext& context);

// Whether the FROM or WHERE clause of `select` can call a volatile session function.
bool has_calls_before_sort(const BoundSelect& select, const PlanningContext& context);

// Returns the row count to which a unique key or a constant LIMIT restricts `select`, before
// set-returning calls, or UINT64_MAX.
uint64_t derive_max_row_count(const BoundSelect& select);

}  // namespace tessera
