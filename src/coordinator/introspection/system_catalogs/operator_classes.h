#pragma once

#include "coordinator/introspection/system_catalogs/catalog_reader.h"

// pg_opclass, with the B-tree classes that an index key can have.
namespace tessera {

inline constexpr uint32_t kBtreeMethodOid = 403;
inline constexpr uint32_t kGinMethodOid = 2742;
inline constexpr uint32_t kGistMethodOid = 783;

// Returns the OID of the class of an index key with values of `type`.
uint32_t get_operator_class_oid(const IndexDescriptor& index, const IndexKey& key, TypeId type);
void write_operator_classes(const CatalogReader& catalog, SystemRows& rows);

}  // namespace tessera
