#pragma once

#include <memory>
#include <span>

#include "coordinator/events/deferrable_keys.h"
#include "coordinator/events/foreign_keys/enforcement.h"
#include "runtime/task.h"
#include "sql/plan/statement_events.h"

namespace tessera {

struct SessionContext;
struct TriggerGroup;

// What the statements of one pass over the deferred events share, if the pass has a trigger.
struct DeferredPass {
  // The caller has used keep_duplicate_keys.
  UniqueKeyVerifier unique_keys;
  ReplacedValues replaced_values{};
};

// Runs `events` in PostgreSQL's order: row by row, and the keys and triggers of one row by name.
// Keys that no trigger can observe run as one batch.
//
// `groups` is parallel to StatementEvents::trigger_events. It is empty for deferred events, which
// have no statement triggers.
Task<> run_events_in_order(SessionContext& session, StatementEvents events,
                           std::span<const std::shared_ptr<TriggerGroup>> groups,
                           DeferredPass* pass = nullptr);

}  // namespace tessera
