#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tessera {

// Only this many bytes at the start of a statement are normalized.
inline constexpr size_t kMaxNormalizedInputSize = size_t{8} << 10;
inline constexpr size_t kMaxNormalizedTextSize = 2048;

struct NormalizedStatement {
  // Never 0. It ignores constants, parameter numbers, comments, whitespace and letter case.
  uint64_t query_id = 0;
  // Has a parameter for each number and string, and no comments, so it contains no password. It
  // ends with "..." if it is truncated.
  std::string text;
};

// `text` is one statement in valid UTF-8. Thread-safe.
NormalizedStatement normalize_statement(std::string_view text);

}  // namespace tessera
