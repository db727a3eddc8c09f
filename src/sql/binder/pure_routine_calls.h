#pragma once

#include "sql/binder/routine_resolution.h"

// Calls of stored functions that workers interpret (journal/pure-routines.md).
namespace tessera {

// For a call in a check, an index or a generated column of `state.row_table`. `clause` names its
// place. Throws 0A000 if the function needs a session.
ExpressionPtr bind_pure_call(const StatementState& state, const BoundRoutineCall& call,
                             std::string_view clause);

// Returns the form that `call` has in an index of one of the statement's tables, so that the
// planner can match the two. Returns null if no index has the function.
ExpressionPtr try_bind_indexed_call(const StatementState& state, const BoundRoutineCall& call);

// For an IMMUTABLE function whose result can depend on the session.
SqlError make_index_context_error(const UserFunction& function);

}  // namespace tessera
