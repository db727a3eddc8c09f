#pragma once

#include "coordinator/session_context.h"

namespace tessera {

// Runs LOCK TABLE. The locks last until the transaction ends.
Task<> lock_tables(SessionContext& session, const ast::LockTableStatement& statement);
// Returns false, and keeps no new lock, if a concurrent change has replaced the descriptor `table`.
Task<bool> try_lock_on_shards(SessionContext& session, const RelationDescriptor& table,
                              LockPolicy policy);

}  // namespace tessera
