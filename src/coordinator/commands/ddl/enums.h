#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

Task<> create_enum(SessionContext& session, const ast::CreateEnumStatement& statement);
Task<> alter_enum(SessionContext& session, const ast::AlterEnumStatement& statement);

// PostgreSQL treats the call of an undefined function that has an enum's name as a cast. Such a
// name is looked up only after `failure`, so that other calls cost no catalog request.
Task<> reject_type_name_call(SessionCatalog& catalog, const SqlError& failure);

}  // namespace tessera
