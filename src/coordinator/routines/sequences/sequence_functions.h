#pragma once

#include "coordinator/state/session_context.h"

// nextval, currval, lastval and setval. A sequence's state changes in separate transactions, which
// commit before a value is returned, so neither a rollback nor a crash can repeat a value.
namespace tessera {

// Returns the OID of the relation. Throws 42P01, or 42501 for the schema of a qualified name.
Task<uint32_t> resolve_sequence_oid(SessionContext& session, SequenceArgument argument);

Task<int64_t> advance_sequence(SessionContext& session, SequenceArgument argument);
// The same if `argument` repeats the last call and a reserved value is left. Otherwise returns
// nothing.
std::optional<int64_t> try_advance_sequence(SessionContext& session, SequenceArgument argument);
// Precedes a transaction that can run again.
void mark_sequence_values(SessionContext& session);
// Follows the abort of its run, whose values no client has seen. Restores currval and lastval, and
// lets nextval return the values again unless another session has taken a later one.
void undo_sequence_calls(SessionContext& session);
Task<int64_t> get_current_sequence_value(SessionContext& session, SequenceArgument argument);
Task<int64_t> get_last_sequence_value(SessionContext& session);
Task<> set_sequence_value(SessionContext& session, SequenceArgument argument, int64_t value,
                          bool is_called);

struct SequencePosition {
  // The last value that any loop has reserved, or without `is_called` the next one.
  int64_t last_value = 0;
  bool is_called = false;
};

// With `follows_name`, a dump reads the sequence that had the argument's current name at the
// dump's snapshot.
Task<SequencePosition> read_sequence_position(SessionContext& session, SequenceArgument argument,
                                              bool follows_name);
// Returns false if the state has been retired.
Task<bool> store_sequence_position(SessionContext& session, RelationId id,
                                   SequencePosition position);
// Returns the final position of a locked sequence that is about to get a new id. Unlike the other
// changes, this one is part of the session's transaction, and reservations wait for its end.
Task<SequencePosition> retire_sequence_state(SessionContext& session,
                                             const RelationDescriptor& relation);

// Deletes the state of a temporary sequence that the transaction drops. A dump or an unreachable
// coordinator can still use the state of any other sequence.
Task<> free_sequence_state(SessionContext& session, const RelationDescriptor& relation);

}  // namespace tessera
