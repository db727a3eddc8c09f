#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

Task<> create_procedure(SessionContext& session, const ast::CreateProcedureStatement& statement);

// Returns null if there is no such routine. Throws 42725 if `object` matches several.
Task<DescriptorPtr> lock_named_routine(SessionCatalog& catalog, const ast::ObjectName& object);
SqlError make_undefined_routine_error(const ast::ObjectName& object);

}  // namespace tessera
