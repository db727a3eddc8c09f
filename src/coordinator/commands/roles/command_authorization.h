#pragma once

#include "coordinator/state/session_context.h"

// Checks the current role's rights to the existing objects that a command names. The functions
// throw 42501. They lock the objects that will change, and SessionCatalog::CommandScope makes
// the command find the same ones.
namespace tessera {

// CREATE on a schema is checked by SessionCatalog::prepare_entry. TRUNCATE, CREATE TABLE AS,
// CREATE OR REPLACE and the commands about roles and privileges check further objects themselves.
Task<> authorize_command(SessionContext& session, const ast::Statement& statement);

// For creating or renaming a schema or a database, and for changing its owner. Other kinds pass.
Task<> authorize_namespace_creation(SessionContext& session, RelationKind kind);

Task<> require_table_ownership(SessionContext& session, ast::TableName name);

// Returns the OID of `role`, which the current role must be a member of, for a new object.
Task<uint32_t> resolve_new_owner(SessionContext& session, std::string role);

}  // namespace tessera
