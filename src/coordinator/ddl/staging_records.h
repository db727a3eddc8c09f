#pragma once

#include "coordinator/session_context.h"

// A staging record is a catalog row that names a table whose shards can have committed rows
// although no committed catalog entry refers to it. Its row lock orders the load and the cleanup:
//
// 1. The record commits before the first batch. Each batch locks it FOR KEY SHARE, and fails if it
//    is absent. So no rows commit after the cleanup.
// 2. The transaction that publishes the table deletes the record, and fails if it is absent. The
//    cleanup deletes it in the transaction that drops the rows. So at most one of the two commits.
//
// The first three functions run in the transaction of `session`.
namespace tessera {

Task<> insert_staging_record(SessionContext& session, const RelationDescriptor& table);
// Both throw 40001 if the cleanup has removed the record.
Task<> share_staging_record(SessionContext& session, RelationId table_id);
Task<> delete_staging_record(SessionContext& session, RelationId table_id);

// Waits until no transaction has a lock on the record. If it still exists, drops the table's rows.
Task<> clean_up_staged_table(LoopContext& loop, RelationId table_id);
// Starts that for every record, when this coordinator starts and when another one is declared dead.
void watch_for_abandoned_staging(LoopContext& loop);

}  // namespace tessera
