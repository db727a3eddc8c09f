#pragma once

#include <span>
#include <vector>

#include "sql/executor/spill/row_spool.h"
#include "types/comparison.h"

namespace tessera {

// Compares two rows that start with the values of `keys`. The result is negative if `left` is
// first.
inline int compare_sort_keys(std::span<const SortKey> keys, std::span<const Value> left,
                             std::span<const Value> right) {
  for (size_t index = 0; index < keys.size(); ++index) {
    if (left[index].is_null() != right[index].is_null()) {
      return left[index].is_null() == keys[index].is_nulls_first ? -1 : 1;
    }
    const int order = compare_values(left[index], right[index]);
    if (order != 0) return (order > 0) == keys[index].is_descending ? -1 : 1;
  }
  return 0;
}

// Merges `runs`, which are not empty, and whose rows start with the values of `keys` and are sorted
// by them. Outputs the other columns. Of equal rows, those of an earlier run are first.
Task<OperatorPtr> merge_sorted_runs(std::span<const SortKey> keys, std::vector<RowSpoolPtr> runs,
                                    ExecutionContext& context);

}  // namespace tessera
