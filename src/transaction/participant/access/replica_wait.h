#pragma once

#include "transaction/participant/access/request_context.h"

namespace tessera {

// Implements ShardOperation::kAwaitReplicas.
Task<> wait_for_all_replicas(RequestContext& context);

}  // namespace tessera
