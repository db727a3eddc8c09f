#include "types/letter_case.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <utility>

namespace tessera {
namespace {

template <typename Mapping>
std::string map_code_points(std::string_view text, Mapping mapping) {
  std::string result;
  result.reserve(text.size());
  while (!text.empty()) append_code_point(mapping(consume_code_point(text)), result);
  return result;
}

int32_t convert_code_point_to_uppercase(int32_t code_point) {
  // utf8proc maps U+00DF to U+1E9E, but Unicode gives it no simple uppercase mapping.
  return code_point == 0xDF ? code_point : utf8proc_toupper(code_point);
}

bool is_alphanumeric(int32_t code_point) {
  const utf8proc_category_t category = utf8proc_category(code_point);
  return (category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_LO) ||
         category == UTF8PROC_CATEGORY_ND;
}

}  // namespace

int32_t consume_code_point(std::string_view& text) {
  int32_t code_point = 0;
  const auto size = utf8proc_iterate(reinterpret_cast<const uint8_t*>(text.data()),
                                     std::ssize(text), &code_point);
  text.remove_prefix(std::max<utf8proc_ssize_t>(size, 1));
  return code_point;
}

int32_t consume_lowercase_code_point(std::string_view& text) {
  const auto byte = static_cast<uint8_t>(text[0]);
  if (byte >= 0x80) return utf8proc_tolower(consume_code_point(text));
  text.remove_prefix(1);
  return absl::ascii_tolower(byte);
}

void append_code_point(int32_t code_point, std::string& output) {
  uint8_t bytes[4];
  output.append(reinterpret_cast<const char*>(bytes), utf8proc_encode_char(code_point, bytes));
}

std::string convert_to_lowercase(std::string_view text) {
  if (!std::ranges::all_of(text, absl::ascii_isascii))
    return map_code_points(text, utf8proc_tolower);
  std::string result(text);
  absl::AsciiStrToLower(&result);
  return result;
}

std::string convert_to_uppercase(std::string_view text) {
  return map_code_points(text, convert_code_point_to_uppercase);
}

std::string convert_to_title_case(std::string_view text) {
  return map_code_points(text, [is_in_word = false](int32_t code_point) mutable {
    return std::exchange(is_in_word, is_alphanumeric(code_point))
               ? utf8proc_tolower(code_point)
               : convert_code_point_to_uppercase(code_point);
  });
}

}  // namespace tessera
