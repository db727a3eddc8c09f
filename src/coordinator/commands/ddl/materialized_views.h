#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

// A materialized view is a table whose descriptor has a ViewDefinition. Only REFRESH writes it.
namespace tessera {

// Returns the number of stored rows, or nothing if the query did not run.
Task<std::optional<uint64_t>> create_materialized_view(
    SessionContext& session, const ast::CreateMaterializedViewStatement& statement);
Task<> refresh_materialized_view(SessionContext& session, const ast::RefreshStatement& statement);

}  // namespace tessera
