#pragma once

#include "sql/executor/operator.h"

namespace tessera {

// Runs an IndexTaskNode for which is_replay is true.
OperatorPtr create_replay_operator(const IndexTaskNode& node, const RelationDescriptor& table,
                                   ExecutionContext& context);

}  // namespace tessera
