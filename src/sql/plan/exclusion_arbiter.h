#pragma once

#include <algorithm>

#include "sql/plan/plan.h"

namespace tessera {

// The coordinator then probes each proposed row, so spans_shards holds too.
inline bool has_exclusion_arbiter(const ConflictAction& action, const IndexList& indexes) {
  return std::ranges::any_of(indexes, [&](const BoundIndex& index) {
    return index.descriptor.is_exclusion && is_arbiter(action, index);
  });
}

}  // namespace tessera
