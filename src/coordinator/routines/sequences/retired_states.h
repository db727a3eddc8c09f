#pragma once

#include <set>

#include "coordinator/state/loop_context.h"

// The transaction that drops a sequence or replaces its definition marks its state row as retired.
// A missing row means an unused sequence, so its reader must then confirm the sequence's id.
namespace tessera {

struct SessionContext;

// Call it after a commit that has retired a state. It also deletes the rows of earlier ones.
void start_retired_state_removal(LoopContext& loop);

// Makes the retired states usable again whose sequences the catalog has, because an abandonment has
// lost their replacement or drop there. Returns false if that has failed.
Task<bool> try_revive_sequence_states(LoopContext& loop);

// Returns the ids of the committed sequences of all databases.
Task<std::set<int64_t>> list_sequence_ids(SessionContext& session);

}  // namespace tessera
