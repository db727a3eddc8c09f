#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

#include "common/sql_error.h"
#include "types/text_scanning.h"

namespace tessera {

// Returns the array index that an element of a path stands for, if any.
inline std::optional<int64_t> parse_path_index(std::string_view text) {
  consume_while(text, absl::ascii_isspace);
  if (text.starts_with('+') && starts_with_digit(text.substr(1))) text.remove_prefix(1);
  int32_t index = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), index);
  return error == std::errc() && end == text.end() ? std::optional(index) : std::nullopt;
}

[[noreturn]] inline void throw_invalid_json_argument(std::string_view message) {
  throw SqlError(SqlState::kInvalidParameterValue, "{}", message);
}

}  // namespace tessera
