#pragma once

#include "sql/binder/statement_state.h"

namespace tessera {

// Binds `operation`, which is that of `select`, without the other clauses. The columns of the first
// operand describe the result. Throws SqlError.
BoundSetOperation bind_set_operation(StatementState& state, const ast::SelectStatement& select,
                                     const ast::SetOperation& operation, const Scope* outer_scope);

}  // namespace tessera
