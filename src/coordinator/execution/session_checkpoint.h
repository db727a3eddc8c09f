#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// The session's state before an attempt of a statement. An attempt that changes any other part of
// the session records an irreversible call, and is not repeated.
class SessionCheckpoint {
 public:
  explicit SessionCheckpoint(SessionContext& session) : session_(session) {}

  // Complements the undo of the attempt on the shards.
  void restore_session() const {
    session_.sequence_values = sequence_values_;
    session_.deferred_events.restore_mark(deferred_events_);
    session_.notifications.undo_commands(notification_command_count_);
  }

 private:
  SessionContext& session_;
  // Each attempt starts with the same results of currval and lastval.
  const SessionSequenceValues sequence_values_ = session_.sequence_values;
  const DeferredEvents::Mark deferred_events_ = session_.deferred_events.create_mark();
  const size_t notification_command_count_ = session_.notifications.get_command_count();
};

}  // namespace tessera
