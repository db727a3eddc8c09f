#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

// Runs ALTER with a list of actions, on any kind of object.
Task<> alter_object(SessionContext& session, const ast::AlterStatement& statement);
// `table` is locked.
Task<> alter_table(SessionContext& session, DescriptorPtr table,
                   std::span<const ast::AlterAction> actions);

}  // namespace tessera
