#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

// Gives a table the property that the label names. A label that it already has changes nothing.
Task<> apply_label(SessionContext& session, const ast::LabelStatement& statement);

}  // namespace tessera
