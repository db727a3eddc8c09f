#pragma once

#include "coordinator/execution/portal.h"

namespace tessera {

// Throws 55006 if this transaction has changed a relation of `declared`.
void reject_changed_relations(const SessionCatalog& catalog, const CompiledStatement& declared);

// Prepares the start of a portal with a snapshot. Its query keeps the meaning and the authorization
// that it had when the snapshot was acquired, and gets a plan that the shards accept now.
//
// Returns false if another transaction had changed a definition that the plan depends on; the names
// must then be resolved again. Throws 55006 if this transaction has dropped or rewritten a table.
Task<bool> try_refresh_portal_plan(SessionContext& session, StatementCompiler& compiler,
                                   Portal& portal, bool locks_on_demand);

// For a query at StatementContext::inherited_snapshot. Gives `portal` a plan without the indexes of
// `outdated_index_ids`, and without those that its transaction has built after that snapshot.
// Throws 55006 if the transaction has rewritten one of the tables since then.
Task<> exclude_indexes_after_snapshot(SessionContext& session, StatementCompiler& compiler,
                                      Portal& portal,
                                      std::span<const RelationId> outdated_index_ids);

}  // namespace tessera
