#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"

namespace tessera {

// Asks which shards of a list have rows in some key ranges.
struct ShardSearch {
  RelationId relation_id = 0;
  // Sorted and disjoint.
  std::span<const KeyRange> ranges;
  bool is_backward = false;
  // The search gives up after this many keys.
  size_t max_key_count = 0;
};

struct ShardMatches {
  // Whether the search tells anything about the shards that are not in `indexes`.
  [[nodiscard]] bool excludes_other_shards() const { return is_complete || stop_key; }

  // Indexes in the list, possibly repeated.
  std::vector<size_t> indexes;
  // The other shards have no rows in the ranges.
  bool is_complete = false;
  // If set, the search gave up here. No row of the other shards precedes it in that direction.
  std::optional<std::string> stop_key;
};

}  // namespace tessera
