#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string_view>
#include <vector>

#include "catalog/relation_descriptor.h"

// What a table's descriptor implies about its indexes (docs/reference/indexes.md).
namespace tessera {

// The version of an index's relation on the table's shards, from when the index is valid.
inline constexpr uint64_t kValidIndexVersion = 1;

// Whether `index` also has entries on the shards that its key values hash to.
bool is_global_index(const RelationDescriptor& table, const IndexDescriptor& index);
bool has_global_primary_key(const RelationDescriptor& table);
// Describes the primary key of `table`, which must have one, as an index.
IndexDescriptor make_primary_key_index(const RelationDescriptor& table);
// Returns the valid global indexes, the primary key first, whose global entries an abandonment can
// have separated from the rows. `lost_id_block` is that of the cluster map.
std::vector<IndexDescriptor> list_unverified_indexes(const RelationDescriptor& table,
                                                     uint64_t lost_id_block);

// Returns pg_am.amname.
std::string_view get_access_method_name(const IndexDescriptor& index);

// Returns the end of the name that `index` gets by default.
inline const char* get_name_suffix(const IndexDescriptor& index) {
  return index.is_exclusion ? "excl" : index.is_constraint ? "key" : "idx";
}

// Gives every index of `table` new, empty storage.
void assign_index_ids(RelationDescriptor& table, absl::FunctionRef<RelationId()> allocate_id);
RelationVersion get_index_storage(const IndexDescriptor& index);
// Returns the relations that must be created and dropped together with `table`, on its shards.
std::vector<RelationVersion> list_index_storage(const RelationDescriptor& table);

// Both return nullptr if there is none.
const IndexDescriptor* find_index(const RelationDescriptor& table, std::string_view name);
// Finds a valid unique index without a predicate whose keys are `columns`, in any order.
const IndexDescriptor* find_unique_index(const RelationDescriptor& table,
                                         std::span<const uint32_t> columns);

// Returns the lowest OID among that index and a primary key on `columns`, or 0 if there is neither.
uint32_t find_oldest_key_oid(const RelationDescriptor& table, std::span<const uint32_t> columns);
// The primary key counts as an index. Returns 0 if there is no index.
uint32_t get_max_index_oid(const RelationDescriptor& table);

}  // namespace tessera
