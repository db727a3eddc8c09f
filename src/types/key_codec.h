#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "types/value.h"

namespace tessera {

// Appends an encoding of `value` whose byte order is the order of compare_values (NULL is last),
// or its reverse if `is_descending`. Equal values have the same encoding (1.0 and 1.00, -0 and
// 0, the same number as int2 and int8), so keys cannot be decoded exactly: rows store their key
// columns too. No encoding is a prefix of another of the same type, so a composite key is a
// concatenation.
void append_key_value(const Value& value, std::string& key, bool is_descending = false);

// Removes an ascending encoding from the start of `key`, and returns a value of `kind`
// that has it. Returns nothing if it is incomplete, and for kinds other than Booleans, integers and
// strings.
std::optional<Value> decode_key_value(std::string_view& key, ValueKind kind);

// Without this many last bytes, the encoding of a kString is a prefix of the encodings of exactly
// the strings that start with it.
inline constexpr size_t kKeyStringTerminatorSize = 2;

// Returns the smallest string that exceeds every string that starts with `prefix`, or an empty
// string (an unbounded KeyRange end) if there is none.
std::string get_prefix_successor(std::string_view prefix);

}  // namespace tessera
