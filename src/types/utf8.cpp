#include "types/utf8.h"

#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <bit>
#include <span>

#include "common/sql_error.h"

namespace tessera {

void validate_utf8(std::string_view text) {
  const size_t valid_size = std::min<size_t>(
      google::protobuf::internal::UTF8SpnStructurallyValid({text.data(), text.size()}),
      text.find('\0'));
  if (valid_size == text.size()) return;
  const int declared_size = std::countl_one(static_cast<uint8_t>(text[valid_size]));
  const std::string_view bytes =
      text.substr(valid_size, declared_size >= 2 && declared_size <= 4 ? declared_size : 1);
  throw SqlError(
      SqlState::kCharacterNotInRepertoire, "invalid byte sequence for encoding \"UTF8\": {:#04x}",
      fmt::join(std::span(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()), " "));
}

size_t count_characters(std::string_view text) {
  return text.size() - std::ranges::count_if(text, is_continuation_byte);
}

size_t get_character_offset(std::string_view text, size_t character_count) {
  if (character_count >= text.size()) return text.size();
  size_t offset = 0;
  for (; offset < text.size(); ++offset) {
    if (!is_continuation_byte(text[offset]) && character_count-- == 0) break;
  }
  return offset;
}

}  // namespace tessera
