#pragma once

#include <cstddef>
#include <span>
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
  // Indexes in the list, possibly repeated. The shards with the first keys usually come first.
  std::vector<size_t> indexes;
  // The other shards have no rows in the ranges.
  bool is_complete = false;
};

}  // namespace tessera
