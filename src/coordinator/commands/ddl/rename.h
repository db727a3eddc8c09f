#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

// Runs RENAME or SET SCHEMA on any kind of object.
Task<> rename_object(SessionContext& session, const ast::RenameStatement& statement);

}  // namespace tessera
