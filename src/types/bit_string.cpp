#include "types/bit_string.h"

#include <fmt/format.h>

#include <charconv>

#include "common/sql_error.h"
#include "types/byte_order.h"

namespace tessera {

std::string parse_bit_text(std::string_view text) {
  const bool is_hexadecimal = text.starts_with('x') || text.starts_with('X');
  if (is_hexadecimal || text.starts_with('b') || text.starts_with('B')) text.remove_prefix(1);
  check_value_size(text.size() * (is_hexadecimal ? 4 : 1));
  std::string bits;
  for (const char& digit : text) {
    unsigned number = 0;
    if (std::from_chars(&digit, &digit + 1, number, is_hexadecimal ? 16 : 2).ec != std::errc()) {
      throw SqlError(SqlState::kInvalidTextRepresentation, R"("{}" is not a valid {} digit)",
                     static_cast<uint8_t>(digit) < 128 ? digit : '?',
                     is_hexadecimal ? "hexadecimal" : "binary");
    }
    for (int shift = is_hexadecimal ? 3 : 0; shift >= 0; --shift)
      bits += ((number >> shift) & 1) != 0 ? '1' : '0';
  }
  return bits;
}

std::string parse_bit_binary(std::string_view bytes) {
  const uint64_t length = read_big_endian(bytes.substr(0, 4));
  if (bytes.size() != 4 + ((length + 7) / 8))
    throw SqlError(SqlState::kInvalidBinaryRepresentation, "invalid length in external bit string");
  check_value_size(length);
  std::string bits;
  for (size_t index = 0; index < length; ++index)
    bits += (bytes[4 + (index / 8)] & (0x80 >> (index % 8))) != 0 ? '1' : '0';
  return bits;
}

void append_bit_binary(std::string_view bits, std::string& output) {
  append_big_endian(bits.size(), 4, output);
  for (size_t index = 0; index < bits.size(); ++index) {
    if (index % 8 == 0) output += '\0';
    if (bits[index] == '1')
      output.back() = static_cast<char>(output.back() | (0x80 >> (index % 8)));
  }
}

Value apply_bit_typmod(Value value, DataType type, bool is_explicit_cast) {
  const size_t length = value.get_string().size();
  const auto type_length = static_cast<size_t>(type.typmod);
  if (type.id == TypeId::kBit ? length == type_length : length <= type_length) return value;
  if (is_explicit_cast) {
    std::string bits(value.get_string());
    bits.resize(type_length, '0');
    return Value::from_string(bits);
  }
  if (type.id == TypeId::kVarbit) {
    throw SqlError(SqlState::kStringDataRightTruncation, "bit string too long for type {}",
                   format_type_name(type));
  }
  throw SqlError(kStringLengthMismatch, "bit string length {} does not match type {}", length,
                 format_type_name(type));
}

}  // namespace tessera
