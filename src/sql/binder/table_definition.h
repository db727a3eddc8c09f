#pragma once

#include "sql/binder/binding_context.h"
#include "sql/parser/ast.h"

// Validates the elements of CREATE TABLE and ALTER TABLE, and adds them to a descriptor. All
// functions throw SqlError.
namespace tessera {

// Adds the columns, checks and primary key of `statement` to `relation`, which has its name.
void bind_table_elements(const ast::CreateTableStatement& statement, const BindingContext& context,
                         RelationDescriptor& relation);
// Both append a column and return its index. The second leaves out the default.
uint32_t add_column(ColumnDescriptor column, RelationDescriptor& relation);
uint32_t bind_column(const ast::ColumnDefinition& definition, const BindingContext& context,
                     RelationDescriptor& relation);
DataType bind_column_type(const ast::ColumnDefinition& definition, const BindingContext& context);
ColumnIdentity convert_identity(ast::ColumnDefinition::Generation generation);
// Sets the default of a column, or the expression of a generated one.
Volatility bind_column_default(const ast::Expression& value, const BindingContext& context,
                               uint32_t column_index, RelationDescriptor& relation);
// Validates USING of ALTER COLUMN TYPE.
void validate_conversion(const ast::Expression& conversion, DataType type,
                         const BindingContext& context, const RelationDescriptor& relation);
// Validates the defaults and checks after a change of types.
void validate_stored_expressions(const BindingContext& context, const RelationDescriptor& relation);
// Adds the checks and the primary key of `constraints`.
void bind_constraints(const ast::TableConstraints& constraints, const BindingContext& context,
                      RelationDescriptor& relation);

}  // namespace tessera
