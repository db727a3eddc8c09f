#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Runs LOCK TABLE. The locks last until the transaction ends.
Task<> lock_tables(SessionContext& session, const ast::LockTableStatement& statement);
// Returns false, and keeps no new lock, if a concurrent change has replaced the descriptor `table`.
Task<bool> try_lock_on_shards(SessionContext& session, const RelationDescriptor& table,
                              LockPolicy policy);
// The same for only the first shard, whose queue orders the requests for the whole table. From
// SHARE UPDATE EXCLUSIVE on, the lock is tentative. In PostgreSQL a waiter has no ACCESS SHARE, so
// the holder can go on to take ACCESS EXCLUSIVE. A deadlock therefore first releases the ACCESS
// SHARE locks beyond `kept_lock_count`, and gives false.
Task<bool> try_lock_first_shard(SessionContext& session, const RelationDescriptor& table,
                                LockMode mode, size_t kept_lock_count);
// Calls that function if another transaction has announced a lock that blocks writers.
Task<bool> wait_for_announced_lock(SessionContext& session, const RelationDescriptor& table,
                                   LockMode mode, size_t kept_lock_count);
// Like try_lock_first_shard for all shards, but leaves the repetition after a deadlock to
// try_lock_on_shards, which must follow.
Task<bool> wait_for_shard_locks(SessionContext& session, const RelationDescriptor& table,
                                LockMode mode, size_t kept_lock_count);
SqlError make_changing_table_error(std::string_view table_name);

}  // namespace tessera
