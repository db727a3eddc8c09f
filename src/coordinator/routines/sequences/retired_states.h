#pragma once

#include "coordinator/state/loop_context.h"

// The transaction that drops a sequence or replaces its definition marks its state row as retired.
// A missing row means an unused sequence, so the row is deleted only when no caller relies on it.
namespace tessera {

struct SessionContext;

// A state row is valid only if it is read within this time after the catalog has had its sequence.
inline constexpr Duration kMaxSequenceLookupAge = 20s;

// Call it after a commit that has retired a state. It also deletes the rows of earlier ones.
void start_retired_state_removal(LoopContext& loop);

// Makes the retired states usable again whose sequences the catalog has, because an abandonment has
// lost their replacement or drop there. Returns false if that has failed.
Task<bool> try_revive_sequence_states(LoopContext& loop);

// Call it for the new `id` of a locked or inserted sequence, before its state is used.
void record_new_sequence_id(SessionContext& session, RelationId id);
// Call it before the transaction commits or aborts. Deletes the rows of the new ids that it leaves
// out of the catalog. No other session has seen those, so they need no delay. Returns the keys of
// the rows that a commit keeps.
std::vector<Row> start_undone_state_removal(SessionContext& session, bool is_commit);
// Takes that result if the commit has failed, and is known to have aborted.
void start_state_removal(LoopContext& loop, std::vector<Row> ids);

}  // namespace tessera
