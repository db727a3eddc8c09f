#pragma once

#include "sql/binder/statement_state.h"

namespace tessera {

// Returns an expression, which a worker can evaluate, with the result of
// SELECT f(aggregate(...), ...) FROM set_returning_function(...). Returns null for any other query.
// Throws SqlError.
ExpressionPtr try_convert_set_aggregation(StatementState& state, const ast::SelectStatement& query);

}  // namespace tessera
