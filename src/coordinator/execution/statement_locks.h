#pragma once

#include "coordinator/execution/portal.h"

namespace tessera {

// Whether the plan or the authorization of `compiled` depends on the DescriptorCache.
bool uses_cached_entries(const SessionContext& session, const CompiledStatement& compiled);

// Returns when the plan of `statement` is current and authorized under its table locks.
Task<> lock_statement(SessionContext& session, StatementCompiler& compiler,
                      PreparedStatement& statement, TargetLocks& locks);
// The same without a request. Returns false if `statement` needs lock_statement.
bool try_lock_statement(SessionContext& session, const StatementCompiler& compiler,
                        const PreparedStatement& statement, TargetLocks& locks);

// Sets Portal::names if the plan has session calls.
Task<> resolve_portal_names(SessionContext& session, Portal& portal);

// Takes the table locks of `query`, and makes its plan current and authorized, without running it.
// `locks_all` is as in TargetLocks.
Task<> lock_query_tables(SessionContext& session, StatementCompiler& compiler,
                         PreparedStatement& query, bool locks_all);

// Locks the tables of a query that has not started, and fixes what it will see in
// `portal.snapshot`. `portal` must not share its statement.
Task<> acquire_portal_snapshot(SessionContext& session, StatementCompiler& compiler,
                               Portal& portal);

}  // namespace tessera
