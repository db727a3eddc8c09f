#include "catalog/object_dependencies.h"

#include "catalog/entry_types.h"
#include "catalog/policies.h"
#include "catalog/routines.h"

namespace tessera {

std::set<uint32_t> list_dependencies(const RelationDescriptor& entry) {
  std::set<uint32_t> oids;
  for (const TypeId type : list_used_types(entry)) oids.insert(get_type_entry_oid(type));
  for (const ObjectReference& reference : entry.references) {
    if (reference.named_type == TypeId::kNone)
      oids.insert(reference.relation_oid != 0 ? reference.relation_oid : reference.oid);
    for (const uint32_t oid : list_callee_oids(reference.encoded_routine)) oids.insert(oid);
  }
  if (const TypeId type = entry.get_defined_type(); is_domain_type(type)) {
    for (const uint32_t oid : get_domain_definition(type).default_relation_oids) oids.insert(oid);
    for (const auto& [function_oid, encoded_routine] : get_domain_definition(type).functions) {
      oids.insert(function_oid);
      for (const uint32_t oid : list_callee_oids(encoded_routine)) oids.insert(oid);
    }
  }
  for (const ViewSource* source : list_query_sources(entry)) oids.insert(source->oid);
  for (const uint32_t oid : entry.get_routine().body_oids) oids.insert(oid);
  for (const TriggerDescriptor& trigger : entry.triggers) oids.insert(trigger.function_oid);
  if (get_owner_table_oid(entry) != 0) oids.insert(get_owner_table_oid(entry));
  std::erase_if(oids, [&](uint32_t oid) { return oid < kFirstUserTypeOid || oid == entry.oid; });
  return oids;
}

}  // namespace tessera
