#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

Task<> create_view(SessionContext& session, const ast::CreateViewStatement& statement);

}  // namespace tessera
