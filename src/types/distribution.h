#pragma once

#include <cstdint>

#include "common/ids.h"
#include "types/comparison.h"
#include "types/value.h"

namespace tessera {

// The routing rule: shard i owns the i-th of `shard_count` equal ranges of hash_value. Stored
// data depends on it, so it never changes. `value` must already have the distribution column's
// type; see convert_value_exactly in sql/functions/casts.h.
inline ShardId get_shard_for_value(const Value& value, uint32_t shard_count) {
  return static_cast<ShardId>(((hash_value(value) >> 32) * shard_count) >> 32);
}

}  // namespace tessera
