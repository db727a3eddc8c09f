#pragma once

#include <string>
#include <string_view>

// Rewrites of RE2 patterns that exceed RE2's limits.
namespace tessera {

// Writes out the {m,n} of single characters, because RE2 limits the product of nested counts.
std::string expand_character_repetitions(const std::string& pattern);
// Reduces the Unicode classes in bracket expressions to ASCII and the characters of `text`.
std::string restrict_unicode_classes(const std::string& pattern, std::string_view text);

}  // namespace tessera
