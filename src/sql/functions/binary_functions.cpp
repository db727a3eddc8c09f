#include <absl/strings/escaping.h>

#include <bit>

#include "common/sql_error.h"
#include "sql/functions/registry_builder.h"
#include "types/bytea.h"
#include "types/letter_case.h"
#include "types/text_scanning.h"
#include "types/utf8.h"

// Encodings, and the bytes and bits of bytea.
namespace tessera {
namespace {

using enum TypeId;
using std::string_view;

constexpr size_t kBytesPerBase64Line = 57;

template <TypeId kType>
std::string encode_binary(const Value& value) {
  std::string bytes;
  append_binary_value(value, kType, bytes);
  return bytes;
}

std::string encode_hex(string_view bytes) {
  check_value_size(2 * bytes.size());
  std::string text;
  append_hex(bytes, text);
  return text;
}

[[noreturn]] void throw_unknown_format(string_view format) {
  throw SqlError(SqlState::kInvalidParameterValue, "unrecognized encoding: \"{}\"", format);
}

std::string encode_bytes(string_view bytes, string_view format) {
  if (equals_ignoring_case(format, "hex")) return encode_hex(bytes);
  std::string text;
  if (equals_ignoring_case(format, "base64")) {
    for (size_t start = 0; start < bytes.size(); start += kBytesPerBase64Line) {
      const string_view line = bytes.substr(start, kBytesPerBase64Line);
      text.append(absl::Base64Escape({line.data(), line.size()}))
          .append(line.size() == kBytesPerBase64Line, '\n');
      check_value_size(text.size());
    }
    return text;
  }
  if (!equals_ignoring_case(format, "escape")) throw_unknown_format(format);
  for (const char byte : bytes) {
    if (byte == 0 || !absl::ascii_isascii(byte)) {
      text += fmt::format("\\{:03o}", static_cast<uint8_t>(byte));
    } else {
      text.append(byte == '\\' ? 2 : 1, byte);
    }
    check_value_size(text.size());
  }
  return text;
}

std::string decode_bytes(string_view text, string_view format) {
  if (equals_ignoring_case(format, "hex")) return decode_hex(text);
  if (equals_ignoring_case(format, "escape")) return decode_escapes(text);
  if (!equals_ignoring_case(format, "base64")) throw_unknown_format(format);
  std::string symbols(text);
  std::erase_if(symbols, absl::ascii_isspace);
  std::string bytes;
  // Abseil also accepts dots as padding, and no padding.
  if (symbols.size() % 4 != 0 || symbols.ends_with('.') || !absl::Base64Unescape(symbols, &bytes)) {
    throw SqlError(SqlState::kInvalidParameterValue, "invalid base64 sequence");
  }
  return bytes;
}

// Returns true for LATIN1 and false for UTF8.
bool is_latin1(string_view encoding) {
  std::string name = convert_to_ascii_lowercase(encoding);
  std::erase_if(name, std::not_fn(absl::ascii_isalnum));
  if (name == "utf8" || name == "unicode" || name == "sqlascii") return false;
  if (name == "latin1" || name == "iso88591") return true;
  throw SqlError(SqlState::kFeatureNotSupported, "encoding \"{}\" is not supported", encoding);
}

std::string convert_from_encoding(string_view bytes, string_view encoding) {
  std::string text;
  if (is_latin1(encoding)) {
    for (const char byte : bytes) append_code_point(static_cast<uint8_t>(byte), text);
    check_value_size(text.size());
  } else {
    text = bytes;
  }
  validate_utf8(text);
  return text;
}

std::string convert_to_encoding(string_view text, string_view encoding) {
  if (!is_latin1(encoding)) return std::string(text);
  std::string bytes;
  while (!text.empty()) {
    const int32_t code_point = consume_code_point(text);
    if (code_point > UINT8_MAX) {
      throw SqlError(SqlState::kUntranslatableCharacter,
                     R"(character U+{:04X} has no equivalent in encoding "LATIN1")", code_point);
    }
    bytes += static_cast<char>(code_point);
  }
  return bytes;
}

size_t check_index(int64_t index, size_t size) {
  if (static_cast<uint64_t>(index) < size) return index;
  throw SqlError(SqlState::kArraySubscriptError, "index {} out of valid range, 0..{}", index,
                 static_cast<int64_t>(size) - 1);
}

std::string set_byte(string_view bytes, int64_t index, int64_t byte) {
  std::string result(bytes);
  result[check_index(index, bytes.size())] = static_cast<char>(byte);
  return result;
}

std::string set_bit(string_view bytes, int64_t index, int64_t bit) {
  const auto byte = static_cast<uint8_t>(bytes[check_index(index, 8 * bytes.size()) / 8]);
  if (bit != 0 && bit != 1)
    throw SqlError(SqlState::kInvalidParameterValue, "new bit must be 0 or 1");
  return set_byte(bytes, index / 8, (byte & ~(1 << index % 8)) | bit << index % 8);
}

}  // namespace

void register_binary_functions(RegistryBuilder& builder) {
  builder.add_function("int2send", {kInt2}, kBytea, kFunction<encode_binary<kInt2>>);
  builder.add_function("int4send", {kInt4}, kBytea, kFunction<encode_binary<kInt4>>);
  builder.add_function("int8send", {kInt8}, kBytea, kFunction<encode_binary<kInt8>>);
  builder.add_function("uuid_send", {kUuid}, kBytea, kFunction<encode_binary<kUuid>>);
  builder.add_function("encode", {kBytea, kText}, kText, kFunction<encode_bytes>);
  builder.add_function("decode", {kText, kText}, kBytea, kFunction<decode_bytes>);
  builder.add_function("convert_from", {kBytea, kName}, kText, kFunction<convert_from_encoding>);
  builder.add_function("convert_to", {kText, kName}, kBytea, kFunction<convert_to_encoding>);
  builder.add_function("get_byte", {kBytea, kInt4}, kInt4, [](string_view bytes, int64_t index) {
    return static_cast<uint8_t>(bytes[check_index(index, bytes.size())]);
  });
  builder.add_function("get_bit", {kBytea, kInt8}, kInt4, [](string_view bytes, int64_t index) {
    return bytes[check_index(index, 8 * bytes.size()) / 8] >> (index & 7) & 1;
  });
  builder.add_function("set_byte", {kBytea, kInt4, kInt4}, kBytea, kFunction<set_byte>);
  builder.add_function("set_bit", {kBytea, kInt8, kInt4}, kBytea, kFunction<set_bit>);
  builder.add_function("bit_count", {kBytea}, kInt8, [](string_view bytes) {
    int64_t bit_count = 0;
    for (const char byte : bytes) bit_count += std::popcount(static_cast<uint8_t>(byte));
    return bit_count;
  });
}

}  // namespace tessera
