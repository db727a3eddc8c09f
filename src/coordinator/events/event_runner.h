#pragma once

#include <memory>
#include <span>

#include "runtime/task.h"
#include "sql/plan/statement_events.h"

namespace tessera {

class UniqueKeyVerifier;
struct SessionContext;
struct TriggerGroup;

// Runs `events` in PostgreSQL's order: row by row, and the keys and triggers of one row by name.
// Keys that no trigger can observe run as one batch.
//
// `groups` is parallel to StatementEvents::trigger_events. It is empty for deferred events, which
// have no statement triggers. With `deferred_verifier`, the caller has used keep_duplicate_keys.
Task<> run_events_in_order(SessionContext& session, StatementEvents events,
                           std::span<const std::shared_ptr<TriggerGroup>> groups,
                           UniqueKeyVerifier* deferred_verifier = nullptr);

}  // namespace tessera
