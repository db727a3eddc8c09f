#include "coordinator/schema/catalog/parameter_types.h"

#include "catalog/entry_types.h"
#include "types/type_dependencies.h"

namespace tessera {

bool adopt_type_version(std::span<const DescriptorPtr> relations, DataType& type) {
  const TypeId named_type = find_named_type(type);
  if (named_type == TypeId::kNone) return false;
  for (const DescriptorPtr& relation : relations) {
    for (const TypeId used_type : list_used_types(*relation)) {
      if (get_type_oid(used_type) != get_type_oid(named_type)) continue;
      type = replace_type_version(type, used_type);
      return true;
    }
  }
  return false;
}

Task<std::vector<DataType>> refresh_named_types(SessionCatalog& catalog,
                                                std::span<const DescriptorPtr> relations,
                                                std::vector<DataType> types) {
  for (DataType& type : types) {
    if (find_named_type(type) == TypeId::kNone || adopt_type_version(relations, type)) continue;
    const DescriptorPtr entry =
        co_await catalog.find_object(get_type_entry_oid(find_named_type(type)));
    if (entry) type = replace_type_version(type, find_entry_type(*entry));
  }
  co_return types;
}

Task<> resolve_type_oids(SessionCatalog& catalog, std::span<const uint32_t> type_oids,
                         std::span<DataType> types) {
  for (size_t index = 0; index < type_oids.size(); ++index) {
    const uint32_t oid = type_oids[index];
    if (oid < kFirstUserTypeOid || find_type_by_oid(oid)) continue;
    // The inverse of make_type_identity.
    const DescriptorPtr entry =
        co_await catalog.find_object(oid % kRowTypeOidOffset / kOidStride * kOidStride);
    const TypeId type = entry ? find_entry_type(*entry) : TypeId::kNone;
    if (type == TypeId::kNone) continue;
    for (const TypeId candidate : {type, get_array_type(type)}) {
      if (get_type_oid(candidate) == oid) types[index] = resolve_domain(candidate);
    }
  }
}

}  // namespace tessera
