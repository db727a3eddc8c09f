#pragma once

#include "coordinator/state/session_context.h"

// nextval, currval, lastval and setval. A sequence's state changes in separate transactions, which
// commit before a value is returned, so neither a rollback nor a crash can repeat a value.
namespace tessera {

// `text` is the sequence's name.
Task<int64_t> advance_sequence(SessionContext& session, std::string_view text,
                               SequenceChecks checks);
// The same if `text` repeats the last call and a reserved value is left. Otherwise returns nothing.
std::optional<int64_t> try_advance_sequence(SessionContext& session, std::string_view text,
                                            SequenceChecks checks);
Task<int64_t> get_current_sequence_value(SessionContext& session, ast::TableName name);
Task<int64_t> get_last_sequence_value(SessionContext& session);
Task<> set_sequence_value(SessionContext& session, ast::TableName name, int64_t value,
                          bool is_called);

struct SequencePosition {
  // The last value that any loop has reserved, or without `is_called` the next one.
  int64_t last_value = 0;
  bool is_called = false;
};

Task<SequencePosition> read_sequence_position(SessionContext& session, ast::TableName name);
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
