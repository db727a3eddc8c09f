#pragma once

#include "coordinator/state/loop_context.h"

// The sender of an invalidation that some loop has not acknowledged stores a new id in the catalog.
// A coordinator polls that id while it runs statements and after a pause, and empties its caches
// when the id has changed.
namespace tessera {

struct SessionContext;

// Stores a new id in the session's transaction, so that no crash can separate it from the commit.
Task<> record_lost_invalidation(SessionContext& session);
// Stores a new id in the background.
void report_lost_invalidation(LoopContext& loop);
// Run it on one loop of the coordinator. It never returns.
Task<> poll_lost_invalidations(LoopContext& loop);
// For a statement that finds can_have_missed_invalidation true, as after an idle period. Polls at
// once, and waits for the result, but only briefly and once per outage of the catalog's shard.
Task<> wait_for_invalidation_poll(LoopContext& loop);
// True if the last poll is so old that DDL which revoked this coordinator's locks can have been
// acknowledged since.
bool can_have_missed_invalidation(const LoopContext& loop);

}  // namespace tessera
