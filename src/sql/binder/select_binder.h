#pragma once

#include "sql/binder/scope.h"
#include "sql/binder/statement_state.h"

namespace tessera {

// Binds SELECT or VALUES. `outer_scope` is that of the enclosing query, or null. Throws SqlError.
BoundSelect bind_select(StatementState& state, const ast::SelectStatement& select,
                        const Scope* outer_scope);

// The same, except that a literal or parameter in `outputs` can still have the type kUnknown, for
// INSERT to give it a column's type. Use the types of `outputs`, not those of `columns`.
BoundSelect bind_untyped_select(StatementState& state, const ast::SelectStatement& select,
                                const Scope* outer_scope);

// Returns a query whose unnamed columns are `outputs`, which use the columns of `source`.
BoundSelect project_source(BoundSource source, ExpressionList outputs);
inline BoundSelect project_select(BoundSelect select, ExpressionList outputs) {
  return project_source(std::make_unique<BoundSelect>(std::move(select)), std::move(outputs));
}

}  // namespace tessera
