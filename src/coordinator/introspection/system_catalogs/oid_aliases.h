#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "coordinator/introspection/system_catalogs/catalog_reader.h"
#include "coordinator/introspection/system_catalogs/function_list.h"

// The input and output of regclass and the similar types, which `type` is one of.
namespace tessera {

// Returns the OID of the object that `text` names. Throws SqlError if there is none.
uint32_t parse_object_name(const CatalogReader& catalog, TypeId type, std::string_view text);
// Returns an empty string if there is no such object.
std::string format_object_name(const CatalogReader& catalog, TypeId type, uint32_t oid);

// Completes a value of types/oid_alias.h, which has an OID or a name.
Value resolve_oid_alias(const CatalogReader& catalog, TypeId type, const Value& alias);

// Returns the argument types, with `separator` between them.
std::string format_argument_types(const FunctionObject& function, std::string_view separator);

}  // namespace tessera
