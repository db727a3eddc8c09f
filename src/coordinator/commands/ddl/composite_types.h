#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

// The entry of a composite type has its attributes as columns.
namespace tessera {

Task<> create_composite_type(SessionContext& session,
                             const ast::CreateCompositeStatement& statement);
// `entry` is locked.
Task<> alter_composite_type(SessionContext& session, DescriptorPtr entry,
                            std::span<const ast::AlterAction> actions);

}  // namespace tessera
