#pragma once

#include <cstddef>
#include <string_view>

namespace tessera {

// Throws 22021 unless `text` is valid UTF-8 without a zero byte.
void validate_utf8(std::string_view text);

// The remaining functions require valid UTF-8.

constexpr bool is_continuation_byte(char byte) { return (byte & 0xC0) == 0x80; }

size_t count_characters(std::string_view text);

// Returns the byte offset after the first `character_count` characters, at most `text.size()`.
size_t get_character_offset(std::string_view text, size_t character_count);

inline std::string_view consume_first_character(std::string_view& text) {
  const std::string_view character = text.substr(0, get_character_offset(text, 1));
  text.remove_prefix(character.size());
  return character;
}

constexpr std::string_view remove_trailing_spaces(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

}  // namespace tessera
