#pragma once

#include "coordinator/state/loop_context.h"

// A sequence gets its state row in a separate transaction, even before its definition has
// committed. A record in the catalog precedes such a row, so that the row can be deleted after an
// abort, also if the coordinator has failed. No other session has seen it, so that needs no delay.
namespace tessera {

struct SessionContext;

// The new sequence ids of a committing transaction that can have a state row.
struct UncommittedStates {
  TransactionId transaction_id = 0;
  std::vector<int64_t> sequence_ids;
};

// Call it for the new `id` of a locked or inserted sequence, before its state is used.
void record_new_sequence_id(SessionContext& session, RelationId id);
// Call it before each use of a state row. Stores the record if `id` is new.
Task<> record_state_use(SessionContext& session, RelationId id);
// Call it before the transaction commits or aborts. Deletes the rows of the new ids that it leaves
// out of the catalog, and returns the other ids.
UncommittedStates start_undone_state_removal(SessionContext& session, bool is_commit);
// Takes that result after the commit. Deletes the records, and after an abort the state rows.
// `status` is kInProgress if the outcome is unknown.
void start_state_cleanup(LoopContext& loop, UncommittedStates states, TransactionStatus status);
// Does the same for the records of the coordinator processes that have ended.
void watch_for_abandoned_states(LoopContext& loop);

}  // namespace tessera
