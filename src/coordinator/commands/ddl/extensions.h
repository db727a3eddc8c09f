#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

// Changes the record of an extension, which frameworks and pg_dump read. The record is an option of
// the extension's schema, whose value is the extension's OID.
Task<> change_extension(SessionContext& session, const ast::ExtensionStatement& statement);

}  // namespace tessera
