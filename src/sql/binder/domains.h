#pragma once

#include "sql/binder/statement_state.h"

// The expressions of domains. The functions that bind them throw SqlError.
namespace tessera {

// Returns the owner of the stored text of `domain`: a table whose only column is VALUE.
RelationDescriptor make_domain_table(const DomainDefinition& domain);

// Returns the value for a `column` of a domain that has no default of its own.
ExpressionPtr bind_inherited_default(const BindingContext& context, const ColumnDescriptor& column);

// These two are record_stored_calls for domains: for the checks of `domain` and its base domains,
// and for the default and the checks that apply to the default of `column`.
void record_domain_checks(const BindingContext& context, TypeId domain);
void record_domain_default(const BindingContext& context, const ColumnDescriptor& column);

}  // namespace tessera
