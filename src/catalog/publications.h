#pragma once

#include <string_view>
#include <vector>

#include "catalog/relation_descriptor.h"

namespace tessera {

// The `name_qualifier`s that separate these names from those of schemas.
inline constexpr std::string_view kPublicationQualifier = "publication";
inline constexpr std::string_view kSubscriptionQualifier = "subscription";

bool is_table_published(const RelationDescriptor& publication, const RelationDescriptor& table);
// Returns the table under whose name `publication` sends the rows of `oid`, or 0. `oid` is `table`
// or a partition with the same root.
uint32_t find_published_oid(const RelationDescriptor& publication, const RelationDescriptor& table,
                            uint32_t oid);
// Also requires that `publication` has an action.
bool sends_table_changes(const RelationDescriptor& publication, const RelationDescriptor& table);
// Returns an empty one for another kind of entry.
const PublishedSubset& get_published_subset(const RelationDescriptor& publication,
                                            uint32_t table_oid);
// Returns the columns that logical replication sends, in the order that statements see.
std::vector<uint32_t> list_published_columns(const RelationDescriptor& publication,
                                             const RelationDescriptor& table);

// Returns the OID of the index that identifies the rows of `table` to subscribers, or 0.
uint32_t find_replica_identity_index(const RelationDescriptor& table);
// Returns the columns of that index. The result is empty if whole rows must identify themselves.
std::vector<uint32_t> list_identity_columns(const RelationDescriptor& table);
// The same, but also empty unless all of them are among `published_columns`.
std::vector<uint32_t> list_identity_columns(const RelationDescriptor& table,
                                            const std::vector<uint32_t>& published_columns);

}  // namespace tessera
