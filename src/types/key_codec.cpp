#include "types/key_codec.h"

#include <cmath>

#include "types/array.h"
#include "types/byte_order.h"
#include "types/interval.h"
#include "types/jsonb.h"
#include "types/letter_case.h"
#include "types/numeric.h"
#include "types/utf8.h"

namespace tessera {
namespace {

// Every other encoding starts with a smaller byte.
constexpr char kNullTag = '\xFF';
constexpr char kValueTag = '\x01';
constexpr uint64_t kSignBit = uint64_t{1} << 63;

enum NumericTag : char { kNegativeInfinity = 1, kNegative, kZero, kPositive, kInfinity, kNan };

void invert_bytes(std::string& key, size_t start_index) {
  for (size_t index = start_index; index < key.size(); ++index) {
    key[index] = static_cast<char>(~key[index]);
  }
}

// A tag that grows with the signed length, then the significant bytes.
void append_integer(int64_t number, std::string& key) {
  const int byte_count =
      (std::bit_width(static_cast<uint64_t>(number < 0 ? ~number : number)) + 7) / 8;
  key += static_cast<char>(number < 0 ? 0x7F - byte_count : 0x80 + byte_count);
  append_big_endian(number, byte_count, key);
}

// A zero byte becomes 00 FF, and 00 01 terminates the string.
void append_string(std::string_view bytes, std::string& key) {
  key += kValueTag;
  for (size_t index; (index = bytes.find('\0')) != std::string_view::npos;) {
    key.append(bytes.substr(0, index + 1)) += '\xFF';
    bytes.remove_prefix(index + 1);
  }
  key.append(bytes).append("\0\1", 2);
}

void append_float(double number, std::string& key) {
  const auto bits = std::bit_cast<uint64_t>(number == 0 ? 0.0 : number);
  key += kValueTag;
  append_big_endian(std::isnan(number) ? ~uint64_t{0}
                    : number < 0       ? ~bits
                                       : bits | kSignBit,
                    8, key);
}

// The decimal exponent, then pairs of significant digits (1 to 100) and a terminating zero byte.
void append_numeric(const Value& value, std::string& key) {
  const int sign = get_numeric_sign(value);
  if (!is_finite_numeric(value) || sign == 0) {
    key += is_nan_numeric(value) ? kNan
           : sign == 0           ? kZero
           : sign > 0            ? kInfinity
                                 : kNegativeInfinity;
    return;
  }
  key += sign > 0 ? kPositive : kNegative;
  const size_t start_index = key.size();
  std::string digits = get_numeric_digits(value);
  append_integer(std::ssize(digits) - value.get_numeric_scale(), key);
  digits.resize(digits.find_last_not_of('0') + 1);
  if (digits.size() % 2 != 0) digits += '0';
  for (size_t index = 0; index < digits.size(); index += 2) {
    key += static_cast<char>(1 + (digits[index] - '0') * 10 + (digits[index + 1] - '0'));
  }
  key += '\0';
  if (sign < 0) invert_bytes(key, start_index);
}

// Each element has a tag, and a smaller one precedes the shape.
void append_array(const Value& value, std::string& key) {
  const ArrayView array(value);
  for (const Value& element : array) append_key_value(element, key += kValueTag);
  key += '\0';
  append_integer(std::ssize(array.get_shape()), key);
  for (const auto member : {&ArrayDimension::length, &ArrayDimension::lower_bound}) {
    for (const ArrayDimension& dimension : array.get_shape())
      append_integer(dimension.*member, key);
  }
}

std::optional<int64_t> decode_integer(std::string_view& key) {
  const auto tag = static_cast<uint8_t>(key.front());
  const bool is_negative = tag < 0x80;
  const size_t byte_count = is_negative ? 0x7F - tag : tag - 0x80;
  if (byte_count > sizeof(int64_t) || byte_count >= key.size()) return std::nullopt;
  uint64_t bits = is_negative ? ~uint64_t{0} : 0;
  for (const char byte : key.substr(1, byte_count)) bits = bits << 8 | static_cast<uint8_t>(byte);
  key.remove_prefix(1 + byte_count);
  return static_cast<int64_t>(bits);
}

std::optional<std::string> decode_string(std::string_view& key) {
  if (key.front() != kValueTag) return std::nullopt;
  std::string bytes;
  for (size_t index = 1; index + 1 < key.size(); ++index) {
    if (key[index] != '\0') {
      bytes += key[index];
    } else if (key[++index] == '\xFF') {
      bytes += '\0';
    } else {
      key.remove_prefix(index + 1);
      return bytes;
    }
  }
  return std::nullopt;
}

}  // namespace

void append_key_value(const Value& value, std::string& key, bool is_descending) {
  const size_t start_index = key.size();
  switch (value.get_kind()) {
    case ValueKind::kNull:
      key += kNullTag;
      break;
    case ValueKind::kBool:
    case ValueKind::kInteger:
      append_integer(value.get_integer(), key);
      break;
    case ValueKind::kFloat:
      append_float(value.get_float(), key);
      break;
    case ValueKind::kNumeric:
      append_numeric(value, key);
      break;
    case ValueKind::kArray:
      append_array(value, key);
      break;
    case ValueKind::kJsonb:
      append_jsonb_key(JsonbView(value), key);
      break;
    case ValueKind::kString:
      append_string(value.get_string(), key);
      break;
    case ValueKind::kPaddedString:
      append_string(remove_trailing_spaces(value.get_string()), key);
      break;
    case ValueKind::kCaselessString:
      append_string(convert_to_lowercase(value.get_string()), key);
      break;
    case ValueKind::kInterval: {
      const Int128 span = get_interval_span(value.get_interval());
      append_integer(static_cast<int64_t>(span >> 64), key);
      append_big_endian(static_cast<uint64_t>(span), 8, key);
      break;
    }
  }
  if (is_descending) invert_bytes(key, start_index);
}

std::optional<Value> decode_key_value(std::string_view& key, ValueKind kind) {
  if (key.empty()) return std::nullopt;
  if (kind == ValueKind::kBool || kind == ValueKind::kInteger) {
    const std::optional<int64_t> number = decode_integer(key);
    if (!number) return std::nullopt;
    return kind == ValueKind::kBool ? Value::from_bool(*number != 0) : Value::from_integer(*number);
  }
  if (kind != ValueKind::kString && kind != ValueKind::kPaddedString) return std::nullopt;
  const std::optional<std::string> bytes = decode_string(key);
  return bytes ? std::optional(Value::from_parts(kind, *bytes)) : std::nullopt;
}

std::string get_prefix_successor(std::string_view prefix) {
  std::string successor(prefix.substr(0, prefix.find_last_not_of('\xFF') + 1));
  if (!successor.empty()) successor.back() = static_cast<char>(successor.back() + 1);
  return successor;
}

}  // namespace tessera
