#pragma once

#include <vector>

#include "sql/binder/statement_state.h"

// Each function sets `node` and `result_columns` of its result, and throws SqlError.
namespace tessera {

BoundStatement bind_insert(StatementState& state, const ast::InsertStatement& insert);
BoundStatement bind_update(StatementState& state, const ast::UpdateStatement& update);
BoundStatement bind_delete(StatementState& state, const ast::DeleteStatement& deletion);

}  // namespace tessera
