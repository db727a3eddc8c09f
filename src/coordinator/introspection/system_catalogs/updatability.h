#pragma once

#include "coordinator/introspection/system_catalogs/catalog_reader.h"

namespace tessera {

// Returns for each column whether INSERT and UPDATE can set it, or nullopt for a read-only
// relation.
std::optional<std::vector<bool>> list_updatable_columns(const CatalogReader& catalog,
                                                        const RelationObject& relation);
bool is_insertable(const std::optional<std::vector<bool>>& updatable_columns);

}  // namespace tessera
