#include "types/value_io.h"

#include <fmt/format.h>

#include <utility>

#include "types/array.h"
#include "types/array_io.h"
#include "types/bit_string.h"
#include "types/byte_order.h"
#include "types/bytea.h"
#include "types/datetime.h"
#include "types/defined_types.h"
#include "types/float_io.h"
#include "types/interval.h"
#include "types/json_path.h"
#include "types/json_text.h"
#include "types/lsn_value.h"
#include "types/network_address.h"
#include "types/numeric.h"
#include "types/oid_alias.h"
#include "types/range.h"
#include "types/record_io.h"
#include "types/short_numeric_text.h"
#include "types/text_scanning.h"
#include "types/text_search/languages.h"
#include "types/text_search/text_query.h"
#include "types/text_search/text_vector.h"
#include "types/time_of_day.h"
#include "types/typmod.h"
#include "types/utf8.h"

namespace tessera {
namespace {

using enum TypeId;

constexpr size_t kMaxNameSize = 63;
// Precedes the text in the binary format, also of jsonpath.
constexpr char kJsonbFormatVersion = 1;

bool parse_bool(std::string_view text) {
  const std::string word = convert_to_ascii_lowercase(trim_whitespace(text));
  // Any unambiguous prefix is accepted.
  if (!word.empty() && word != "o") {
    for (const std::string_view name : {"true", "yes", "on", "1"}) {
      if (name.starts_with(word)) return true;
    }
    for (const std::string_view name : {"false", "no", "off", "0"}) {
      if (name.starts_with(word)) return false;
    }
  }
  throw_invalid_syntax("boolean", text);
}

int64_t parse_integer(std::string_view text, TypeId type_id, int64_t minimum, int64_t maximum) {
  std::string_view input = trim_whitespace(text);
  if (input.starts_with('+') && starts_with_digit(input.substr(1))) input.remove_prefix(1);
  int64_t number = 0;
  const auto [end, error] = std::from_chars(input.data(), input.data() + input.size(), number);
  if (error == std::errc::result_out_of_range || number < minimum || number > maximum) {
    throw SqlError(SqlState::kNumericValueOutOfRange, "value \"{}\" is out of range for type {}",
                   text, get_type_info(type_id).display_name);
  }
  if (error != std::errc() || end != input.data() + input.size()) {
    throw_invalid_syntax(get_type_info(type_id).display_name, text);
  }
  return number;
}

int64_t check_xid8_range(uint64_t number) {
  if (number <= INT64_MAX) return static_cast<int64_t>(number);
  throw SqlError(SqlState::kFeatureNotSupported,
                 R"(xid8 value "{}" is not supported, because it is 2^63 or more)", number);
}

// The number is decimal, hexadecimal after 0x, or octal after 0.
int64_t parse_transaction_id(std::string_view text, TypeId type_id) {
  const std::string digits(trim_whitespace(text));
  char* end = nullptr;
  const uint64_t number = std::strtoull(digits.c_str(), &end, 0);
  if (digits.empty() || *end != '\0') throw_invalid_syntax(get_type_info(type_id).name, text);
  if (type_id == kXid) return static_cast<uint32_t>(number);
  return check_xid8_range(number);
}

Value make_name(std::string_view text) {
  size_t size = std::min(text.size(), kMaxNameSize);
  while (size < text.size() && is_continuation_byte(text[size])) --size;
  return Value::from_string(text.substr(0, size));
}

// A byte above 127 is written as an octal escape.
Value parse_character(std::string_view text) {
  if (text.size() == 4 && text[0] == '\\' && text[1] <= '3' &&
      text.find_first_not_of("01234567", 1) == std::string_view::npos) {
    const std::string byte = decode_escapes(text);
    return Value::from_string(byte[0] == 0 ? "" : byte);
  }
  return Value::from_string(text.substr(0, 1));
}

void append_character(std::string_view byte, std::string& output) {
  if (byte.empty() || absl::ascii_isascii(byte[0])) {
    output += byte;
  } else {
    output += fmt::format("\\{:o}", static_cast<uint8_t>(byte[0]));
  }
}

[[noreturn]] void throw_record_input() {
  throw SqlError(SqlState::kFeatureNotSupported,
                 "input of anonymous composite types is not implemented");
}

// Returns nothing if `text` is the name of an object.
std::optional<uint32_t> parse_numeric_object_name(std::string_view text) {
  if (text == "-") return 0;
  if (text.empty() || !std::ranges::all_of(text, absl::ascii_isdigit)) return std::nullopt;
  return parse_integer(text, kOid, 0, UINT32_MAX);
}

// The text is hexadecimal digits in parentheses.
Value parse_row_address(std::string_view text) {
  if (!text.starts_with('(') || !text.ends_with(')')) throw_invalid_syntax("tid", text);
  if (text.find(',') != std::string_view::npos) {
    throw SqlError(SqlState::kFeatureNotSupported, "a tid with a block number is not supported")
        .with_hint("Use a value that ctid has returned.");
  }
  return Value::from_string(decode_hex(text.substr(1, text.size() - 2)));
}

[[noreturn]] void throw_binary_row_address() {
  throw SqlError(SqlState::kFeatureNotSupported, "the binary format of tid is not supported")
      .with_hint("Cast it to or from text.");
}

// For the types that parse_valid_text does not name.
Value parse_text_by_category(std::string_view text, DataType type, const FormatContext& context) {
  if (is_array_type(type.id)) return parse_array_text(text, type, context);
  if (is_range_type(type.id)) return parse_range_text(text, type.id, context);
  if (is_enum_type(type.id)) return Value::from_integer(parse_enum_label(text, type.id));
  if (is_composite_type(type.id)) return parse_record_text(text, type.id, context);
  if (is_record_type(type.id)) throw_record_input();
  if (!is_oid_alias_type(type.id)) return Value::from_string(text);
  const std::optional<uint32_t> oid = parse_numeric_object_name(text);
  return make_oid_alias(oid.value_or(0), oid ? "" : text);
}

void append_text_by_category(const Value& value, TypeId type_id, const FormatContext& context,
                             std::string& output) {
  if (is_array_type(type_id)) return append_array_text(value, type_id, context, output);
  if (is_range_type(type_id)) return append_range_text(value, type_id, context, output);
  if (is_record_type(type_id)) return append_record_text(value, type_id, context, output);
  if (is_enum_type(type_id)) {
    output += get_enum_label(value.get_integer(), type_id);
  } else if (is_oid_alias_type(type_id)) {
    const uint32_t oid = get_alias_oid(value);
    const std::string_view name = get_alias_name(value);
    output += !name.empty() ? std::string(name) : oid == 0 ? "-" : std::to_string(oid);
  } else {
    output += value.get_string();
  }
}

Value parse_valid_text(std::string_view text, DataType type, const FormatContext& context) {
  switch (type.id) {
    case kBool:
      return Value::from_bool(parse_bool(text));
    case kInt2:
      return Value::from_integer(parse_integer(text, kInt2, INT16_MIN, INT16_MAX));
    case kInt4:
      return Value::from_integer(parse_integer(text, kInt4, INT32_MIN, INT32_MAX));
    case kInt8:
      return Value::from_integer(parse_integer(text, kInt8, INT64_MIN, INT64_MAX));
    case kChar:
      return parse_character(text);
    case kOid:
      return Value::from_integer(
          static_cast<uint32_t>(parse_integer(text, kOid, INT32_MIN, UINT32_MAX)));
    case kXid:
    case kXid8:
      return Value::from_integer(parse_transaction_id(text, type.id));
    case kFloat4:
    case kFloat8:
      return Value::from_float(parse_float_text(text, type.id));
    case kNumeric:
      return parse_numeric_text(text);
    case kBytea:
      return Value::from_string(text.starts_with("\\x") ? decode_hex(text.substr(2))
                                                        : decode_escapes(text));
    case kPgLsn:
      return make_lsn_value(parse_lsn(text));
    case kUuid:
      return Value::from_string(parse_uuid_text(text));
    case kDate:
    case kTimestamp:
    case kTime:
    case kTimetz:
    case kTimestamptz:
      return Value::from_integer(parse_datetime_text(text, type.id, context));
    case kInet:
    case kCidr:
      return parse_address_text(text, type.id);
    case kBit:
    case kVarbit:
      return Value::from_string(parse_bit_text(text));
    case kTid:
      return parse_row_address(text);
    case kInterval:
      return Value::from_interval(parse_interval_text(text, type.typmod));
    case kJson:
      validate_json_text(text);
      return Value::from_string(text);
    case kJsonPath: {
      // The stored text has more parentheses than the input, and must be within the limits too.
      const std::string stored_text = format_json_path(parse_json_path(text));
      parse_json_path(stored_text);
      return Value::from_string(stored_text);
    }
    case kJsonb:
      return parse_jsonb_text(text);
    case kTsVector:
      return parse_text_vector(text);
    case kTsQuery:
      return encode_text_query(
          parse_text_query(text, LexemeSyntax::kQuery, [](TextQuery operand) { return operand; }));
    case kRegconfig:
    case kRegdictionary: {
      const std::optional<uint32_t> oid = parse_numeric_object_name(text);
      return Value::from_integer(oid ? *oid : parse_search_object_name(text, type.id));
    }
    case kName:
      return make_name(text);
    case kBpchar:
      return Value::from_padded_string(text);
    case kCitext:
      return Value::from_parts(ValueKind::kCaselessString, text);
    case kVoid:
      return Value::from_string("");
    case kText:
    case kVarchar:
      return Value::from_string(text);
    default:
      return parse_text_by_category(text, type, context);
  }
}

void check_binary_size(std::string_view bytes, size_t expected_size) {
  if (bytes.size() < expected_size) {
    throw SqlError(SqlState::kProtocolViolation, "insufficient data left in message");
  }
  if (bytes.size() > expected_size) {
    throw SqlError(SqlState::kInvalidBinaryRepresentation, "incorrect binary data format");
  }
}

template <typename Integer>
Integer parse_binary_integer(std::string_view bytes) {
  check_binary_size(bytes, sizeof(Integer));
  return static_cast<Integer>(read_big_endian(bytes));
}

int64_t parse_binary_time(std::string_view bytes) {
  const auto time = parse_binary_integer<int64_t>(bytes);
  if (time >= 0 && time <= kMicrosecondsPerDay) return time;
  throw SqlError(SqlState::kDatetimeFieldOverflow, "time out of range");
}

// The binary format has the seconds west of UTC.
int64_t parse_binary_timetz(std::string_view bytes) {
  const int64_t time = parse_binary_time(bytes.substr(0, 8));
  const int64_t offset = -int64_t{parse_binary_integer<int32_t>(bytes.substr(8))};
  constexpr int64_t kOffsetLimit = int64_t{16} * 3600;
  if (std::abs(offset) < kOffsetLimit) return pack_timetz({time, static_cast<int>(offset)});
  throw SqlError(SqlState::kInvalidTimeZoneDisplacementValue,
                 "time zone displacement out of range");
}

Value parse_binary_without_typmod(std::string_view bytes, TypeId type_id) {
  switch (type_id) {
    case kBool:
      return Value::from_bool(parse_binary_integer<uint8_t>(bytes) != 0);
    case kInt2:
      return Value::from_integer(parse_binary_integer<int16_t>(bytes));
    case kInt4:
      return Value::from_integer(parse_binary_integer<int32_t>(bytes));
    case kChar:
      check_binary_size(bytes, 1);
      return Value::from_string(bytes[0] == 0 ? "" : bytes);
    case kTsVector:
      return parse_text_vector_binary(bytes);
    case kTsQuery:
      return encode_text_query(decode_text_query(Value::from_string(bytes)));
    case kRegconfig:
    case kRegdictionary:
    case kXid:
    case kOid:
      return Value::from_integer(parse_binary_integer<uint32_t>(bytes));
    case kInt8:
      return Value::from_integer(parse_binary_integer<int64_t>(bytes));
    case kXid8:
      return Value::from_integer(check_xid8_range(parse_binary_integer<uint64_t>(bytes)));
    case kFloat4:
      return Value::from_float(std::bit_cast<float>(parse_binary_integer<uint32_t>(bytes)));
    case kFloat8:
      return Value::from_float(std::bit_cast<double>(parse_binary_integer<uint64_t>(bytes)));
    case kNumeric:
      return parse_numeric_binary(bytes);
    case kJsonPath:
    case kJsonb:
      check_binary_size(bytes.substr(0, 1), 1);
      if (bytes[0] != kJsonbFormatVersion) {
        throw SqlError(SqlState::kInternalError, "unsupported jsonb version number {}",
                       static_cast<uint8_t>(bytes[0]));
      }
      return parse_text_value(bytes.substr(1), type_id, {});
    case kPgLsn:
    case kUuid:
      check_binary_size(bytes, get_type_info(type_id).length);
      return Value::from_string(bytes);
    case kBytea:
      return Value::from_string(bytes);
    case kDate: {
      const int64_t date = parse_binary_integer<int32_t>(bytes);
      return Value::from_integer(is_finite_date(date) ? check_date_range(date) : date);
    }
    case kTimestamp:
    case kTimestamptz: {
      const auto timestamp = parse_binary_integer<int64_t>(bytes);
      return Value::from_integer(is_finite_timestamp(timestamp) ? check_timestamp_range(timestamp)
                                                                : timestamp);
    }
    case kTime:
      return Value::from_integer(parse_binary_time(bytes));
    case kTimetz:
      return Value::from_integer(parse_binary_timetz(bytes));
    case kInet:
    case kCidr:
      return parse_address_binary(bytes, type_id);
    case kBit:
    case kVarbit:
      return Value::from_string(parse_bit_binary(bytes));
    case kTid:
      throw_binary_row_address();
    case kInterval:
      check_binary_size(bytes, sizeof(Interval));
      return Value::from_interval({parse_binary_integer<int64_t>(bytes.substr(0, 8)),
                                   parse_binary_integer<int32_t>(bytes.substr(8, 4)),
                                   parse_binary_integer<int32_t>(bytes.substr(12))});
    default:
      if (is_array_type(type_id)) return parse_array_binary(bytes, type_id);
      if (is_range_type(type_id)) return parse_range_binary(bytes, type_id);
      if (is_composite_type(type_id)) return parse_record_binary(bytes, type_id);
      if (is_oid_alias_type(type_id)) return make_oid_alias(parse_binary_integer<uint32_t>(bytes));
      return parse_text_value(bytes, type_id, {});
  }
}

Value apply_length_typmod(Value value, DataType type, bool is_explicit_cast) {
  const size_t length = type.typmod - kTypmodOffset;
  const std::string_view text = value.get_string();
  const std::string_view prefix = text.substr(0, get_character_offset(text, length));
  if (!is_explicit_cast && remove_trailing_spaces(text).size() > prefix.size()) {
    throw SqlError(SqlState::kStringDataRightTruncation, "value too long for type {}",
                   format_type_name(type));
  }
  if (type.id == kVarchar) {
    return prefix.size() == text.size() ? std::move(value) : Value::from_string(prefix);
  }
  return Value::from_padded_string(
      std::string(prefix).append(length - count_characters(prefix), ' '));
}

}  // namespace

Value parse_text_value(std::string_view text, DataType type, const FormatContext& context) {
  validate_utf8(text);
  return apply_typmod(parse_valid_text(text, type, context), type);
}

Value parse_binary_value(std::string_view bytes, DataType type) {
  return apply_typmod(parse_binary_without_typmod(bytes, type.id), type);
}

void append_text_value(const Value& value, TypeId type_id, const FormatContext& context,
                       std::string& output) {
  switch (type_id) {
    case kBool:
      output += value.get_bool() ? 't' : 'f';
      return;
    case kInt2:
    case kInt4:
    case kInt8:
    case kOid:
    case kXid:
    case kXid8: {
      const fmt::format_int digits(value.get_integer());
      output.append(digits.data(), digits.size());
      return;
    }
    case kFloat4:
    case kFloat8:
      return append_float_text(value.get_float(), type_id, context.extra_float_digits, output);
    case kNumeric:
      if (context.is_restore) return append_short_numeric_text(value, output);
      return append_numeric_text(value, output);
    case kBytea:
      return append_hex(value.get_string(), output += "\\x");
    case kPgLsn:
      output += format_lsn(get_lsn(value));
      return;
    case kUuid:
      return append_uuid_text(value.get_string(), output);
    case kDate:
    case kTimestamp:
    case kTime:
    case kTimetz:
    case kTimestamptz:
      return append_datetime_text(value.get_integer(), type_id, context, output);
    case kInet:
    case kCidr:
      return append_address_text(value, type_id, output);
    case kTid:
      append_hex(value.get_string(), output += '(');
      output += ')';
      return;
    case kInterval:
      if (context.styles.has_iso_intervals)
        return append_iso_interval(value.get_interval(), output);
      return append_interval_text(value.get_interval(), output);
    case kText:
    case kVarchar:
    case kBpchar:
    case kCitext:
    case kName:
      output += value.get_string();
      return;
    case kJsonb:
      if (context.is_restore) return append_short_jsonb_text(JsonbView(value), output);
      return append_jsonb_text(JsonbView(value), output);
    case kTsVector:
      return append_text_vector(value, output);
    case kTsQuery:
      output += format_text_query(decode_text_query(value));
      return;
    case kRegconfig:
    case kRegdictionary:
      output += format_search_object_name(value.get_integer(), type_id);
      return;
    case kChar:
      return append_character(value.get_string(), output);
    default:
      return append_text_by_category(value, type_id, context, output);
  }
}

void append_binary_value(const Value& value, TypeId type_id, std::string& output) {
  switch (value.get_kind()) {
    case ValueKind::kBool:
    case ValueKind::kInteger:
      if (type_id == kTimetz) {
        append_big_endian(unpack_timetz(value.get_integer()).local_time, 8, output);
        return append_big_endian(-unpack_timetz(value.get_integer()).offset, 4, output);
      }
      if (is_defined_type(type_id)) return append_text_value(value, type_id, {}, output);
      return append_big_endian(value.get_integer(), get_type_info(type_id).length, output);
    case ValueKind::kFloat:
      if (type_id == kFloat8) {
        return append_big_endian(std::bit_cast<uint64_t>(value.get_float()), 8, output);
      }
      return append_big_endian(std::bit_cast<uint32_t>(static_cast<float>(value.get_float())), 4,
                               output);
    case ValueKind::kNumeric:
      return append_numeric_binary(value, output);
    case ValueKind::kInterval:
      append_big_endian(value.get_interval().microseconds, 8, output);
      append_big_endian(value.get_interval().days, 4, output);
      return append_big_endian(value.get_interval().months, 4, output);
    case ValueKind::kArray:
      if (is_range_type(type_id)) return append_range_binary(value, type_id, output);
      return is_array_type(type_id) ? append_array_binary(value, type_id, output)
                                    : append_record_binary(value, type_id, output);
    case ValueKind::kJsonb:
      return append_jsonb_text(JsonbView(value), output += kJsonbFormatVersion);
    case ValueKind::kNull:
    case ValueKind::kString:
    case ValueKind::kPaddedString:
    case ValueKind::kCaselessString:
      if (is_oid_alias_type(type_id)) return append_big_endian(get_alias_oid(value), 4, output);
      if (type_id == kInet || type_id == kCidr)
        return append_address_binary(value, type_id, output);
      if (type_id == kTsVector) return append_text_vector_binary(value, output);
      if (type_id == kBit || type_id == kVarbit)
        return append_bit_binary(value.get_string(), output);
      if (type_id == kTid) throw_binary_row_address();
      if (type_id == kJsonPath) output += kJsonbFormatVersion;
      if (type_id == kChar && value.get_string().empty()) output += '\0';
      output += value.get_string();
  }
}

std::string format_value(const Value& value, TypeId type_id, const FormatContext& context) {
  if (value.is_null()) return "null";
  std::string text;
  append_text_value(value, type_id, context, text);
  return text;
}

Value apply_typmod(Value value, DataType type, bool is_explicit_cast) {
  if (type.typmod < 0 || value.is_null()) return value;
  switch (type.id) {
    case kVarchar:
    case kBpchar:
      return apply_length_typmod(std::move(value), type, is_explicit_cast);
    case kBit:
    case kVarbit:
      return apply_bit_typmod(std::move(value), type, is_explicit_cast);
    case kNumeric:
      return apply_numeric_typmod(value, type.typmod);
    case kTimestamp:
    case kTimestamptz:
      if (!is_finite_timestamp(value.get_integer())) return value;
      return Value::from_integer(
          check_timestamp_range(round_microseconds(value.get_integer(), type.typmod)));
    case kTime:
      return Value::from_integer(
          static_cast<int64_t>(round_microseconds(value.get_integer(), type.typmod)));
    case kTimetz: {
      const auto [local_time, offset] = unpack_timetz(value.get_integer());
      return Value::from_integer(
          pack_timetz({static_cast<int64_t>(round_microseconds(local_time, type.typmod)), offset}));
    }
    case kInterval:
      return Value::from_interval(apply_interval_typmod(value.get_interval(), type.typmod));
    default:
      if (!is_array_type(type.id)) return value;
      return transform_array(value, [&](const Value& element) {
        return apply_typmod(element, {get_element_type(type.id), type.typmod}, is_explicit_cast);
      });
  }
}

}  // namespace tessera
