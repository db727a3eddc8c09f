#pragma once

#include "sql/binder/statement_state.h"

// The expressions of domains. The functions that bind them throw SqlError.
namespace tessera {

// Returns the owner of the stored text of `domain`: a table whose only column is VALUE.
RelationDescriptor make_domain_table(const DomainDefinition& domain);

// Returns the value for a `column` of a domain that has no default of its own.
ExpressionPtr bind_inherited_default(const BindingContext& context, const ColumnDescriptor& column);

}  // namespace tessera
