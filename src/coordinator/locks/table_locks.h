#pragma once

#include "coordinator/session_context.h"

namespace tessera {

// Runs LOCK TABLE. The locks last until the transaction ends.
Task<> lock_tables(SessionContext& session, const ast::LockTableStatement& statement);

}  // namespace tessera
