#pragma once

#include "coordinator/state/loop_context.h"

// A table is *lost* if its shards disagree with the catalog about its definition. That takes an
// abandonment with --accept-table-loss, which continues with replicas that lack a schema change.
// The table can then lack rows of any age, so it refuses every statement but DROP.
namespace tessera {

class SessionTransaction;
struct SessionContext;

// False if `table` needs no call of reject_lost_table. Cheap.
bool can_be_lost(const LoopContext& loop, const RelationDescriptor& table);
// Throws 55000 if `table`, or its root, is lost.
Task<> reject_lost_table(LoopContext& loop, SessionTransaction& transaction,
                         const RelationDescriptor& table);
// The same for all tables. It is for a reader of stored rows, which no shard would reject, so it
// throws 40001 if it cannot check a table.
Task<> reject_lost_tables(SessionContext& session);

// Call it before dropping the locked `entry`, and drop the result instead. It replaces a lost table
// by an empty one.
Task<DescriptorPtr> replace_lost_table(SessionContext& session, DescriptorPtr entry);

}  // namespace tessera
