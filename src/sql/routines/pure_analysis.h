#pragma once

#include "catalog/relation_descriptor.h"
#include "sql/parser/ast.h"

// Decides whether a function can run as a pure routine (journal/pure-routines.md).
namespace tessera {

// Returns the names of the functions and types in the body of `routine`. It omits the rest of a
// body that analyze_pure_routine rejects.
std::vector<ast::TableName> list_referenced_names(const RelationDescriptor& routine);

// Plans the SQL of `linked` and of the callees that it reaches. Returns its links with
// `depends_on_context`, or links with only a `rejection`.
RoutineLinks analyze_pure_routine(const RelationDescriptor& linked, Collation default_collation);

}  // namespace tessera
