#pragma once

#include <cstdint>
#include <utility>

#include "common/ids.h"

namespace tessera::backup {

// Relates the shards of two clusters, each of which owns a range of hashes (types/distribution.h).
struct ShardMapping {
  uint32_t source_count = 1;
  uint32_t target_count = 1;

  // Returns the first target shard that shares a hash with `source_id`, and the one after the last.
  [[nodiscard]] std::pair<ShardId, ShardId> find_targets(ShardId source_id) const {
    const auto get_first_hash = [this](uint64_t id) {
      return ((id << 32) + source_count - 1) / source_count;
    };
    return {(get_first_hash(source_id) * target_count) >> 32,
            (((get_first_hash(source_id + 1) - 1) * target_count) >> 32) + 1};
  }
  // The same for the source shards of the targets from `first_id` up to `end_id`.
  [[nodiscard]] std::pair<ShardId, ShardId> find_sources(ShardId first_id, ShardId end_id) const {
    const ShardMapping reverse{target_count, source_count};
    return {reverse.find_targets(first_id).first, reverse.find_targets(end_id - 1).second};
  }
};

}  // namespace tessera::backup
