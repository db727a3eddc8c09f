#pragma once

#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

// Runs DROP TABLE, DROP VIEW, DROP SEQUENCE or DROP SCHEMA.
Task<> drop_objects(SessionContext& session, const ast::DropStatement& statement);

// Drops `entries` with their indexes, owned sequences and, for a schema, contents.
Task<> drop_entries(SessionContext& session, std::vector<DescriptorPtr> entries,
                    DropCascade& cascade);

// Drops the views and defaults that have a regclass constant of an index of the locked `table`,
// whose entry can change.
Task<> drop_index_dependents(SessionContext& session, DescriptorPtr table, uint32_t index_oid,
                             std::string index_name, bool is_cascading);

}  // namespace tessera
