#include "coordinator/introspection/system_catalogs/catalog_snapshot.h"
#include "coordinator/schema/catalog/stored_sql.h"

#include <xxhash.h>

#include <algorithm>
#include "catalog/object_dependencies.h"
#include "catalog/policies.h"
#include "coordinator/introspection/system_catalogs/partition_descriptions.h"
#include "coordinator/schema/catalog/session_catalog.h"

namespace tessera {
namespace {

constexpr uint32_t kInformationSchemaOid = 13000;

template <typename Map>
typename Map::mapped_type find_pointer(const Map& map, const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : entry->second;
}

IndexDescriptor describe_primary_key(const RelationDescriptor& table) {
  IndexDescriptor index{.oid = table.primary_key_oid,
                        .name = table.primary_key_name,
                        .is_unique = true,
                        .is_constraint = true,
                        .storage_options = table.primary_key_options};
  for (const uint32_t column : table.primary_key) index.keys.push_back({.column = column});
  return index;
}

}  // namespace

CatalogSnapshot::CatalogSnapshot(std::vector<DescriptorPtr> entries)
    : stored_entries_(std::move(entries)),
      entries_(stored_entries_),
      parent_oids_(describe_partitions(entries_)) {
  add_schema({kSystemSchemaOid, kSystemSchemaName});
  add_schema({kInformationSchemaOid, kInformationSchemaName});
  for (const SystemTable& table : get_system_tables().tables) {
    const RelationDescriptor& descriptor = *table.descriptor;
    add_relation({descriptor.oid, descriptor.name, find_schema(descriptor.schema),
                  table.is_view ? RelationObject::Kind::kView : RelationObject::Kind::kTable,
                  &descriptor});
  }
  for (const TypeInfo& type : get_all_types()) {
    add_type(type.id, find_schema(kSystemSchemaName), nullptr);
  }
  for (const DescriptorPtr& entry : entries_) {
    if (entry->kind == RelationKind::kSchema) add_schema({entry->oid, entry->name, entry.get()});
  }
  absl::flat_hash_set<uint32_t> source_oids;
  for (const DescriptorPtr& entry : entries_) {
    add_entry(entry);
    for (const ViewSource* source : list_query_sources(*entry)) source_oids.insert(source->oid);
  }
  for (const DescriptorPtr& entry : entries_)
    queryable_entries_.push_back(source_oids.contains(entry->oid) ? make_queryable(entry) : entry);
  for (const auto& [oid, relation] : relations) {
    if (relation.kind != RelationObject::Kind::kTable) continue;
    for (const ForeignKey& key : relation.descriptor->foreign_keys) add_foreign_key(relation, key);
  }
}

void CatalogSnapshot::add_schema(SchemaObject schema) {
  schemas_by_name_[schema.name] = &(schemas[schema.oid] = schema);
}

const RelationObject& CatalogSnapshot::add_relation(RelationObject relation) {
  const RelationObject& stored = relations[relation.oid] = relation;
  relations_by_name_[{stored.schema->name, stored.name}] = &stored;
  return stored;
}

void CatalogSnapshot::add_type(TypeId id, const SchemaObject* schema,
                               const RelationDescriptor* descriptor) {
  const TypeInfo& type = get_type_info(id);
  types_by_name_[{schema->name, type.name}] =
      &(types[type.oid] = {type.oid, type.name, schema, id, descriptor});
}

void CatalogSnapshot::add_entry_type(const RelationDescriptor& entry, const SchemaObject* schema) {
  TypeId id = entry.get_defined_type();
  if (entry.kind == RelationKind::kTable || entry.kind == RelationKind::kView) {
    const RecordTypeScope type_scope(&row_types_);
    id = intern_composite_type({make_type_identity(entry)});
  }
  if (id == TypeId::kNone) return;
  add_type(get_array_type(id), schema, nullptr);
  add_type(id, schema, &entry);
  TypeObject& type = types[get_type_oid(id)];
  if (is_composite_type(id)) type.relation_oid = get_relation_oid(entry);
  if (!is_domain_type(id)) return;
  for (const DomainCheck& check : get_domain_definition(id).checks)
    domain_constraints[check.oid] = {&type, &check};
}

void CatalogSnapshot::add_entry(const DescriptorPtr& entry) {
  using Kind = RelationObject::Kind;
  const SchemaObject* schema = find_schema(entry->schema);
  if (schema == nullptr) return;
  add_entry_type(*entry, schema);
  switch (entry->kind) {
    case RelationKind::kTable:
      return add_table(add_relation({entry->oid, entry->name, schema, Kind::kTable, entry.get()}));
    case RelationKind::kSequence:
      owned_sequences_.emplace(
          get_owner_table_oid(*entry),
          &add_relation({entry->oid, entry->name, schema, Kind::kSequence, entry.get()}));
      return;
    case RelationKind::kType:
      type_entries_.push_back(entry);
      if (is_composite_type(entry->get_defined_type()))
        add_relation(
            {get_relation_oid(*entry), entry->name, schema, Kind::kCompositeType, entry.get()});
      return;
    case RelationKind::kRoutine:
      routines[entry->oid] = {schema, entry.get()};
      routines_by_name.emplace(entry->name, entry.get());
      return;
    case RelationKind::kView:
      add_relation({entry->oid, entry->name, schema, Kind::kView, entry.get()});
      return;
    default:
      return;
  }
}

void CatalogSnapshot::add_table(const RelationObject& table) {
  const RelationDescriptor& descriptor = *table.descriptor;
  if (!descriptor.primary_key.empty()) {
    add_index(table, primary_keys_.emplace_back(describe_primary_key(descriptor)));
  }
  for (const IndexDescriptor& index : descriptor.indexes) add_index(table, index);
  for (const CheckConstraint& check : descriptor.check_constraints) {
    constraints[check.oid] = {
        .oid = check.oid, .name = check.name, .table = &table, .check = &check};
  }
  for (uint32_t index = 0; index < descriptor.columns.size(); ++index) {
    if (!has_visible_default(descriptor.columns[index])) continue;
    defaults.push_back({derive_oid(table.oid, index, default_oids_), &table, index});
  }
}

void CatalogSnapshot::add_index(const RelationObject& table, const IndexDescriptor& index) {
  using Kind = ConstraintObject::Kind;
  const RelationObject& relation =
      add_relation({index.oid, index.name, table.schema, RelationObject::Kind::kIndex,
                    table.descriptor, &index});
  if (!index.is_constraint) return;
  constraints[index.oid + 1] = {index.oid + 1, index.name,
                                relation.is_primary_key() ? Kind::kPrimaryKey
                                : index.is_exclusion      ? Kind::kExclusion
                                                          : Kind::kUnique,
                                &table, &relation};
}

void CatalogSnapshot::add_foreign_key(const RelationObject& table, const ForeignKey& key) {
  const RelationObject* referenced_table = find_object(relations, key.referenced_table_oid);
  if (referenced_table == nullptr) return;
  constraints[key.oid] = {.oid = key.oid,
                          .name = key.name,
                          .kind = ConstraintObject::Kind::kForeignKey,
                          .table = &table,
                          .index = find_object(relations, key.index_oid),
                          .foreign_key = &key,
                          .referenced_table = referenced_table};
}

const SchemaObject* CatalogSnapshot::find_schema(std::string_view name) const {
  return find_pointer(schemas_by_name_, name);
}

const RelationObject* CatalogSnapshot::find_relation(std::string_view schema,
                                                     std::string_view name) const {
  return find_pointer(relations_by_name_, {schema, name});
}

const TypeObject* CatalogSnapshot::find_type(std::string_view schema, std::string_view name) const {
  return find_pointer(types_by_name_, {schema, name});
}

const RelationObject* CatalogSnapshot::find_identity_sequence(const RelationObject& table,
                                                              std::string_view column_name) const {
  const auto [first, end] = owned_sequences_.equal_range(table.oid);
  for (auto owned = first; owned != end; ++owned) {
    const RelationDescriptor& sequence = *owned->second->descriptor;
    if (sequence.find_sequence()->owner_column_index ==
            table.descriptor->find_column(column_name) &&
        is_identity_sequence(*table.descriptor, sequence))
      return owned->second;
  }
  return nullptr;
}

uint32_t derive_oid(uint32_t owner_oid, uint64_t number, absl::flat_hash_set<uint32_t>& used_oids) {
  // Drivers read OIDs as signed integers, and take those below 16384 for built-in objects.
  constexpr uint32_t kFirstOid = 1U << 30;
  uint32_t offset = XXH3_64bits_withSeed(&number, sizeof(number), owner_oid) % kFirstOid;
  while (!used_oids.insert(kFirstOid + offset).second) offset = (offset + 1) % kFirstOid;
  return kFirstOid + offset;
}

std::vector<uint32_t> list_key_columns(const IndexDescriptor& index) {
  std::vector<uint32_t> columns;
  for (const IndexKey& key : index.keys) {
    if (key.column) columns.push_back(*key.column);
  }
  return columns;
}

}  // namespace tessera
