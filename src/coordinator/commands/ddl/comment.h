#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

Task<> store_comment(SessionContext& session, const ast::CommentStatement& statement);

}  // namespace tessera
