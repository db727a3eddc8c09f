#pragma once

#include <re2/re2.h>

#include <cstdint>
#include <string_view>

#include "sql/functions/function.h"

namespace tessera {

// The flags of compile_pattern.
inline constexpr uint32_t kIgnoresCase = 1;
// ^ and $ match at newlines.
inline constexpr uint32_t kAnchorsAtNewlines = 2;
inline constexpr uint32_t kIsLiteralPattern = 4;
// The caller needs the extent and the groups of a match, and not only whether there is one.
inline constexpr uint32_t kLocatesMatch = 8;
// . and [^...] match no newline.
inline constexpr uint32_t kExcludesNewlines = 16;
inline constexpr uint32_t kIsNewlineSensitive = kAnchorsAtNewlines | kExcludesNewlines;

// Translates a pattern of PostgreSQL's syntax for matching `text`. The result is valid until the
// next call. Throws 2201B, or 0A000 for a construct that RE2 does not have.
const FunctionContext::CompiledPattern& compile_pattern(const Value& pattern, uint32_t flags,
                                                        std::string_view text,
                                                        FunctionContext& context);

}  // namespace tessera
