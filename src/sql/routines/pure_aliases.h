#pragma once

#include "sql/binder/binding_context.h"

// A pure routine has no catalog. Of the OID alias types, it can only have values of regtype, for
// the built-in types and those of its links.
namespace tessera::procedural {

// Returns the overloads of kAliasResolverName, which are the only session functions.
std::span<const SessionFunctionDefinition> get_alias_resolvers();
// Implements them. `type` is that of `value`, which can be NULL. Throws 0A000 for another type than
// regtype or its array, and for a value that needs the catalog.
Value resolve_pure_alias(const BindingContext& context, TypeId type, const Value& value);

}  // namespace tessera::procedural
