#pragma once

#include "sql/binder/statement_state.h"

namespace tessera {

// Throws SqlError.
BoundStatement bind_merge(StatementState& state, const ast::MergeStatement& merge);

}  // namespace tessera
