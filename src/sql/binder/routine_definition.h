#pragma once

#include "sql/binder/binding_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

// Sets the parameters, the result, the body and the qualifier of `entry`.
void bind_routine(const ast::CreateRoutineStatement& statement, const BindingContext& context,
                  RelationDescriptor& entry);

// Throws 42P13 if a call of `old_entry` could be invalid for `entry`.
void validate_routine_replacement(const RelationDescriptor& old_entry,
                                  const RelationDescriptor& entry);

// A call without a schema means a built-in function whenever one accepts its arguments. Throws
// 0A000 if PostgreSQL would prefer `entry` to that function.
void reject_hidden_overload(const RelationDescriptor& entry, const BindingContext& context);
// Throws 0A000 if a built-in function accepts the parameter types of `entry`, and the search path
// has the schema of `entry` before pg_catalog.
void reject_builtin_override(const RelationDescriptor& entry, const BindingContext& context);

}  // namespace tessera
