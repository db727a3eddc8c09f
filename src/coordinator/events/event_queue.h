#pragma once

#include "runtime/task.h"
#include "sql/plan/statement_events.h"

namespace tessera {

struct SessionContext;

// Runs the `events` of the current statement as nested statements, or passes them to
// DeferredEvents. If that statement is itself an event, such as a cascade, its `events` only join
// the queue of the outer statement. So events run breadth first, as in PostgreSQL, and a long
// cascade needs no deep stack.
Task<> run_or_queue_events(SessionContext& session, StatementEvents events);
// Whether the running statement is a cascade, and an earlier statement of its queue has already run
// the BEFORE STATEMENT triggers of `table` for `event`.
bool has_queued_modification(const SessionContext& session, const RelationDescriptor& table,
                             TriggerType event);

}  // namespace tessera
