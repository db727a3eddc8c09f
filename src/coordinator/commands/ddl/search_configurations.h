#pragma once

#include "coordinator/state/session_context.h"
#include "sql/functions/search/search_mapping.h"
#include "sql/parser/ast_schema_change.h"

// User-defined text search configurations. All functions throw SqlError.
namespace tessera {

Task<> change_search_configuration(SessionContext& session,
                                   const ast::SearchConfigurationStatement& statement);

// `name` is that of a user-defined configuration. Throws 42704.
Task<SearchMapping> resolve_search_configuration(SessionContext& session, ast::TableName name);

}  // namespace tessera
