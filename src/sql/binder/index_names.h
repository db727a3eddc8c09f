#pragma once

#include <string>
#include <utility>

#include "catalog/relation_descriptor.h"
#include "sql/binder/binding_context.h"
#include "sql/parser/ast.h"

namespace tessera {

// Both return the part of a generated index name that follows the table's name.
std::string join_index_column_names(const ast::IndexDefinition& definition,
                                    const BindingContext& context);
std::string join_index_column_names(const RelationDescriptor& table, const IndexDescriptor& index);

// Returns the columns and the suffix in the name of a partition's copy of `index`.
std::pair<std::string, std::string> get_inherited_name_parts(const RelationDescriptor& table,
                                                             const IndexDescriptor& index);

}  // namespace tessera
