#pragma once

#include "sql/binder/statement_state.h"

// A body of BEGIN ATOMIC or RETURN is bound at its creation, like a view. Its stored text has
// placeholders, qualified columns and numbered parameters, and no `*` or NATURAL. The names of its
// relations and columns cannot change. All functions throw SqlError.
namespace tessera {

// Returns the types of $1, $2 and so on. A view has none.
std::vector<DataType> list_input_types(const RelationDescriptor& routine);

// Returns the statements of the SQL body of `routine`, in which $n is its nth input.
std::vector<ast::Statement> parse_body_statements(const RelationDescriptor& routine);

// Replaces the user's text in `routine`, whose relations, types and functions `context` has.
// Returns the result columns of the last statement.
std::vector<ResultColumn> bind_routine_body(const BindingContext& context,
                                            RelationDescriptor& routine);

// Throws if the bound body of `routine` cannot keep its meaning after a change of a composite type.
// `changed_names` are the former names of the attributes that were renamed, retyped or dropped.
void validate_bound_body(const BindingContext& context, const RelationDescriptor& routine,
                         std::span<const std::string> changed_names);

}  // namespace tessera
