#pragma once

#include "sql/binder/statement_state.h"

// The DEFAULT and CHECK expressions of a table. All functions throw SqlError.
namespace tessera {

// Returns `expression` as a value of `column`.
ExpressionPtr bind_default(StatementState& state, const ColumnDescriptor& column,
                           const ast::Expression& expression);
// Returns `condition` over the columns of `relation`.
ExpressionPtr bind_check(StatementState& state, const RelationDescriptor& relation,
                         const ast::Expression& condition);

// Returns the column's default, which is a NULL constant if it has none.
ExpressionPtr bind_stored_default(const BindingContext& context, const ColumnDescriptor& column);
// The result is parallel to `relation.check_constraints`.
ExpressionList bind_stored_checks(const BindingContext& context,
                                  const RelationDescriptor& relation);

}  // namespace tessera
