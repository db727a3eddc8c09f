#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Takes the shards' locks for DDL that waits for writers or for other DDL, but not for readers.
// Like lock_owned_tables, it precedes the statement's locks on catalog entries, which the
// transactions that it waits for can need, and it skips the tables for which the role lacks the
// rights.
Task<> lock_indexed_tables(SessionContext& session, const ast::Statement& statement);

// Returns the relation `name`, or the table of that index, or null.
Task<DescriptorPtr> find_lock_target(SessionCatalog& catalog, const ast::TableName& name);

}  // namespace tessera
