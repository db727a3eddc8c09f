#pragma once

#include <memory>
#include <span>

#include "sql/executor/plan.h"

namespace tessera {

// Returns a scan of `relation` with `filter`, which can be null, and with the restrictions that the
// filter implies for the distribution column and the primary key.
ScanNode build_scan(std::shared_ptr<const RelationDescriptor> relation, ExpressionPtr filter);

// Whether the rows of `scan` within one shard are already in the order of `keys`.
bool is_scan_sorted_by(const ScanNode& scan, std::span<const SortKey> keys);

}  // namespace tessera
