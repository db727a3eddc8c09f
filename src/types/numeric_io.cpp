#include <algorithm>
#include <charconv>

#include "common/sql_error.h"
#include "types/byte_order.h"
#include "types/large_numeric.h"
#include "types/text_scanning.h"

namespace tessera {
namespace {

// The sign field of the binary format.
constexpr uint16_t kPositiveSign = 0x0000;
constexpr uint16_t kNegativeSign = 0x4000;
constexpr uint16_t kNanSign = 0xC000;
constexpr uint16_t kInfinitySign = 0xD000;
constexpr uint16_t kNegativeInfinitySign = 0xF000;
// PostgreSQL sends this scale with the infinities.
constexpr uint16_t kInfinityScale = 32;

// Returns `digits` / 10^`scale`, where `digits` is not empty and `scale` can be negative.
Value make_numeric_from_digits(bool is_negative, std::string_view digits, int64_t scale) {
  digits.remove_prefix(std::min(digits.find_first_not_of('0'), digits.size() - 1));
  if (digits == "0") scale = std::max<int64_t>(scale, 0);
  if (scale > kMaxNumericScale || std::ssize(digits) - scale > kMaxNumericIntegerDigits) {
    throw_numeric_overflow();
  }
  if (const auto compact = parse_digits(digits); compact && scale >= 0) {
    return Value::from_numeric(is_negative ? -*compact : *compact, static_cast<int>(scale));
  }
  return make_large_numeric(mpz_class(std::string(digits), 10) * (is_negative ? -1 : 1),
                            static_cast<int>(scale));
}

uint16_t read_field(std::string_view& bytes) {
  if (bytes.size() < 2) {
    throw SqlError(SqlState::kProtocolViolation, "insufficient data left in message");
  }
  const auto field = static_cast<uint16_t>(read_big_endian(bytes.substr(0, 2)));
  bytes.remove_prefix(2);
  return field;
}

[[noreturn]] void throw_invalid_field(std::string_view field_name) {
  throw SqlError(SqlState::kInvalidBinaryRepresentation, "invalid {} in external \"numeric\" value",
                 field_name);
}

}  // namespace

Value parse_numeric_text(std::string_view text) {
  std::string_view input = trim_whitespace(text);
  if (equals_ignoring_case(input, "nan")) return make_nan_numeric();
  const bool is_negative = consume_sign(input);
  if (equals_ignoring_case(input, "infinity") || equals_ignoring_case(input, "inf")) {
    return make_infinite_numeric(is_negative ? -1 : 1);
  }
  std::string digits(consume_digits(input));
  int64_t scale = 0;
  if (consume_character(input, '.')) {
    const std::string_view fraction = consume_digits(input);
    digits += fraction;
    scale = std::ssize(fraction);
  }
  if (digits.empty()) throw_invalid_syntax("numeric", text);
  if (consume_character(input, 'e') || consume_character(input, 'E')) {
    input = trim_whitespace(input);
    const bool is_exponent_negative = consume_sign(input);
    const std::string_view exponent_digits = consume_digits(input);
    if (exponent_digits.empty()) throw_invalid_syntax("numeric", text);
    const std::optional<int64_t> exponent = parse_digits(exponent_digits);
    if (!exponent || *exponent >= INT32_MAX / 2) throw_numeric_overflow();
    scale += is_exponent_negative ? *exponent : -*exponent;
  }
  if (!input.empty()) throw_invalid_syntax("numeric", text);
  return make_numeric_from_digits(is_negative, digits, scale);
}

Value parse_numeric_binary(std::string_view bytes) {
  const int group_count = read_field(bytes);
  const int weight = static_cast<int16_t>(read_field(bytes));
  const uint16_t sign = read_field(bytes);
  const int scale = read_field(bytes);
  if (scale > kMaxNumericScale) throw_invalid_field("scale");
  std::string digits = "0";
  for (int index = 0; index < group_count; ++index) {
    const uint16_t group = read_field(bytes);
    if (group > 9999) throw_invalid_field("digit");
    digits += fmt::format("{:04}", group);
  }
  if (!bytes.empty()) throw_invalid_field("length");
  if (sign == kNanSign) return make_nan_numeric();
  if (sign == kInfinitySign) return make_infinite_numeric(1);
  if (sign == kNegativeInfinitySign) return make_infinite_numeric(-1);
  if (sign != kPositiveSign && sign != kNegativeSign) throw_invalid_field("sign");
  // Pads or truncates to `scale` fractional digits.
  digits.resize(std::max(1, 1 + (weight + 1) * 4 + scale), '0');
  return make_numeric_from_digits(sign == kNegativeSign, digits, scale);
}

void append_numeric_text(const Value& value, std::string& output) {
  if (get_numeric_sign(value) < 0) output += '-';
  if (!is_finite_numeric(value)) {
    output += is_nan_numeric(value) ? "NaN" : "Infinity";
    return;
  }
  const std::string digits = get_numeric_digits(value);
  const size_t scale = value.get_numeric_scale();
  if (digits.size() <= scale) output.append(scale + 1 - digits.size(), '0');
  output += digits;
  if (scale > 0) output.insert(output.size() - scale, 1, '.');
}

void append_numeric_binary(const Value& value, std::string& output) {
  const bool is_negative = get_numeric_sign(value) < 0;
  uint16_t sign = is_negative ? kNegativeSign : kPositiveSign;
  int scale = value.get_numeric_scale();
  int weight = 0;
  // Groups of four digits, aligned at the decimal point.
  std::string digits;
  if (is_nan_numeric(value)) {
    sign = kNanSign;
  } else if (!is_finite_numeric(value)) {
    sign = is_negative ? kNegativeInfinitySign : kInfinitySign;
    scale = kInfinityScale;
  } else if (get_numeric_sign(value) != 0) {
    digits = get_numeric_digits(value);
    const int integer_digit_count = static_cast<int>(digits.size()) - scale;
    weight = divide_floor(integer_digit_count - 1, 4);
    digits.insert(0, (weight + 1) * 4 - integer_digit_count, '0');
    digits.resize((digits.find_last_not_of('0') / 4 + 1) * 4, '0');
  }
  for (const int field : {static_cast<int>(digits.size() / 4), weight, int{sign}, scale}) {
    append_big_endian(field, 2, output);
  }
  for (size_t index = 0; index < digits.size(); index += 4) {
    append_big_endian(*parse_digits(std::string_view(digits).substr(index, 4)), 2, output);
  }
}

}  // namespace tessera
