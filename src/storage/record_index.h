#pragma once

#include <absl/hash/hash.h>

#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace tessera {

// A hash table of fixed capacity from the keys of one CachePage to the offsets of their records. A
// bucket has 4 bytes: the offset plus 1, and in the remaining bits a part of the key's hash. So a
// lookup usually reads one cache line, where a general hash table would read two.
class RecordIndex {
 public:
  RecordIndex() = default;
  // For at most `key_count` keys, with offsets below `end_offset`.
  RecordIndex(size_t key_count, size_t end_offset)
      : buckets_(key_count + key_count / 2 + 1), offset_mask_(std::bit_ceil(end_offset + 1) - 1) {}

  // `has_key(offset)` returns whether the record at `offset` has `key`.
  [[nodiscard]] std::optional<size_t> find_offset(std::string_view key, auto has_key) const {
    if (buckets_.empty()) return std::nullopt;
    const uint64_t hash = absl::Hash<std::string_view>()(key);
    const uint32_t bucket = buckets_[find_bucket(hash, has_key)];
    return bucket == 0 ? std::nullopt : std::optional<size_t>((bucket & offset_mask_) - 1);
  }

  void prefetch_bucket(std::string_view key) const {
    __builtin_prefetch(buckets_.data() + get_first_bucket(absl::Hash<std::string_view>()(key)));
  }

  // `old_offset` is the result of find_offset.
  void set_offset(std::string_view key, size_t offset, std::optional<size_t> old_offset = {}) {
    const uint64_t hash = absl::Hash<std::string_view>()(key);
    buckets_[find_bucket(hash, [&](size_t other) { return other == old_offset; })] =
        (hash & ~offset_mask_) | (offset + 1);
  }

  [[nodiscard]] size_t get_memory_size() const { return buckets_.size() * sizeof(uint32_t); }

 private:
  [[nodiscard]] size_t get_first_bucket(uint64_t hash) const {
    return (hash >> 32) * buckets_.size() >> 32;
  }
  // Returns the index of the matching bucket, or else of an empty one.
  [[nodiscard]] size_t find_bucket(uint64_t hash, auto is_match) const {
    for (size_t index = get_first_bucket(hash);; ++index) {
      if (index == buckets_.size()) index = 0;
      const uint32_t bucket = buckets_[index];
      if (bucket == 0 ||
          (((bucket ^ hash) & ~offset_mask_) == 0 && is_match((bucket & offset_mask_) - 1))) {
        return index;
      }
    }
  }

  std::vector<uint32_t> buckets_;
  uint32_t offset_mask_ = 0;
};

}  // namespace tessera
