#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <string>

#include "types/numeric.h"

namespace tessera {

// Like append_numeric_text, but an exponent replaces a long run of leading zeros. The text then
// stays proportional to the stored size, and still parses to the same value and scale.
inline void append_short_numeric_text(const Value& number, std::string& output) {
  const size_t start = output.size();
  append_numeric_text(number, output);
  const size_t magnitude_start = start + (output[start] == '-' ? 1 : 0);
  const std::string_view magnitude = std::string_view(output).substr(magnitude_start);
  if (!magnitude.starts_with("0.00000000")) return;
  const std::string_view fraction = magnitude.substr(2);
  const size_t zero_count = std::min(fraction.find_first_not_of('0'), fraction.size() - 1);
  output.replace(magnitude_start, std::string::npos,
                 fmt::format("{}e-{}", fraction.substr(zero_count), fraction.size()));
}

}  // namespace tessera
