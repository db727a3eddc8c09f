#pragma once

#include <vector>

#include "sql/planner/pipeline.h"
#include "sql/planner/planning_context.h"

// When and how a query reads a table with a PagedReadNode.
namespace tessera {

// The first page of a locking query has room for the rows that other consumers of a queue hold.
inline constexpr uint32_t kMinLockedPageRowCount = 64;

// Whether `select` has a LIMIT that is not known to be large.
bool has_small_limit(const BoundSelect& select);

// Returns the ORDER BY keys of `select`, over its source's columns, if its result needs only the
// first rows of its source in that order. Otherwise returns none.
std::vector<SortKey> list_limited_order(const BoundSelect& select);

// Whether reading the first rows of `scan` for `select` is much cheaper if each worker event loop
// sends only its share of them.
bool should_share_limit(const BoundSelect& select, const ScanNode& scan);

// Whether a cursor over `select`, which sorts the rows of `scan`, can start with an index.
bool should_page_cursor(const BoundSelect& select, const ScanNode& scan,
                        const PlanningContext& context);

// Brings the rows of `pipeline` to the coordinator in the order of `keys`, page by page, and
// replaces each of `uses` with a reference to its column. The expressions and the pipeline's
// conditions must be movable.
void read_in_pages(Pipeline& pipeline, std::vector<SortKey> keys, ExpressionUses uses,
                   uint32_t min_row_count, PlanningContext& context,
                   std::optional<uint32_t> volatile_column = std::nullopt);

}  // namespace tessera
