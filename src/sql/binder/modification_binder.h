#pragma once

#include <vector>

#include "sql/binder/statement_state.h"

// Each function sets `node` and `result_columns` of its result, and throws SqlError.
namespace tessera {

// Binds SELECT, INSERT, UPDATE or DELETE. `outer_scope` is null unless it is a WITH query.
BoundStatement bind_command(StatementState& state, const ast::Statement& statement,
                            const Scope* outer_scope);

// These bind the statement without its WITH clause, which is StatementState::command_scope.
BoundStatement bind_insert(StatementState& state, const ast::InsertStatement& insert);
BoundStatement bind_update(StatementState& state, const ast::UpdateStatement& update);
BoundStatement bind_delete(StatementState& state, const ast::DeleteStatement& deletion);

}  // namespace tessera
