#pragma once

#include <absl/functional/function_ref.h>

#include "catalog/relation_descriptor.h"
#include "sql/binder/binding_context.h"

// Inspects and changes the SQL text in descriptors.
namespace tessera {

// `expression` is over the columns of one table, and can be empty.
bool mentions_column(const std::string& expression, std::string_view column_name);
// Changes the checks, generated columns and indexes of `table`.
void rename_column_in_expressions(RelationDescriptor& table, std::string_view old_name,
                                  const std::string& new_name);

// Changes the query of `view` so that it keeps its meaning when `old_source` becomes `new_source`,
// which can have another name, and renamed or dropped columns.
void follow_source_change(RelationDescriptor& view, const RelationDescriptor& old_source,
                          const RelationDescriptor& new_source);

// Returns entries for the enums that the stored expressions of `table` can name.
std::vector<std::shared_ptr<const RelationDescriptor>> list_column_enums(
    const RelationDescriptor& table);
// Returns a name that denotes exactly `type` in any session.
std::string format_stored_type(DataType type);
// Makes the literal types and implicit casts explicit in the checks and indexes of `table` that use
// `column_name`, so that they do not change with the type of the column. `old_table` has the column
// types from before the statement.
void add_explicit_casts(RelationDescriptor& table, const RelationDescriptor& old_table,
                        std::string_view column_name, BindingContext context);

// Returns the query of `view` with `replace_name` applied to each literal that names a relation:
// the argument of a sequence function or of a cast to regclass.
std::string replace_relation_literals(
    const RelationDescriptor& view,
    absl::FunctionRef<std::string(const std::string&)> replace_name);

}  // namespace tessera
