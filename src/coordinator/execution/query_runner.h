#pragma once

#include <cstddef>
#include <cstdint>

#include "coordinator/session/portal.h"

namespace tessera {

struct QueryProgress {
  // The row limit was reached, and the portal can be run again.
  bool is_suspended = false;
  // The count for the command tag.
  uint64_t row_count = 0;
};

// Sends the next rows of `portal` to the client, at most `max_row_count`, as DataRow or, for COPY
// TO, as CopyData. A portal that has not started gets its execution from its statement's plan.
// After a stale plan, or a deadlock that its own lock order has caused, the statement is undone and
// runs again, unless it has sent a row or changed the session's state.
//
// `is_last_statement` promises that the caller commits next, and that nothing can fail before that.
Task<QueryProgress> run_query(SessionContext& session, StatementCompiler& compiler, Portal& portal,
                              size_t max_row_count, bool is_last_statement);

// Returns "SELECT", "INSERT", "UPDATE", "DELETE" or "COPY".
std::string_view format_command(CommandKind command);

// Takes the table locks of `query`, and makes its plan current and authorized, without running it.
// `locks_all` is as in TargetLocks.
Task<> lock_query_tables(SessionContext& session, StatementCompiler& compiler,
                         PreparedStatement& query, bool locks_all);

// Locks the tables of a query that has not started, and fixes what it will see in `portal.view`.
// `portal` must not share its statement.
Task<> acquire_portal_view(SessionContext& session, StatementCompiler& compiler, Portal& portal);

}  // namespace tessera
