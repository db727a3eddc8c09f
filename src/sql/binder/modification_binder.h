#pragma once

#include <vector>

#include "sql/binder/modification_target.h"
#include "sql/binder/statement_state.h"
#include "sql/binder/stored_expressions.h"

// Each function sets `node` and `result_columns` of its result, and throws SqlError.
namespace tessera {

// Binds SELECT, INSERT, UPDATE or DELETE. `outer_scope` is null unless it is a WITH query.
BoundStatement bind_command(StatementState& state, const ast::Statement& statement,
                            const Scope* outer_scope);

// These bind the statement without its WITH clause, which is StatementState::command_scope.
BoundStatement bind_insert(StatementState& state, const ast::InsertStatement& insert);
BoundStatement bind_update(StatementState& state, const ast::UpdateStatement& update);
BoundStatement bind_delete(StatementState& state, const ast::DeleteStatement& deletion);

// The parts of the statements that MERGE shares.
std::shared_ptr<const StoredExpressions> load_target_expressions(const BindingContext& context,
                                                                 const ModificationTarget& target);
std::vector<Assignment> bind_assignments(StatementState& state, const Scope& scope,
                                         const ModificationTarget& target,
                                         const StoredExpressions& stored,
                                         std::span<const ast::Assignment> syntax,
                                         bool is_update_statement = false);
// Returns all columns of the table for the values `syntax`. The generated ones are NULL.
ExpressionList bind_inserted_row(StatementState& state, const Scope& scope,
                                 const ModificationTarget& target, const StoredExpressions& stored,
                                 const ast::InsertStatement& insert,
                                 std::span<const ast::Expression> syntax);
// Returns `rows`, which has all columns of `relation`, with the values of the generated ones.
// Those in `supplied_columns` keep their values.
BoundSelect compute_generated_columns(BoundSelect rows, const RelationDescriptor& relation,
                                      const StoredExpressions& stored,
                                      std::span<const uint32_t> supplied_columns = {});

}  // namespace tessera
