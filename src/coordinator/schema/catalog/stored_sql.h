#pragma once

#include <absl/functional/function_ref.h>

#include "catalog/entry_types.h"
#include "catalog/relation_descriptor.h"
#include "runtime/task.h"
#include "sql/binder/binding_context.h"
#include "sql/parser/ast_query.h"

// Converts the stored expressions of a table for DDL that binds them again.
namespace tessera {

class SessionCatalog;

// Returns a name that denotes exactly `type` in any session.
std::string format_stored_type(DataType type);
// Parses the stored `text` of `table` so that storing it again gives the same references.
ast::Expression parse_named_expression(const RelationDescriptor& table, std::string_view text);
// Binds each check, index key and index predicate of `table` that `convert` returns SQL text for,
// with the columns of `old_table`, and stores the result in its place.
void rebind_conditions(RelationDescriptor& table, const RelationDescriptor& old_table,
                       const BindingContext& context,
                       absl::FunctionRef<std::string(const std::string&)> convert);
// Makes the literal types and implicit casts explicit in the checks and indexes of `table` that use
// `column_index`, so that they do not change with the type of the column. `old_table` has the
// column types from before the statement.
void add_explicit_casts(RelationDescriptor& table, const RelationDescriptor& old_table,
                        uint32_t column_index, BindingContext context);
// Resolves the calls of overloaded functions again in the checks and indexes of `table` that use a
// column with another type than in `old_table`. Returns whether a call has changed.
Task<bool> resolve_overloads(SessionCatalog& catalog, RelationDescriptor& table,
                             const RelationDescriptor& old_table, BindingContext context);

// Whether `sequence` generates the values of the identity column of `table` that owns it. Such a
// column can own other sequences too.
bool is_identity_sequence(const RelationDescriptor& table, const RelationDescriptor& sequence);

}  // namespace tessera
