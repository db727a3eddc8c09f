#pragma once

#include "coordinator/ddl/dependencies.h"
#include "coordinator/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

// Runs DROP TABLE, DROP VIEW, DROP SEQUENCE or DROP SCHEMA.
Task<> drop_objects(SessionContext& session, const ast::DropStatement& statement);

// Drops `entries` with their indexes, owned sequences and, for a schema, contents.
Task<> drop_entries(SessionContext& session, std::vector<DescriptorPtr> entries,
                    DropCascade& cascade);

}  // namespace tessera
