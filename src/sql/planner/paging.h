#pragma once

#include <vector>

#include "sql/binder/bound_statement.h"

// The conditions under which a query reads a table with a PagedReadNode.
namespace tessera {

// Whether `select` has a LIMIT that is not known to be large.
bool has_small_limit(const BoundSelect& select);

// Returns the ORDER BY keys of `select`, over its source's columns, if its result needs only the
// first rows of its source in that order. Otherwise returns none.
std::vector<SortKey> list_limited_order(const BoundSelect& select);

// Returns the LIMIT for PagedReadNode::limit_variable.
ExpressionPtr make_page_limit(uint32_t limit_variable);

}  // namespace tessera
