#pragma once

#include <vector>

#include "coordinator/commands/ddl/rewrite_log.h"

// ATTACH and DETACH PARTITION copy rows between the relations of two tables. A repair does not
// repeat such a transfer. It saves the rows of the side that the catalog does not use.
namespace tessera {

// Drops `table`, whose rows the session has copied to `root`, once all replicas have the commit.
Task<> retire_attached_table(SessionContext& session, const RelationDescriptor& table,
                             const RelationDescriptor& root);
// `root` still has the partition, whose rows the session has copied to `table`.
Task<> record_detached_table(SessionContext& session, const RelationDescriptor& root,
                             const RelationDescriptor& table);

struct TransferredRows {
  RelationDescriptor relation;
  // Those on which it exists.
  std::vector<ShardId> shard_ids;
};

// Returns what the repair of `table`, which has `records`, must save. Call it before locking the
// table on its shards.
Task<std::vector<TransferredRows>> find_transferred_rows(SessionContext& session,
                                                         const RelationDescriptor& table,
                                                         std::vector<RewriteRecord> records);

}  // namespace tessera
