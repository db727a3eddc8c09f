#pragma once

#include "sql/planner/estimator.h"

namespace tessera {

// The last step of planning. Chooses how each Scan of `definition` finds its rows, removes the
// Sorts that this makes unnecessary, and gives each modifying node the indexes that it maintains.
// With `is_cursor`, it prefers an index that gives the first rows soon.
void apply_indexes(StatementDefinition& definition, const Estimator& estimator,
                   bool is_cursor = false);

}  // namespace tessera
