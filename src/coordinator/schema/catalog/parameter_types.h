#pragma once

#include "coordinator/schema/catalog/session_catalog.h"

// Finds the current versions of the named types of a statement's parameters.
namespace tessera {

// If one of `relations` uses the named type of `type`, gives `type` that version and returns true.
bool adopt_type_version(std::span<const DescriptorPtr> relations, DataType& type);
// Returns `types` with the versions that `relations` use, or else with the current ones.
Task<std::vector<DataType>> refresh_named_types(SessionCatalog& catalog,
                                                std::span<const DescriptorPtr> relations,
                                                std::vector<DataType> types);
// Sets each element of `types` whose element of `type_oids` is a named type or an array of one.
Task<> resolve_type_oids(SessionCatalog& catalog, std::span<const uint32_t> type_oids,
                         std::span<DataType> types);

}  // namespace tessera
