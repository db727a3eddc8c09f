#pragma once

#include "catalog/relation_descriptor.h"
#include "sql/parser/ast.h"

namespace tessera {

// Throws unless `clause` has no conflict target, or one that names the primary key of `relation`.
void validate_conflict_target(const RelationDescriptor& relation,
                              const ast::OnConflictClause& clause);

}  // namespace tessera
