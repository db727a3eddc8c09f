#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <string_view>

// Unicode's simple case mappings, as in the C.UTF-8 locale. The input is valid UTF-8.
namespace tessera {

std::string convert_to_lowercase(std::string_view text);
std::string convert_to_uppercase(std::string_view text);
// Uppercase for the first character of each run of letters and digits, otherwise lowercase.
std::string convert_to_title_case(std::string_view text);

// Applies one of these as the collation "C" does, for which no other character is a letter.
template <std::string (*kConvert)(std::string_view)>
std::string convert_ascii_letters(std::string_view text) {
  const auto is_ascii = [](char byte) { return static_cast<unsigned char>(byte) < 0x80; };
  std::string result(text);
  std::ranges::replace_if(result, std::not_fn(is_ascii), ' ');
  result = kConvert(result);
  for (size_t index = 0; index < text.size(); ++index) {
    if (!is_ascii(text[index])) result[index] = text[index];
  }
  return result;
}

// Removes the first character of `text`, which is not empty, and returns its code point.
int32_t consume_code_point(std::string_view& text);
int32_t consume_lowercase_code_point(std::string_view& text);
void append_code_point(int32_t code_point, std::string& output);

}  // namespace tessera
