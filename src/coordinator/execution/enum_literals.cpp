#include "coordinator/execution/enum_literals.h"

#include <algorithm>
#include <map>

#include "catalog/entry_types.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

// Returns the enums that `relations` define or use, by OID.
std::map<uint32_t, TypeId> collect_enum_types(std::span<const DescriptorPtr> relations) {
  std::map<uint32_t, TypeId> enum_types;
  for (const DescriptorPtr& relation : relations) {
    std::vector<TypeId> types = list_used_types(*relation);
    if (relation->kind == RelationKind::kType) types.push_back(relation->get_defined_type());
    for (const TypeId type : types) {
      contains_type(type, [&](TypeId part) {
        if (is_enum_type(part)) enum_types.emplace(get_type_oid(part), part);
        return false;
      });
    }
  }
  return enum_types;
}

// Whether `old` becomes `current` with the versions of `enum_types`.
bool differs_only_in_enums(RelationDescriptor old, const RelationDescriptor& current,
                           const std::map<uint32_t, TypeId>& enum_types) {
  for (const auto& [oid, type] : enum_types) replace_used_type(type, old);
  old.version = current.version;
  old.bound_expressions = current.bound_expressions;
  return old == current;
}

// Whether `current` has each label of `old` at the same position.
bool keeps_labels(TypeId old, TypeId current) {
  return std::ranges::includes(
      get_enum_definition(current).labels, get_enum_definition(old).labels, {},
      [](const EnumLabel& label) { return std::tie(label.position, label.name); },
      [](const EnumLabel& label) { return std::tie(label.position, label.name); });
}

}  // namespace

std::vector<TypeId> list_literal_enum_types(const CompiledStatement& compiled,
                                            std::span<const DescriptorPtr> relations) {
  const auto is_null = [](const DescriptorPtr& relation) { return relation == nullptr; };
  if (std::ranges::any_of(relations, is_null) || std::ranges::any_of(compiled.relations, is_null))
    return {};
  const std::map<uint32_t, TypeId> current_types = collect_enum_types(relations);
  if (current_types.empty() ||
      !std::ranges::equal(compiled.relations, relations,
                          [&](const DescriptorPtr& old, const DescriptorPtr& current) {
                            return differs_only_in_enums(*old, *current, current_types);
                          }))
    return {};
  std::map<uint32_t, TypeId> old_types = collect_enum_types(compiled.relations);
  for (const TypeId type : compiled.literal_enum_types) old_types[get_type_oid(type)] = type;
  std::vector<TypeId> types;
  for (const auto& [oid, type] : old_types) {
    const auto current = current_types.find(oid);
    if (current != current_types.end() && !keeps_labels(type, current->second))
      types.push_back(type);
  }
  return types;
}

}  // namespace tessera
