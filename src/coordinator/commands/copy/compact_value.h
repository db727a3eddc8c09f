#pragma once

#include <string>
#include <string_view>

#include "types/data_type.h"
#include "types/value.h"
#include "types/value_io.h"

// The text of a value in a large row of a backup. It starts with `#`, and grows only in proportion
// to the stored size, whereas each level of records or arrays doubles the quotes of ordinary text.
//
// A nested value is a sequence of items, each either `-` for NULL or `SIZE:TEXT`. A record is an
// empty item and its fields. An array of records is an item with the length and the lower
// bound of each dimension, and its elements. So `#0:-0:3:a"b` is `(,"(""a""""b"")")`.
namespace tessera {

bool has_compact_form(TypeId type_id);

inline bool is_compact_value(std::string_view text, TypeId type_id) {
  return text.starts_with('#') && has_compact_form(type_id);
}

// Requires has_compact_form.
std::string format_compact_value(const Value& value, TypeId type_id, const FormatContext& context);
// Requires is_compact_value. Throws SqlError for invalid input.
Value parse_compact_value(std::string_view text, TypeId type_id, const FormatContext& context);

}  // namespace tessera
