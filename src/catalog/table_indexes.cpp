#include "catalog/table_indexes.h"

#include <algorithm>

namespace tessera {
namespace {

bool has_key_column(const IndexDescriptor& index, uint32_t column) {
  return std::ranges::any_of(
      index.keys, [&](const IndexKey& key) { return key.column == column && !key.tests_overlap; });
}

}  // namespace

bool is_global_index(const RelationDescriptor& table, const IndexDescriptor& index) {
  return table.is_hash_distributed() && (index.is_unique || index.has_global_option) &&
         !has_key_column(index, table.placement.distribution_column);
}

bool has_global_primary_key(const RelationDescriptor& table) {
  return table.is_hash_distributed() && !table.primary_key.empty() &&
         std::ranges::count(table.primary_key, table.placement.distribution_column) == 0;
}

IndexDescriptor make_primary_key_index(const RelationDescriptor& table) {
  IndexDescriptor index{.id = table.primary_key_index_id,
                        .name = table.primary_key_name,
                        .is_unique = true,
                        .is_constraint = true};
  for (const uint32_t column : table.primary_key) index.keys.push_back({.column = column});
  return index;
}

std::vector<IndexDescriptor> list_unverified_indexes(const RelationDescriptor& table,
                                                     uint64_t lost_id_block) {
  std::vector<IndexDescriptor> indexes;
  if (table.verified_id_block >= lost_id_block) return indexes;
  if (has_global_primary_key(table)) indexes.push_back(make_primary_key_index(table));
  for (const IndexDescriptor& index : table.indexes) {
    if (is_global_index(table, index) && index.state == IndexState::kValid)
      indexes.push_back(index);
  }
  // An index with a later id was built after the abandonment.
  std::erase_if(indexes, [&](const IndexDescriptor& index) {
    return index.id >> kIdBlockBitCount > lost_id_block;
  });
  return indexes;
}

std::string_view get_access_method_name(const IndexDescriptor& index) {
  if (index.is_gist) return "gist";
  return index.is_inverted ? "gin" : index.is_hash ? "hash" : "btree";
}

void assign_index_ids(RelationDescriptor& table, absl::FunctionRef<RelationId()> allocate_id) {
  table.primary_key_index_id = allocate_id();
  for (IndexDescriptor& index : table.indexes) {
    index.id = allocate_id();
    index.has_outdated_entries = false;
  }
}

RelationVersion get_index_storage(const IndexDescriptor& index) {
  const bool is_unfinished =
      index.state == IndexState::kBuilding || index.state == IndexState::kDeleteOnly;
  return {index.id, is_unfinished ? 0 : kValidIndexVersion};
}

std::vector<RelationVersion> list_index_storage(const RelationDescriptor& table) {
  std::vector<RelationVersion> relations;
  if (has_global_primary_key(table)) {
    relations.push_back({table.primary_key_index_id, kValidIndexVersion});
  }
  if (const RelationId id = table.partitioning.get_tree().attachment_id; id != 0)
    relations.push_back({id, kValidIndexVersion});
  for (const IndexDescriptor& index : table.indexes) relations.push_back(get_index_storage(index));
  return relations;
}

const IndexDescriptor* find_index(const RelationDescriptor& table, std::string_view name) {
  const auto found = std::ranges::find(table.indexes, name, &IndexDescriptor::name);
  return found == table.indexes.end() ? nullptr : &*found;
}

const IndexDescriptor* find_unique_index(const RelationDescriptor& table,
                                         std::span<const uint32_t> columns) {
  for (const IndexDescriptor& index : table.indexes) {
    if (index.has_unique_entries() && index.state == IndexState::kValid &&
        index.predicate.empty() && table.is_covered(index.partition_oid) &&
        index.keys.size() == columns.size() && std::ranges::all_of(columns, [&](uint32_t column) {
          return has_key_column(index, column);
        })) {
      return &index;
    }
  }
  return nullptr;
}

uint32_t find_oldest_key_oid(const RelationDescriptor& table, std::span<const uint32_t> columns) {
  const IndexDescriptor* index = find_unique_index(table, columns);
  if (!std::ranges::is_permutation(table.primary_key, columns))
    return index != nullptr ? index->oid : 0;
  return index != nullptr ? std::min(index->oid, table.primary_key_oid) : table.primary_key_oid;
}

uint32_t get_max_index_oid(const RelationDescriptor& table) {
  uint32_t max_oid = table.primary_key_oid;
  for (const IndexDescriptor& index : table.indexes) max_oid = std::max(max_oid, index.oid);
  return max_oid;
}

}  // namespace tessera
