#pragma once

#include "catalog/relation_descriptor.h"
#include "sql/plan/expression.h"

// Applications test `xmax = 0` in RETURNING to tell an inserted row from one that ON CONFLICT
// updated. Rows have no such transaction id, so only a comparison with zero has PostgreSQL's
// result.
namespace tessera {

// Returns the last of the columns that InsertNode::returning sees.
ExpressionPtr make_xmax_column(const RelationDescriptor& relation);
// Throws 0A000 if `returning` uses that column in another way.
void validate_xmax_uses(const RelationDescriptor& relation, const ExpressionList& returning);

}  // namespace tessera
