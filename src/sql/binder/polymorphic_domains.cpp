#include "sql/binder/polymorphic_domains.h"

#include "sql/functions/polymorphism.h"
#include "sql/functions/resolution.h"
#include "types/defined_types.h"

namespace tessera {
namespace {

bool is_array_parameter(TypeId parameter) {
  return parameter == TypeId::kAnyArray || parameter == TypeId::kAnyCompatibleArray;
}

size_t get_family_index(TypeId parameter) {
  return parameter == TypeId::kAnyCompatible || parameter == TypeId::kAnyCompatibleArray ? 1 : 0;
}

bool belongs_to_family(TypeId parameter) {
  return is_polymorphic_type(parameter) && parameter != TypeId::kRecord;
}

}  // namespace

void PolymorphicDomains::add_argument(DataType argument, TypeId parameter) {
  if (argument.id == TypeId::kUnknown || !belongs_to_family(parameter)) return;
  if (is_array_parameter(parameter)) {
    const TypeId domain = find_element_domain(argument);
    argument = resolve_domain(domain != TypeId::kNone ? domain : get_element_type(argument.id));
  }
  types_[get_family_index(parameter)].push_back(argument);
}

DataType PolymorphicDomains::apply_domain(TypeId resolved, TypeId parameter) const {
  const std::vector<DataType>& types = types_[get_family_index(parameter)];
  if (!belongs_to_family(parameter) ||
      std::ranges::count(types, TypeId::kNone, &DataType::domain) == std::ssize(types))
    return resolved;
  const DataType common = find_common_type(types).value_or(resolved);
  if (common.domain == TypeId::kNone) return resolved;
  if (!is_array_parameter(parameter)) return resolve_domain(common.domain);
  // No array of arrays exists.
  return is_array_type(common.id) ? resolved : resolve_domain(get_array_type(common.domain));
}

}  // namespace tessera
