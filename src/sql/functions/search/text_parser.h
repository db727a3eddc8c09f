#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string_view>

namespace tessera {

// The token types of PostgreSQL's default text search parser, with their numbers.
enum class TextTokenType : uint8_t {
  kAsciiWord = 1,
  kWord = 2,
  kNumericWord = 3,
  kEmail = 4,
  kUrl = 5,
  kHost = 6,
  kScientificNumber = 7,
  kVersion = 8,
  kNumericWordPart = 9,
  kWordPart = 10,
  kAsciiWordPart = 11,
  kBlank = 12,
  kTag = 13,
  kProtocol = 14,
  kNumericCompound = 15,
  kAsciiCompound = 16,
  kCompound = 17,
  kUrlPath = 18,
  kFile = 19,
  kDecimalNumber = 20,
  kSignedInteger = 21,
  kUnsignedInteger = 22,
  kEntity = 23,
};

using TextTokenVisitor = absl::FunctionRef<void(TextTokenType type, std::string_view token)>;

// Calls `visit` for each token of `text`. The parts of a URL or a hyphenated compound follow it.
void split_text(std::string_view text, TextTokenVisitor visit);

}  // namespace tessera
