#include "types/bytea.h"

#include <absl/strings/escaping.h>

#include "types/text_scanning.h"
#include "types/utf8.h"

namespace tessera {

void append_hex(std::string_view bytes, std::string& output) {
  output += absl::BytesToHexString({bytes.data(), bytes.size()});
}

std::string decode_hex(std::string_view text) {
  std::string bytes;
  for (text = trim_whitespace(text); !text.empty(); text = trim_whitespace(text)) {
    const std::string_view digits = consume_while(text, absl::ascii_isxdigit);
    const bool is_odd = digits.size() % 2 != 0;
    if (is_odd && text.empty()) {
      throw SqlError(SqlState::kInvalidParameterValue,
                     "invalid hexadecimal data: odd number of digits");
    }
    if (is_odd || digits.empty()) {
      throw SqlError(SqlState::kInvalidParameterValue, "invalid hexadecimal digit: \"{}\"",
                     text.substr(0, get_character_offset(text, 1)));
    }
    bytes += absl::HexStringToBytes({digits.data(), digits.size()});
  }
  return bytes;
}

std::string decode_escapes(std::string_view text) {
  std::string bytes;
  while (true) {
    bytes += consume_while(text, [](char character) { return character != '\\'; });
    if (!consume_character(text, '\\')) return bytes;
    if (consume_character(text, '\\')) {
      bytes += '\\';
      continue;
    }
    const std::string_view digits = text.substr(0, 3);
    uint8_t byte = 0;
    const auto [end, error] =
        std::from_chars(digits.data(), digits.data() + digits.size(), byte, 8);
    if (error != std::errc() || end - digits.data() != 3) {
      throw SqlError(SqlState::kInvalidTextRepresentation, "invalid input syntax for type bytea");
    }
    bytes += static_cast<char>(byte);
    text.remove_prefix(3);
  }
}

std::string parse_uuid_text(std::string_view text) {
  constexpr size_t kDigitCount = 32;
  std::string_view input = text;
  if (input.starts_with('{') && input.ends_with('}')) input = input.substr(1, input.size() - 2);
  // A hyphen may follow any group of four digits but the last.
  std::string digits;
  do {
    const std::string_view group = consume_while(input, absl::ascii_isxdigit);
    if (group.empty() || group.size() % 4 != 0) throw_invalid_syntax("uuid", text);
    digits += group;
  } while (consume_character(input, '-'));
  if (digits.size() != kDigitCount || !input.empty()) throw_invalid_syntax("uuid", text);
  return absl::HexStringToBytes(digits);
}

void append_uuid_text(std::string_view bytes, std::string& output) {
  const size_t start_index = output.size();
  append_hex(bytes, output);
  for (const size_t offset : {8, 13, 18, 23}) output.insert(start_index + offset, 1, '-');
}

}  // namespace tessera
