#pragma once

#include "changes/change_messages.pb.h"
#include "transaction/participant/shard_set.h"

// Reads committed changes on a worker. The requests for one shard throw 40001 unless the loop
// serves it and has resolved the timestamp. All throw 72000 if the changes are no longer retained.
namespace tessera {

// A batch has at most one change for this many of its `max_byte_count` bytes.
inline constexpr size_t kMinChangeSize = 256;

Task<proto::ChangeBatch> read_changes(ShardSet& shards, const proto::ChangeBatchRequest& request);
Task<proto::ChangePage> read_changes(ShardSet& shards, const proto::ChangePageRequest& request);
Task<proto::RowExport> read_changes(ShardSet& shards, const proto::RowExportRequest& request);
Task<proto::NonemptyShards> read_changes(ShardSet& shards,
                                         const proto::NonemptyShardRequest& request);

}  // namespace tessera
