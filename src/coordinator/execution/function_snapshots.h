#pragma once

#include <optional>

#include "coordinator/state/session_context.h"

// The snapshot that a statement shares with its functions and triggers that are not volatile. It
// covers all shards.
namespace tessera {

// Gives that snapshot to the statement that has begun, unless it has one. In a function that is not
// volatile, it is the caller's, and `plan` must not lock rows.
Task<> acquire_function_snapshot(SessionContext& session, const StatementPlan& plan);
// The same if `plan` needs it before its first evaluation. The executor calls it.
Task<> prepare_function_snapshot(SessionContext& session, const StatementPlan& plan);

// Returns the snapshot for a call by the running statement. See
// StatementContext::inherited_snapshot for a timestamp of 0.
StatementSnapshot get_caller_snapshot(SessionContext& session);

// Returns the row of a `plan` that evaluates a part of a larger statement, such as the arguments of
// EXECUTE. The parts share `snapshot`, which the first one that can read a table sets.
Task<std::optional<Row>> run_partial_plan(SessionContext& session,
                                          std::shared_ptr<const StatementPlan> plan,
                                          std::optional<StatementSnapshot>& snapshot);

}  // namespace tessera
