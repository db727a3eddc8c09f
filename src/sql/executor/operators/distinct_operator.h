#pragma once

#include "sql/executor/operator.h"

namespace tessera {

// Like create_distinct_operator, but spilled rows are output in any order, which saves a sort.
OperatorPtr create_unordered_distinct_operator(const DistinctNode& node, OperatorPtr input,
                                               ExecutionContext& context);

}  // namespace tessera
