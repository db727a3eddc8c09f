#pragma once

#include <set>

#include "coordinator/state/session_context.h"

// If an abandonment loses DROP COLUMN or DROP EXPRESSION of a generated column in the catalog, the
// later rows have NULL in it. A stored function that has been replaced can have left NULLs too,
// which must stay. So the table's shards record the end of each expression that calls one.
namespace tessera {

// Whether `column` is generated, and its expression calls a stored function.
bool is_generated_by_function(const ColumnDescriptor& column);

// Records each such column of `table` that is not generated in its next version `changed`.
Task<> record_dropped_expressions(SessionContext& session, const RelationDescriptor& table,
                                  const RelationDescriptor& changed);

// Deletes the records of `table` in the session's transaction, and returns their column indexes.
Task<std::set<uint32_t>> take_dropped_expressions(SessionContext& session,
                                                  const RelationDescriptor& table);

}  // namespace tessera
