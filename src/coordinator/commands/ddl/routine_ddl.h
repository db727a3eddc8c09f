#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

Task<> create_routine(SessionContext& session, const ast::CreateRoutineStatement& statement);
Task<> alter_routine(SessionContext& session, const ast::AlterRoutineStatement& statement);

// `kind` is kFunction, kProcedure or kRoutine.
bool has_routine_kind(const RelationDescriptor& routine, ast::ObjectKind kind);

// Returns null if there is no such routine. Throws 42725 if `object` matches several.
Task<DescriptorPtr> lock_named_routine(SessionCatalog& catalog, const ast::ObjectName& object);
SqlError make_undefined_routine_error(const ast::ObjectName& object);

}  // namespace tessera
