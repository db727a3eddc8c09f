#pragma once

#include <string_view>

#include "types/array.h"
#include "types/value_io.h"

namespace tessera {

// Moves a field of a record or a range from `input` to `field`, without its quotes and escapes.
// Returns false if `input` ends before one of `terminators`.
bool consume_field(std::string_view& input, std::string_view terminators, std::string& field);

// Throws 40001 if `record` is of a version of its type with another number of fields.
ArrayView read_record(const Value& record, TypeId type_id);

// Applies the modifiers of the fields, but not the constraints of their domains.
Value parse_record_text(std::string_view text, TypeId type_id, const FormatContext& context);

}  // namespace tessera
