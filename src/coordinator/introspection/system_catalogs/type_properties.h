#pragma once

#include "types/data_type.h"

namespace tessera {

inline constexpr uint32_t kDefaultCollationOid = 100;
inline constexpr uint32_t kCCollationOid = 950;

// What pg_type and pg_attribute say about PostgreSQL's storage of a type. It has no effect here.
struct TypeProperties {
  bool is_passed_by_value = false;
  char alignment = 'i';
  char storage = 'x';
  uint32_t collation_oid = 0;
};

inline TypeProperties get_type_properties(const TypeInfo& type) {
  if (type.element_type != TypeId::kNone) {
    const TypeProperties element = get_type_properties(get_type_info(type.element_type));
    return {.alignment = element.alignment == 'd' ? 'd' : 'i',
            .storage = is_vector_type(type.id) ? 'p' : 'x',
            .collation_oid = element.collation_oid};
  }
  if (type.id == TypeId::kName) return {false, 'c', 'p', kCCollationOid};
  if (type.id == TypeId::kUuid) return {false, 'c', 'p'};
  if (type.id == TypeId::kNumeric || type.category == TypeCategory::kNetwork)
    return {.storage = 'm'};
  if (type.category == TypeCategory::kString) return {.collation_oid = kDefaultCollationOid};
  if (type.category == TypeCategory::kComposite) return {.alignment = 'd'};
  if (type.length < 0) return {};
  const char alignment = type.length == 1   ? 'c'
                         : type.length == 2 ? 's'
                         : type.length == 4 ? 'i'
                                            : 'd';
  return {type.length <= 8, alignment, 'p'};
}

inline uint32_t get_collation_oid(DataType type) {
  if (is_linguistic(type.collation)) return static_cast<uint32_t>(make_implicit(type.collation));
  if (!has_ascii_letters(type.collation))
    return get_type_properties(get_type_info(type.id)).collation_oid;
  return type.collation == Collation::kPosix ? kCCollationOid + 1 : kCCollationOid;
}

}  // namespace tessera
