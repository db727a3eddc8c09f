#pragma once

#include "sql/binder/statement_state.h"

// Type names, which can be those of enums. All functions throw SqlError.
namespace tessera {

// Only for built-in types.
DataType bind_type(const ast::TypeName& type_name);
// Also finds the enums among `context.tables`.
DataType bind_type(const ast::TypeName& type_name, const BindingContext& context);
// For a type name in a query, which can be that of a view. A table stands for a record type.
DataType bind_query_type(StatementState& state, const ast::TypeName& type_name);
// For an expression that is stored with a table, and is later bound without the catalog. It can
// name only the enums of the columns in `scope` and of `state.assigned_type`.
DataType bind_stored_type(const StatementState& state, const Scope& scope,
                          const ast::TypeName& type_name);

// Returns the enum that `type` is or has as its elements, or kNone.
TypeId find_base_enum(TypeId type);
// Whether `type_name`, with or without brackets, can mean `enum_type`.
bool is_name_of_enum(const ast::TypeName& type_name, TypeId enum_type);
// Returns a cast of the SQL text `operand` to `type`, which is an enum or an array of one.
std::string format_enum_cast(std::string_view operand, TypeId type);

}  // namespace tessera
