#pragma once

#include <string>
#include <string_view>

namespace tessera {

// Encoded row keys from `start` (inclusive) to `end` (exclusive), in byte order. An empty `end`
// is unbounded. The keys of one relation are prefix-free: no key is a prefix of another.
struct KeyRange {
  std::string start;
  std::string end;
  // The range is exactly the key `start`, and `end` is unused.
  bool is_single_key = false;

  [[nodiscard]] bool contains_key(std::string_view key) const {
    return is_single_key ? key == start : key >= start && (end.empty() || key < end);
  }
};

}  // namespace tessera
