#pragma once

#include <string>
#include <string_view>

#include "common/sql_error.h"
#include "types/data_type.h"

// The values of bit and varbit, which have one character for each bit. All functions throw
// SqlError.
namespace tessera {

inline constexpr SqlState kStringLengthMismatch{encode_sqlstate("22026")};

// `text` is binary, or hexadecimal after an x.
std::string parse_bit_text(std::string_view text);
std::string parse_bit_binary(std::string_view bytes);
void append_bit_binary(std::string_view bits, std::string& output);
// Only an explicit cast changes the length.
Value apply_bit_typmod(Value value, DataType type, bool is_explicit_cast);

}  // namespace tessera
