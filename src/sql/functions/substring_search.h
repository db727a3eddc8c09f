#pragma once

#include <cstring>
#include <string_view>

namespace tessera {

// Unlike string_view::find, memmem takes linear time for every input.
inline size_t find_substring(std::string_view text, std::string_view pattern) {
  const void* match = memmem(text.data(), text.size(), pattern.data(), pattern.size());
  return match == nullptr ? std::string_view::npos : static_cast<const char*>(match) - text.data();
}

// Calls `visit` with each part of `text` between occurrences of `delimiter`, and with whether it
// is the last part.
template <typename Visitor>
void visit_parts(std::string_view text, std::string_view delimiter, Visitor visit) {
  for (size_t offset; !delimiter.empty() &&
                      (offset = find_substring(text, delimiter)) != std::string_view::npos;) {
    visit(text.substr(0, offset), false);
    text.remove_prefix(offset + delimiter.size());
  }
  visit(text, true);
}

}  // namespace tessera
