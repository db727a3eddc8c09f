#pragma once

#include <span>

#include "sql/plan/plan.h"

namespace tessera {

enum class ScanDirection : uint8_t { kNone, kForward, kBackward };

// Returns the direction in which the entries of `index` that pass `filter`, which can be null, are
// sorted by `keys` within each shard.
ScanDirection find_scan_direction(const RelationDescriptor& table, const BoundIndex& index,
                                  const ExpressionPtr& filter, std::span<const SortKey> keys);

}  // namespace tessera
