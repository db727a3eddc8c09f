#include "catalog/entry_types.h"

#include <set>

#include "catalog/column_order.h"
#include "types/type_dependencies.h"

namespace tessera {

TypeIdentity make_type_identity(const RelationDescriptor& entry) {
  const uint32_t oid = entry.oid + (entry.kind == RelationKind::kType ? 0 : kRowTypeOidOffset);
  return {entry.schema, entry.name, oid, oid + 1};
}

uint32_t get_type_entry_oid(TypeId type) {
  return get_type_oid(type) - (is_row_type(type) ? kRowTypeOidOffset : 0);
}

TypeId intern_row_type(const RelationDescriptor& entry) {
  CompositeDefinition definition{make_type_identity(entry)};
  for (const uint32_t index : list_ordered_columns(entry)) {
    const ColumnDescriptor& column = entry.columns[index];
    definition.attributes.push_back({column.is_dropped ? "" : column.name, column.type});
  }
  for (uint32_t oid = entry.oid; oid != entry.get_root_oid();) {
    oid = entry.partitioning.get_partition(oid).parent_oid;
    definition.ancestor_oids.push_back(oid + kRowTypeOidOffset);
  }
  return intern_composite_type(std::move(definition));
}

TypeId find_entry_type(const RelationDescriptor& entry) {
  const bool has_rows = entry.kind == RelationKind::kTable || entry.kind == RelationKind::kView;
  return has_rows ? intern_row_type(entry) : entry.get_defined_type();
}

std::vector<TypeId> list_used_types(const RelationDescriptor& entry) {
  std::vector<TypeId> types;
  if (entry.get_defined_type() != TypeId::kNone)
    types = list_component_types(entry.get_defined_type());
  for (const ObjectReference& reference : entry.references) types.push_back(reference.named_type);
  for (const ColumnDescriptor& column : entry.columns)
    types.push_back(find_named_type(column.type));
  std::erase(types, TypeId::kNone);
  return types;
}

std::vector<std::shared_ptr<const RelationDescriptor>> list_type_entries(
    const RelationDescriptor& table) {
  std::vector<std::shared_ptr<const RelationDescriptor>> entries;
  std::set<TypeId> visited_types;
  for (std::vector<TypeId> pending_types = list_used_types(table); !pending_types.empty();) {
    const TypeId type = pending_types.back();
    pending_types.pop_back();
    if (!visited_types.insert(type).second) continue;
    // A printed expression casts a value of a domain to the base type.
    std::ranges::copy(list_component_types(type), std::back_inserter(pending_types));
    const auto entry = std::make_shared<RelationDescriptor>();
    entry->kind = RelationKind::kType;
    entry->schema = get_type_identity(type).schema;
    entry->name = get_type_identity(type).name;
    entry->definition = TypeEntry{type};
    entries.push_back(entry);
  }
  return entries;
}

void replace_used_type(TypeId type, RelationDescriptor& entry) {
  for (ColumnDescriptor& column : entry.columns)
    column.type = replace_type_version(column.type, type);
  for (ObjectReference& reference : entry.references)
    reference.named_type = replace_type_version(reference.named_type, type);
  if (entry.kind == RelationKind::kType)
    entry.definition = TypeEntry{replace_type_version(entry.get_defined_type(), type)};
}

bool uses_entry_type(const RelationDescriptor& user, const RelationDescriptor& entry) {
  return std::ranges::count(list_used_types(user), entry.oid, get_type_entry_oid) > 0;
}

}  // namespace tessera
