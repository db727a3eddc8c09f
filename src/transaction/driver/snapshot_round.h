#pragma once

#include <span>

#include "transaction/driver/driver_session.h"

namespace tessera {

// Returns a timestamp at or above every commit to `relation_ids` on `shard_ids` that was
// acknowledged before the call, and below those that start after it. Throws 40001 if a shard stays
// unavailable.
Task<Timestamp> collect_snapshot(DriverSession& session, std::span<const RelationId> relation_ids,
                                 std::span<const ShardId> shard_ids);

// The same for all relations and shards. If a shard has no majority, the unavailable shards are
// left out, and listed in the transaction under the current command id.
Task<Timestamp> collect_available_snapshot(DriverSession& session);

// Returns the transaction's cluster-wide snapshot, taking it on the first call. Commits that start
// after that call are above it. Unavailable shards are left out, and listed in the transaction.
Task<Timestamp> acquire_transaction_snapshot(DriverSession& session);

}  // namespace tessera
