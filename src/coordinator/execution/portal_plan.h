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

// Whether the rows of `plan` can depend on the current role, apart from those of system catalogs.
bool depends_on_current_role(const StatementPlan& plan);

// Throws 0A000 if rows have been computed ahead as `role_oid`, and that is neither 0 nor current.
void check_role_unchanged(const SessionContext& session, uint32_t role_oid);

}  // namespace tessera
