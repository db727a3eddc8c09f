#pragma once

#include "coordinator/introspection/system_catalogs/catalog_reader.h"

namespace tessera {

// Returns the query `text` in a form that has the same meaning in PostgreSQL with the session's
// search path. There, the types, functions and operators of an extension are in its schema.
std::string format_portable_query(const CatalogReader& catalog, const BindingContext& context,
                                  const std::string& text);

}  // namespace tessera
