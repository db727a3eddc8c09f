#include "catalog/publications.h"

#include <algorithm>

namespace tessera {

bool is_table_published(const RelationDescriptor& publication, const RelationDescriptor& table) {
  const auto& definition = publication.get_definition<PublicationDefinition>();
  return table.kind == RelationKind::kTable &&
         table.persistence == RelationPersistence::kPermanent &&
         (definition.has_all_tables || std::ranges::count(definition.table_oids, table.oid) > 0);
}

std::vector<uint32_t> list_published_columns(const RelationDescriptor& table) {
  std::vector<uint32_t> columns;
  for (uint32_t index = 0; index < table.columns.size(); ++index) {
    if (!table.columns[index].is_dropped && !table.columns[index].is_generated)
      columns.push_back(index);
  }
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

}  // namespace tessera
