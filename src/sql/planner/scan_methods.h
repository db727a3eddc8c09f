#pragma once

#include <span>

#include "sql/plan/plan.h"

namespace tessera {

// What the operators above a Scan would gain from an order of its rows within each shard.
struct OrderRequest {
  // Over the table's columns.
  std::span<const SortKey> keys;
  // Only the first rows in that order are used.
  bool has_limit = false;
};

// Sets the index and the direction of `scan`. Returns whether its rows then have the requested
// order within each shard. `can_select_shards` tells that the scan selects its fragment's shards.
bool choose_scan_method(ScanNode& scan, const IndexList& indexes, const OrderRequest& order,
                        bool can_select_shards);

}  // namespace tessera
