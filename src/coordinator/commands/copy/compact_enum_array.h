#pragma once

#include <string>
#include <string_view>

#include "types/data_type.h"
#include "types/value.h"

// The text of an enum array in a large row of a backup. It has each label once, because the
// ordinary text can be over 100 times the stored size: `#{0,1,0}#{new,paid}` is `{new,paid,new}`.
namespace tessera {

inline bool is_enum_array_type(TypeId type_id) {
  return is_array_type(type_id) && is_enum_type(get_element_type(type_id));
}

inline bool is_compact_enum_array(std::string_view text, TypeId type_id) {
  return text.starts_with('#') && is_enum_array_type(type_id);
}

std::string format_compact_enum_array(const Value& array, TypeId type_id);
// Requires is_compact_enum_array. Throws SqlError for invalid input.
Value parse_compact_enum_array(std::string_view text, TypeId type_id);

}  // namespace tessera
