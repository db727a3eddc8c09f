#pragma once

#include "sql/binder/binding_context.h"
#include "sql/parser/ast.h"

// Validates the elements of CREATE TABLE and ALTER TABLE, and adds them to a descriptor. All
// functions throw SqlError.
namespace tessera {

// Adds the columns, checks and primary key of `statement` to `relation`, which has its name.
void bind_table_elements(const ast::CreateTableStatement& statement, const BindingContext& context,
                         RelationDescriptor& relation);
// Adds the checks and the primary key of `constraints`.
void bind_constraints(const ast::TableConstraints& constraints, const BindingContext& context,
                      RelationDescriptor& relation);

}  // namespace tessera
