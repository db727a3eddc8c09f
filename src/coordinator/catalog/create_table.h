#pragma once

#include "coordinator/session_context.h"

namespace tessera {

// Throws 42P07 if the name of `entry` is in use, or with `if_not_exists` sends a notice and returns
// true.
Task<bool> is_creation_skipped(SessionContext& session, const RelationDescriptor& entry,
                               bool if_not_exists);

Task<> create_table(SessionContext& session, ast::CreateTableStatement statement);

}  // namespace tessera
