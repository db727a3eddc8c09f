#pragma once

#include "coordinator/introspection/system_catalogs/catalog_functions.h"

namespace tessera {

// pg_class.relpartbound is this text, followed by the OID of the partition.
inline constexpr std::string_view kPartitionBoundPrefix = "{PARTITIONBOUNDSPEC ";
// The result of pg_get_expr for it.
std::string format_bound_expression(const CatalogReader& catalog, uint32_t partition_oid);

void add_partition_functions(CatalogFunctionList& list);

}  // namespace tessera
