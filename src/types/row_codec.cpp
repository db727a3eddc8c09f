#include "types/row_codec.h"

#include <algorithm>

#include "common/sql_error.h"
#include "types/numeric.h"

namespace tessera {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint8_t kRowFormatVersion = 1;

// A value is a tag and a payload, whose size follows from the tag or from a varint after it.
enum Tag : uint8_t {
  kNullTag = 0,
  kFalseTag = 1,
  kTrueTag = 2,
  kFloatTag = 3,
  kIntervalTag = 4,
  // These six have a varint size.
  kStringTag = 5,
  kPaddedStringTag = 6,
  // The payload is the form, a 2-byte scale, and an integer's bytes or the magnitude.
  kNumericTag = 7,
  kArrayTag = 8,
  kJsonbTag = 9,
  kCaselessStringTag = 10,
  // Plus the size, 1 to 8, of a little-endian two's complement integer.
  kIntegerTag = 0x10,
  // Plus the integer, 0 to 63.
  kSmallIntegerTag = 0x40,
  // Plus the size, 0 to 127.
  kShortStringTag = 0x80,
};

constexpr size_t kNumericHeaderSize = 3;

[[noreturn]] void throw_corruption(std::string_view cause) {
  throw SqlError(SqlState::kDataCorrupted, "invalid encoded row: {}", cause);
}

void append_varint(uint64_t number, std::string& output) {
  for (; number >= 0x80; number >>= 7) output += static_cast<char>(number | 0x80);
  output += static_cast<char>(number);
}

void append_sized_bytes(Tag tag, std::string_view bytes, std::string& output) {
  output += static_cast<char>(tag);
  append_varint(bytes.size(), output);
  output += bytes;
}

void append_fixed_bytes(int tag, const void* bytes, size_t byte_count, std::string& output) {
  output += static_cast<char>(tag);
  output.append(static_cast<const char*>(bytes), byte_count);
}

size_t get_integer_size(int64_t number) {
  return std::bit_width(static_cast<uint64_t>(number < 0 ? ~number : number)) / 8 + 1;
}

void encode_numeric(const Value& value, std::string& output) {
  const int64_t coefficient = value.get_integer();
  const std::string_view bytes = value.get_numeric_form() == NumericForm::kCompact
                                     ? std::string_view(reinterpret_cast<const char*>(&coefficient),
                                                        get_integer_size(coefficient))
                                     : value.get_string();
  const auto scale = static_cast<uint16_t>(value.get_numeric_scale());
  output += static_cast<char>(kNumericTag);
  append_varint(kNumericHeaderSize + bytes.size(), output);
  append_fixed_bytes(static_cast<int>(value.get_numeric_form()), &scale, sizeof(scale), output);
  output += bytes;
}

inline std::string_view read_bytes(std::string_view& input, size_t byte_count) {
  if (byte_count > input.size()) throw_corruption("unexpected end of input");
  const std::string_view bytes(input.data(), byte_count);
  input.remove_prefix(byte_count);
  return bytes;
}

inline uint8_t read_byte(std::string_view& input) { return read_bytes(input, 1)[0]; }

inline uint32_t read_varint(std::string_view& input) {
  uint32_t number = 0;
  for (int shift = 0; shift < 32; shift += 7) {
    const uint32_t byte = read_byte(input);
    number |= (byte & 0x7F) << shift;
    if (byte < 0x80) return number;
  }
  throw_corruption("varint exceeds 32 bits");
}

inline std::string_view read_payload(uint8_t tag, std::string_view& input) {
  if (tag >= kShortStringTag) return read_bytes(input, tag - kShortStringTag);
  if (tag >= kSmallIntegerTag || tag <= kTrueTag) return {};
  if (tag > kIntegerTag && tag <= kIntegerTag + 8) return read_bytes(input, tag - kIntegerTag);
  if (tag == kFloatTag) return read_bytes(input, sizeof(double));
  if (tag == kIntervalTag) return read_bytes(input, sizeof(Interval));
  if (tag <= kCaselessStringTag) return read_bytes(input, read_varint(input));
  throw_corruption("unknown value tag");
}

// `bytes` has 1 to 8 bytes.
inline int64_t decode_integer(std::string_view bytes) {
  int64_t number = static_cast<int8_t>(bytes.back());
  for (size_t index = bytes.size() - 1; index-- > 0;) {
    number = number << 8 | static_cast<uint8_t>(bytes[index]);
  }
  return number;
}

template <typename Object>
Object decode_object(std::string_view bytes) {
  Object object;
  std::memcpy(&object, bytes.data(), sizeof(object));
  return object;
}

Value decode_numeric(std::string_view payload) {
  const auto form = static_cast<NumericForm>(read_byte(payload));
  const int scale = decode_object<uint16_t>(read_bytes(payload, 2));
  // The state of a variance has squares.
  if (scale > 2 * kMaxNumericScale) throw_corruption("numeric scale is out of range");
  switch (form) {
    case NumericForm::kCompact:
      if (payload.empty() || payload.size() > 8) break;
      return Value::from_numeric(decode_integer(payload), scale);
    case NumericForm::kLargePositive:
    case NumericForm::kLargeNegative:
      if (payload.size() < 8 || payload[0] == 0) break;
      return Value::from_numeric_form(form, scale, payload);
    case NumericForm::kNan:
    case NumericForm::kPositiveInfinity:
    case NumericForm::kNegativeInfinity:
      return Value::from_numeric_form(form);
  }
  throw_corruption("malformed numeric");
}

inline Value read_value(std::string_view& input) {
  const uint8_t tag = read_byte(input);
  const std::string_view payload = read_payload(tag, input);
  if (tag >= kShortStringTag || tag == kStringTag) return Value::from_string(payload);
  if (tag >= kSmallIntegerTag) return Value::from_integer(tag - kSmallIntegerTag);
  if (tag > kIntegerTag) return Value::from_integer(decode_integer(payload));
  switch (tag) {
    case kNullTag:
      return {};
    case kFloatTag:
      return Value::from_float(decode_object<double>(payload));
    case kIntervalTag:
      return Value::from_interval(decode_object<Interval>(payload));
    case kPaddedStringTag:
      return Value::from_padded_string(payload);
    case kCaselessStringTag:
      return Value::from_parts(ValueKind::kCaselessString, payload);
    case kArrayTag:
      return Value::from_parts(ValueKind::kArray, payload);
    case kJsonbTag:
      return Value::from_parts(ValueKind::kJsonb, payload);
    case kNumericTag:
      return decode_numeric(payload);
    default:
      return Value::from_bool(tag == kTrueTag);
  }
}

// Returns the column count.
inline uint32_t read_row_header(std::string_view& input) {
  if (read_byte(input) != kRowFormatVersion) throw_corruption("unsupported format version");
  const uint32_t column_count = read_varint(input);
  if (column_count > input.size()) throw_corruption("column count exceeds the input size");
  return column_count;
}

Value get_missing_value(std::span<const Value> missing_values, size_t index) {
  return index < missing_values.size() ? missing_values[index] : Value();
}

}  // namespace

void encode_value(const Value& value, std::string& output) {
  switch (value.get_kind()) {
    case ValueKind::kNull:
      output += static_cast<char>(kNullTag);
      return;
    case ValueKind::kBool:
      output += static_cast<char>(value.get_bool() ? kTrueTag : kFalseTag);
      return;
    case ValueKind::kInteger: {
      const int64_t number = value.get_integer();
      if (number >= 0 && number < kShortStringTag - kSmallIntegerTag) {
        output += static_cast<char>(kSmallIntegerTag + number);
        return;
      }
      const size_t size = get_integer_size(number);
      return append_fixed_bytes(kIntegerTag + static_cast<int>(size), &number, size, output);
    }
    case ValueKind::kFloat: {
      const double number = value.get_float();
      return append_fixed_bytes(kFloatTag, &number, sizeof(number), output);
    }
    case ValueKind::kInterval: {
      const Interval interval = value.get_interval();
      return append_fixed_bytes(kIntervalTag, &interval, sizeof(interval), output);
    }
    case ValueKind::kNumeric:
      return encode_numeric(value, output);
    case ValueKind::kString: {
      const std::string_view bytes = value.get_string();
      if (bytes.size() >= 0x80) return append_sized_bytes(kStringTag, bytes, output);
      return append_fixed_bytes(kShortStringTag + static_cast<int>(bytes.size()), bytes.data(),
                                bytes.size(), output);
    }
    case ValueKind::kArray:
      return append_sized_bytes(kArrayTag, value.get_string(), output);
    case ValueKind::kJsonb:
      return append_sized_bytes(kJsonbTag, value.get_string(), output);
    case ValueKind::kCaselessString:
      return append_sized_bytes(kCaselessStringTag, value.get_string(), output);
    case ValueKind::kPaddedString:
      return append_sized_bytes(kPaddedStringTag, value.get_string(), output);
  }
}

Value decode_value(std::string_view& input) { return read_value(input); }

void skip_values(std::string_view& input, size_t value_count) {
  for (; value_count > 0; --value_count) read_payload(read_byte(input), input);
}

void encode_row(std::span<const Value> row, std::string& output) {
  output += static_cast<char>(kRowFormatVersion);
  append_varint(row.size(), output);
  for (const Value& value : row) encode_value(value, output);
}

void decode_next_row(std::string_view& input, Row& row) {
  row.resize(read_row_header(input));
  for (Value& value : row) value = read_value(input);
}

Row decode_row(std::string_view encoded_row) {
  Row row;
  decode_next_row(encoded_row, row);
  if (!encoded_row.empty()) throw_corruption("unexpected bytes after the last column");
  return row;
}

void decode_columns(std::string_view encoded_row, std::span<const uint32_t> column_indexes,
                    std::span<Value> row, std::span<const Value> missing_values) {
  const uint32_t column_count = read_row_header(encoded_row);
  uint32_t next_index = 0;
  for (const uint32_t index : column_indexes) {
    if (index >= column_count) {
      row[index] = get_missing_value(missing_values, index);
      continue;
    }
    for (; next_index < index; ++next_index) read_payload(read_byte(encoded_row), encoded_row);
    row[index] = read_value(encoded_row);
    ++next_index;
  }
}

void decode_all_columns(std::string_view encoded_row, std::span<Value> row,
                        std::span<const Value> missing_values) {
  const uint32_t column_count = read_row_header(encoded_row);
  for (size_t index = 0; index < row.size(); ++index) {
    row[index] =
        index < column_count ? read_value(encoded_row) : get_missing_value(missing_values, index);
  }
}

}  // namespace tessera
