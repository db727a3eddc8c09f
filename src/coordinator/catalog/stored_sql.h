#pragma once

#include "catalog/relation_descriptor.h"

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

}  // namespace tessera
