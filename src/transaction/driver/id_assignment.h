#pragma once

#include "transaction/driver/driver_context.h"

namespace tessera {

// Returns true if a coordinator has yet to assign `id`. A status lookup would fence that id, and so
// abort the unrelated transaction that gets it. A node that does not respond is ignored, unless
// only kIdBlockShardId can know the block of `id`. Throws SqlError 40001 then.
Task<bool> is_future_transaction_id(DriverContext& context, TransactionId id);
// Responds to the requests of that function.
void register_id_assignment_handler(RpcNode& rpc_node, const UniqueIdAllocator& id_allocator);

}  // namespace tessera
