#pragma once

#include "changes/change_messages.pb.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Returns the highest timestamp, at most `limit`, up to which the store has every version that the
// shard will ever commit, or 0 without a lease. It logs nothing.
Timestamp resolve_shard(ShardParticipant& primary, Timestamp limit);

proto::ResolvedTimestampResponse resolve_shards(ShardSet& shards,
                                                const proto::ResolvedTimestampRequest& request);

}  // namespace tessera
