#pragma once

#include "catalog/relation_descriptor.h"
#include "coordinator/state/loop_context.h"

namespace tessera {

// Returns the entries that a new cluster has, whose first database is `database_name`.
std::vector<RelationDescriptor> make_initial_entries(const std::string& database_name);
// Returns the entry of the schema that a new database has.
RelationDescriptor make_public_schema(uint32_t database_oid);

// Fills an empty catalog with the initial entries, or converts that of an earlier release. That is
// one transaction, so after a crash the catalog is either complete or unchanged. Concurrent callers
// wait for each other.
Task<> set_up_catalog(LoopContext& loop);

// Whether set_up_catalog has nothing to do. `database_row` is that of the first database, if any.
bool is_catalog_current(const std::optional<Row>& database_row);

}  // namespace tessera
