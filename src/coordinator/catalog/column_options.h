#pragma once

#include "catalog/relation_descriptor.h"
#include "sql/parser/ast.h"

namespace tessera {

// Throws SqlError if the column, the option or its value is invalid.
void apply_column_option(const ast::AlterColumnOptionsStatement::Change& change,
                         RelationDescriptor& relation);

}  // namespace tessera
