#pragma once

#include "sql/binder/bound_statement.h"

// Conditions such as `id = 5 OR user_id = 7`, whose branches need different keys.
namespace tessera {

// Whether `filter`, which can be null, has no selective key but such an OR as a conjunct.
bool can_split_disjunction(const RelationDescriptor& table, const ExpressionPtr& filter);

// Replaces a table source of `select` that has such a filter with a UNION ALL of one query for each
// key. Each of those excludes the rows of the earlier ones.
void split_disjunction(BoundSelect& select);

}  // namespace tessera
