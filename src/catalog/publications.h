#pragma once

#include <string_view>
#include <vector>

#include "catalog/relation_descriptor.h"

namespace tessera {

// The `name_qualifier` that separates the names of publications from those of schemas.
inline constexpr std::string_view kPublicationQualifier = "publication";

bool is_table_published(const RelationDescriptor& publication, const RelationDescriptor& table);
// Returns the columns that logical replication sends.
std::vector<uint32_t> list_published_columns(const RelationDescriptor& table);

// Returns the OID of the index that identifies the rows of `table` to subscribers, or 0.
uint32_t find_replica_identity_index(const RelationDescriptor& table);
// Returns the columns of that index. The result is empty if whole rows must identify themselves.
std::vector<uint32_t> list_identity_columns(const RelationDescriptor& table);

}  // namespace tessera
