#pragma once

#include "transaction/driver/driver_context.h"

namespace tessera {

// Tells every live coordinator that transaction `id` can no longer commit. Its home shard cannot
// notify the owner after a failover, or if the transaction has already ended there.
void broadcast_abort_notice(DriverContext& context, TransactionId id);
// Calls `handler` with the id of each AbortNotice for this loop.
void register_abort_notice_handler(DriverContext& context,
                                   absl::AnyInvocable<void(TransactionId)> handler);

}  // namespace tessera
