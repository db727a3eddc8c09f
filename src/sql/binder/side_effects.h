#pragma once

#include "sql/binder/bound_statement.h"
#include "sql/binder/statement_state.h"

namespace tessera {

// Whether `node` itself calls a session function that changes state, such as setval.
bool has_side_effect(const Expression& node);

// Adds `expression` to StatementState::session_calls if it has a session call.
void record_session_calls(StatementState& state, const ExpressionPtr& expression);
// Whether `calls` can change the result of a subquery that has the accesses `subquery`.
bool depends_on_calls(const SessionAccesses& subquery, const SessionAccesses& calls);

// Whether `select` only computes one row of VALUES.
bool is_single_row(const BoundSelect& select);

// RETURNING runs after all rows are written, when currval and lastval have the last row's value.
// These functions replace such calls with the column that stores the row's result of nextval, or
// throw 0A000 if there is none.
void resolve_returned_sequence_values(StatementState& state, BoundInsert& insert);
void resolve_returned_sequence_values(StatementState& state, BoundUpdate& update);

}  // namespace tessera
