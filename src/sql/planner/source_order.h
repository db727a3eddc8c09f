#pragma once

#include "sql/planner/planning_context.h"

// SQL promises no order without ORDER BY, but PostgreSQL's joins keep that of a sorted subquery or
// a function in FROM, and applications rely on it. These functions find such orders.

namespace tessera {

SourceOrder derive_source_order(const BoundSource& source, const PlanningContext& context);
SourceOrder derive_source_order(const BoundSelect& select, const PlanningContext& context);

// Whether the order of the source's rows can affect the result of `select`, apart from ties.
bool depends_on_source_order(const BoundSelect& select);

// Whether the rows of `select` are sorted by `keys`, which use its output columns.
bool is_sorted_by(const BoundSelect& select, std::span<const SortKey> keys);

}  // namespace tessera
