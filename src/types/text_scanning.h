#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

#include "common/sql_error.h"

// Primitives of the text parsers. A consume function removes what it matches from `input`.
namespace tessera {

template <typename Predicate>
std::string_view consume_while(std::string_view& input, Predicate predicate) {
  const std::string_view match(input.begin(), std::ranges::find_if_not(input, predicate));
  input.remove_prefix(match.size());
  return match;
}

inline std::string_view consume_digits(std::string_view& input) {
  return consume_while(input, absl::ascii_isdigit);
}

inline std::string_view consume_letters(std::string_view& input) {
  return consume_while(input, absl::ascii_isalpha);
}

inline bool consume_character(std::string_view& input, char character) {
  if (!input.starts_with(character)) return false;
  input.remove_prefix(1);
  return true;
}

// Consumes an optional sign, and returns whether it is a minus.
inline bool consume_sign(std::string_view& input) {
  return !consume_character(input, '+') && consume_character(input, '-');
}

// Consumes an optional decimal point and the digits after it, and returns their value.
inline double consume_fraction(std::string_view& input) {
  const char* start = input.data();
  if (!consume_character(input, '.')) return 0;
  consume_digits(input);
  double fraction = 0;
  std::from_chars(start, input.data(), fraction);
  return fraction;
}

inline bool starts_with_digit(std::string_view text) {
  return !text.empty() && absl::ascii_isdigit(text[0]);
}

inline std::string_view trim_whitespace(std::string_view text) {
  consume_while(text, absl::ascii_isspace);
  while (!text.empty() && absl::ascii_isspace(text.back())) text.remove_suffix(1);
  return text;
}

inline bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, {}, absl::ascii_tolower, absl::ascii_tolower);
}

inline std::string convert_to_ascii_lowercase(std::string_view text) {
  return absl::AsciiStrToLower({text.data(), text.size()});
}

// Returns the value of a string of decimal digits, or nullopt if it is empty or exceeds int64.
inline std::optional<int64_t> parse_digits(std::string_view digits) {
  int64_t number = 0;
  const auto result = std::from_chars(digits.data(), digits.data() + digits.size(), number);
  return result.ec == std::errc() ? std::optional(number) : std::nullopt;
}

[[noreturn]] inline void throw_invalid_syntax(
    std::string_view type_name, std::string_view text,
    SqlState sqlstate = SqlState::kInvalidTextRepresentation) {
  throw SqlError(sqlstate, "invalid input syntax for type {}: \"{}\"", type_name, text);
}

}  // namespace tessera
