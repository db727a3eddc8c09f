#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"

namespace tessera {

// `shard_ids` are ascending. The search has no branch that depends on them, which makes it several
// times faster than std::lower_bound.
inline std::optional<size_t> find_shard_index(std::span<const ShardId> shard_ids,
                                              ShardId shard_id) {
  size_t index = 0;
  for (size_t count = shard_ids.size(); count > 1; count -= count / 2)
    index += shard_ids[index + count / 2] <= shard_id ? count / 2 : 0;
  return !shard_ids.empty() && shard_ids[index] == shard_id ? std::optional(index) : std::nullopt;
}

// Asks which keys the shards of a list have in some key ranges.
struct ShardSearch {
  RelationId relation_id = 0;
  // Sorted and disjoint.
  std::span<const KeyRange> ranges;
  bool is_backward = false;
  // The search stops at the first new key after this many.
  size_t max_key_count = 0;
};

struct ShardKey {
  // In the list of shards.
  size_t shard_index = 0;
  std::string_view key;
};

struct ShardMatches {
  // Whether the search tells anything about the shards that are not in `unlisted_indexes`.
  [[nodiscard]] bool excludes_other_shards() const { return is_complete || stop_key; }

  // The shards whose keys the search does not know, as indexes in the list, possibly repeated.
  std::vector<size_t> unlisted_indexes{};
  // A superset of the other shards' keys, ordered by key and shard in the search's direction. The
  // views are valid until the next suspension.
  std::vector<ShardKey> keys{};
  // `keys` covers all ranges.
  bool is_complete = false;
  // If set, `keys` covers only the keys that precede it in that direction.
  std::optional<std::string> stop_key{};
};

// A read of one row that uses only memory.
struct RowLookup {
  ShardId shard_id = 0;
  std::string_view key;
  // Whether `value` is the result. Otherwise the read needs a cursor.
  bool is_answered = false;
  // Empty if there is no row. The view is valid until the next suspension.
  std::optional<std::string_view> value{};
};

}  // namespace tessera
