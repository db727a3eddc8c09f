#include "catalog/publications.h"

#include <algorithm>

#include "catalog/column_order.h"

namespace tessera {

bool is_table_published(const RelationDescriptor& publication, const RelationDescriptor& table) {
  const auto& definition = publication.get_definition<PublicationDefinition>();
  const Partitioning& partitioning = table.partitioning;
  const auto has_common_rows = [&](uint32_t oid) {
    return oid == table.oid ||
           (partitioning.find_partition(oid) != nullptr &&
            (partitioning.is_within(oid, table.oid) || partitioning.is_within(table.oid, oid)));
  };
  return table.kind == RelationKind::kTable && !table.is_materialized_view() &&
         table.persistence == RelationPersistence::kPermanent &&
         (definition.has_all_tables || std::ranges::any_of(definition.table_oids, has_common_rows));
}

uint32_t find_published_oid(const RelationDescriptor& publication, const RelationDescriptor& table,
                            uint32_t oid) {
  const auto& definition = publication.get_definition<PublicationDefinition>();
  uint32_t published_oid = 0;
  for (uint32_t ancestor_oid = oid; ancestor_oid != 0;) {
    if (definition.has_all_tables || std::ranges::count(definition.table_oids, ancestor_oid) > 0)
      published_oid = definition.publishes_via_root ? ancestor_oid : oid;
    ancestor_oid =
        table.partitioning ? table.partitioning.get_partition(ancestor_oid).parent_oid : 0;
  }
  return published_oid;
}

bool sends_table_changes(const RelationDescriptor& publication, const RelationDescriptor& table) {
  return publication.get_definition<PublicationDefinition>().actions != 0 &&
         is_table_published(publication, table);
}

const PublishedSubset& get_published_subset(const RelationDescriptor& publication,
                                            uint32_t table_oid) {
  static const PublishedSubset kWholeTable;
  const auto& subsets = publication.get_definition<PublicationDefinition>().subsets;
  const auto subset = subsets.find(table_oid);
  return subset != subsets.end() ? subset->second : kWholeTable;
}

std::vector<uint32_t> list_published_columns(const RelationDescriptor& publication,
                                             const RelationDescriptor& table) {
  const std::vector<uint32_t>& listed = get_published_subset(publication, table.oid).columns;
  std::vector<uint32_t> columns = list_ordered_columns(table);
  std::erase_if(columns, [&](uint32_t index) {
    if (!listed.empty()) return !std::ranges::binary_search(listed, index);
    return table.columns[index].is_dropped || table.columns[index].is_generated;
  });
  return columns;
}

uint32_t find_replica_identity_index(const RelationDescriptor& table) {
  const uint32_t primary_key_oid = table.primary_key.empty() ? 0 : table.primary_key_oid;
  if (table.replica_identity == ReplicaIdentity::kDefault) return primary_key_oid;
  const uint32_t oid = table.replica_identity_index_oid;
  return oid == primary_key_oid || std::ranges::count(table.indexes, oid, &IndexDescriptor::oid) > 0
             ? oid
             : 0;
}

std::vector<uint32_t> list_identity_columns(const RelationDescriptor& table) {
  const uint32_t oid = find_replica_identity_index(table);
  if (oid == 0) return {};
  std::vector<uint32_t> columns = table.primary_key;
  if (const auto index = std::ranges::find(table.indexes, oid, &IndexDescriptor::oid);
      index != table.indexes.end()) {
    columns.clear();
    for (const IndexKey& key : index->keys) columns.push_back(key.column.value());
  }
  if (std::ranges::any_of(columns,
                          [&](uint32_t index) { return table.columns[index].is_generated; }))
    return {};
  return columns;
}

std::vector<uint32_t> list_identity_columns(const RelationDescriptor& table,
                                            const std::vector<uint32_t>& published_columns) {
  std::vector<uint32_t> columns = list_identity_columns(table);
  const auto is_published = [&](uint32_t index) {
    return std::ranges::count(published_columns, index) > 0;
  };
  if (!std::ranges::all_of(columns, is_published)) columns.clear();
  return columns;
}

}  // namespace tessera
