#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

// Schemas and databases.
namespace tessera {

// Throws 42939 for a reserved name.
void validate_schema_name(std::string_view name);
Task<> create_schema(SessionContext& session, const ast::CreateSchemaStatement& statement);

Task<> create_database(SessionContext& session, const ast::CreateDatabaseStatement& statement);
Task<> drop_database(SessionContext& session, const ast::DropStatement& statement);
// Throws 55006 if a session of any coordinator stays connected to `database` for a few seconds.
Task<> check_database_is_unused(SessionContext& session, const RelationDescriptor& database,
                                bool terminates_sessions = false);

}  // namespace tessera
