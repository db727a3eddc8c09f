#pragma once

#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace tessera {

// The first bytes of a key, zero-padded. An index stores it inline, so that most comparisons do not
// read the key itself. Keys with different heads sort like their heads.
template <size_t kWordCount>
struct KeyHead {
  explicit KeyHead(std::string_view key) {
    if (key.size() >= sizeof(words)) {
      std::memcpy(words.data(), key.data(), sizeof(words));
    } else {
      std::ranges::copy(key, reinterpret_cast<char*>(words.data()));
    }
    for (uint64_t& word : words) boost::endian::big_to_native_inplace(word);
  }

  [[nodiscard]] std::strong_ordering compare_to(const KeyHead& other) const {
    for (size_t index = 0; index < kWordCount; ++index) {
      if (words[index] != other.words[index]) return words[index] <=> other.words[index];
    }
    return std::strong_ordering::equal;
  }

  std::array<uint64_t, kWordCount> words{};
};

}  // namespace tessera
