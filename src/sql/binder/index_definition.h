#pragma once

#include <memory>
#include <string>

#include "sql/binder/statement_state.h"

// The definitions of indexes. All functions throw SqlError.
namespace tessera {

// An index that is not part of its table yet.
struct NewIndex {
  IndexDescriptor descriptor;
  // The named types of its expressions.
  std::vector<ObjectReference> references{};
};

// Validates `definition` for `table`. The result has no id, and no name unless one was given.
NewIndex bind_index_definition(const ast::IndexDefinition& definition,
                               const RelationDescriptor& table, const BindingContext& context);
void append_new_index(const NewIndex& index, RelationDescriptor& table);

// Binds a key or the predicate of an index over the columns of `table`.
ExpressionPtr bind_index_key(StatementState& state, const RelationDescriptor& table,
                             const ast::Expression& expression);
ExpressionPtr bind_index_predicate(StatementState& state, const RelationDescriptor& table,
                                   const ast::Expression& expression);

// Like bind_table_indexes, without the cache.
IndexList bind_maintained_indexes(const RelationDescriptor& table, const BindingContext& context);
// Binds RelationDescriptor::indexes[position], or the primary key.
BoundIndex bind_table_index(const RelationDescriptor& table, uint32_t position,
                            const BindingContext& context);
// Repeats the checks of CREATE INDEX on expressions that have been bound anew.
void validate_index_expressions(const BoundIndex& index);
// Returns the primary key, if there is one, followed by all other indexes.
IndexList bind_table_indexes(const std::shared_ptr<const RelationDescriptor>& table,
                             const BindingContext& context);

// Whether the entries of `index` depend on the value of the column.
bool has_input_column(const BoundIndex& index, uint32_t column_index);

// Throws 0A000 if `key` has `tests_overlap` and `type` is no range.
void validate_overlap_type(TypeId type, const IndexKey& key);

}  // namespace tessera
