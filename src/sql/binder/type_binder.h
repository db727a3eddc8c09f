#pragma once

#include "sql/binder/statement_state.h"
#include "sql/plan/stored_text.h"

// Type names, including those of the catalog. All functions throw SqlError.
namespace tessera {

// Only for built-in types.
DataType bind_type(const ast::TypeName& type_name);
// Also finds the types and row types of `context.tables`.
DataType bind_type(const ast::TypeName& type_name, const BindingContext& context);
// For a routine's parameter or result, which can have a pseudo-type or %TYPE, but no modifier.
DataType bind_signature_type(const ast::TypeName& type_name, const BindingContext& context);
// For a type name in a query, which can be that of a view.
DataType bind_query_type(StatementState& state, const ast::TypeName& type_name);
// For an expression without subqueries, such as a default. Also finds the types of the columns in
// `scope` and of `state.assigned_type`.
DataType bind_stored_type(StatementState& state, const Scope& scope,
                          const ast::TypeName& type_name);

}  // namespace tessera
