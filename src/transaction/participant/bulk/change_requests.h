#pragma once

#include "transaction/participant/access/request_context.h"

// The operations of ExecuteRequest that use the ChangeTracker of its transaction and only shard.
namespace tessera {

void start_change_tracking(RequestContext& context);
Task<std::string> take_changed_keys(RequestContext& context);

}  // namespace tessera
