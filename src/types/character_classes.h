#pragma once

#include <cstdint>

// The character classes of the C.UTF-8 locale, which delimit the words of text search and trigrams.
namespace tessera {

// Includes the digits beyond ASCII.
bool is_letter(int32_t code_point);
constexpr bool is_decimal_digit(int32_t code_point) {
  return code_point >= '0' && code_point <= '9';
}
inline bool is_letter_or_digit(int32_t code_point) {
  return is_decimal_digit(code_point) || is_letter(code_point);
}
bool is_white_space(int32_t code_point);
bool is_combining_mark(int32_t code_point);

}  // namespace tessera
