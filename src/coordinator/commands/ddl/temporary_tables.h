#pragma once

#include "coordinator/state/session_context.h"

// The end of temporary relations. Each session keeps them in a schema of its own, whose name
// identifies the coordinator's process.
namespace tessera {

std::string make_temporary_schema_name(const ClusterView& cluster_view, uint64_t unique_id);

// DISCARD TEMP, in the session's transaction.
Task<> discard_temporary_relations(SessionContext& session);

using CommitActionKeys = std::vector<decltype(TemporarySchema::commit_actions)::key_type>;
// Applies ON COMMIT DROP and DELETE ROWS, as the last work of the session's transaction. Returns
// the actions whose tables no longer exist if it commits.
Task<CommitActionKeys> run_commit_actions(SessionContext& session);

// Drops the schema of a session that has ended, in the background.
void start_schema_removal(LoopContext& loop, CatalogKey schema);
// Does so for the sessions of processes that have been restarted or removed from the cluster. A
// coordinator that merely seems dead can still have sessions, so it keeps its schemas.
void watch_for_abandoned_schemas(LoopContext& loop);

}  // namespace tessera
