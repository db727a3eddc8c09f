#pragma once

#include "sql/executor/operator.h"

namespace tessera {

// Runs an IndexTaskNode whose only index is inverted. A check counts the postings that the rows
// imply, and those of them that are stored.
OperatorPtr create_inverted_task_operator(const IndexTaskNode& node, const ScanNode& scan,
                                          OperatorPtr input, ExecutionContext& context);

}  // namespace tessera
