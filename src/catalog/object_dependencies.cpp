#include "catalog/object_dependencies.h"

#include "types/defined_types.h"

namespace tessera {

std::set<uint32_t> list_dependencies(const RelationDescriptor& entry) {
  std::set<uint32_t> oids;
  for (const ColumnDescriptor& column : entry.columns) {
    const TypeId type = column.type.id;
    if (is_defined_type(type))
      oids.insert(get_type_oid(is_array_type(type) ? get_element_type(type) : type));
  }
  for (const ObjectReference& reference : entry.references)
    oids.insert(reference.relation_oid != 0 ? reference.relation_oid : reference.oid);
  for (const ViewSource& source : entry.get_view().sources) oids.insert(source.oid);
  if (get_owner_table_oid(entry) != 0) oids.insert(get_owner_table_oid(entry));
  std::erase_if(oids, [&](uint32_t oid) { return oid < kFirstUserTypeOid || oid == entry.oid; });
  return oids;
}

}  // namespace tessera
