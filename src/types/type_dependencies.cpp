#include "types/type_dependencies.h"
#include "types/range.h"

#include <algorithm>

namespace tessera {

bool contains_type(TypeId type, absl::FunctionRef<bool(TypeId)> predicate) {
  if (predicate(type)) return true;
  if (is_array_type(type)) return contains_type(get_element_type(type), predicate);
  if (is_range_type(type)) return predicate(get_range_subtype(type));
  if (is_domain_type(type))
    return contains_type(get_domain_definition(type).base_type.get_declared_type(), predicate);
  return is_record_type(type) &&
         std::ranges::any_of(get_record_fields(type), [&](const RecordField& field) {
           return contains_type(field.type.get_declared_type(), predicate);
         });
}

bool contains_type(TypeId type, uint32_t oid) {
  return contains_type(type, [&](TypeId part) { return get_type_oid(part) == oid; });
}

std::vector<TypeId> list_component_types(TypeId type) {
  std::vector<TypeId> components;
  if (is_domain_type(type)) {
    const DomainDefinition& domain = get_domain_definition(type);
    components = domain.expression_types;
    components.push_back(find_named_type(domain.base_type));
  } else if (is_record_type(type)) {
    for (const RecordField& field : get_record_fields(type))
      components.push_back(find_named_type(field.type));
  }
  std::erase(components, TypeId::kNone);
  return components;
}

bool depends_on_type(TypeId type, uint32_t oid) {
  return get_type_oid(type) == oid ||
         std::ranges::any_of(list_component_types(type),
                             [&](TypeId component) { return depends_on_type(component, oid); });
}

TypeId replace_type_version(TypeId type, TypeId new_version) {
  const TypeId named_type = find_named_type(type);
  const uint32_t oid = get_type_oid(new_version);
  if (named_type == TypeId::kNone || !depends_on_type(named_type, oid)) return type;
  if (type != named_type) return get_array_type(replace_type_version(named_type, new_version));
  if (get_type_oid(type) == oid) return new_version;
  if (is_domain_type(type)) {
    DomainDefinition domain = get_domain_definition(type);
    domain.base_type = replace_type_version(domain.base_type, new_version);
    for (TypeId& component : domain.expression_types)
      component = replace_type_version(component, new_version);
    return intern_domain_type(std::move(domain));
  }
  CompositeDefinition composite = get_composite_definition(type);
  for (RecordField& attribute : composite.attributes)
    attribute.type = replace_type_version(attribute.type, new_version);
  return intern_composite_type(std::move(composite));
}

DataType replace_type_version(DataType type, TypeId new_version) {
  DataType result =
      resolve_domain(replace_type_version(type.get_declared_type(), new_version), type.typmod);
  result.collation = type.collation;
  return result;
}

TypeId remove_field_domains(TypeId type) {
  if (!is_defined_type(type) || find_named_type(type) != TypeId::kNone) return type;
  if (is_array_type(type)) return get_array_type(remove_field_domains(get_element_type(type)));
  if (!contains_type(type, is_domain_type)) return type;
  const std::span<const RecordField> old_fields = get_record_fields(type);
  std::vector<RecordField> fields(old_fields.begin(), old_fields.end());
  for (RecordField& field : fields) {
    field.type = field.type.get_base_type();
    field.type.id = remove_field_domains(field.type.id);
  }
  return intern_record_type(std::move(fields), replaces_row_type(type));
}

bool has_domain_constraints(TypeId type) {
  return is_defined_type(type) && contains_type(type, [](TypeId part) {
           if (!is_domain_type(part)) return false;
           const DomainDefinition& domain = get_domain_definition(part);
           return domain.is_not_null || !domain.checks.empty();
         });
}

TypeId replace_enums_with_positions(TypeId type) {
  if (!contains_type(type, is_enum_type)) return type;
  if (is_enum_type(type)) return TypeId::kInt8;
  if (is_array_type(type))
    return get_array_type(replace_enums_with_positions(get_element_type(type)));
  CompositeDefinition composite = get_composite_definition(type);
  for (RecordField& attribute : composite.attributes)
    attribute.type = {replace_enums_with_positions(attribute.type.id), attribute.type.typmod};
  return intern_composite_type(std::move(composite));
}

}  // namespace tessera
