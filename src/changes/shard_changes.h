#pragma once

#include "changes/change_messages.pb.h"
#include "transaction/participant/shard_set.h"

// Reads committed changes on a worker. Both functions throw 40001 unless the loop serves the shards
// and has resolved the timestamps, and 72000 if the changes are no longer retained.
namespace tessera {

Task<proto::ChangeBatch> read_changes(ShardSet& shards, const proto::ChangeBatchRequest& request);
Task<proto::ChangePage> read_changes(ShardSet& shards, const proto::ChangePageRequest& request);

}  // namespace tessera
