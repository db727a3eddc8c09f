#pragma once

#include <memory>
#include <vector>

#include "catalog/relation_descriptor.h"
#include "sql/plan/expression.h"

namespace tessera {

// MERGE, on the coordinator. A row of its first input has the columns of a Scan of `relation`,
// which are NULL without a match, then those of the source, and last an int4 for the node's use.
//
// The other inputs run for a chunk of these rows, which they read from the work table. The lock
// input gets the row's index in the last column. It outputs that index and the `locked_columns` of
// each row that still exists. The writes get the index of the row's clause there. The node outputs
// their change rows (see TriggerSet), or no rows without `change_column_count`.
struct MergeNode {
  struct Clause {
    bool is_matched = false;
    // Can be null.
    ExpressionPtr condition;
    // 0 for DO NOTHING.
    TriggerType event = 0;
    // The index of the input that performs `event`.
    uint32_t input_index = 0;
  };
  // Present if a WHEN MATCHED clause has an action.
  static constexpr uint32_t kLockInputIndex = 1;

  std::shared_ptr<const RelationDescriptor> relation;
  // Decides whether a concurrently updated row still matches.
  ExpressionPtr match_condition;
  std::vector<Clause> clauses;
  std::vector<uint32_t> locked_columns{};
  uint32_t work_table_index = 0;
  uint32_t change_column_count = 0;
};

}  // namespace tessera
