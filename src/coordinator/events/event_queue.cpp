#include "coordinator/events/event_queue.h"

#include "coordinator/events/foreign_keys/enforcement.h"
#include "coordinator/state/session_context.h"
#include "sql/executor/spill/spill_storage.h"

namespace tessera {

// The events of one statement, and of the statements that those events run.
class EventQueue {
 public:
  explicit EventQueue(SessionContext& session) : session_(session), foreign_keys_(session) {}

  Task<> add_events(StatementEvents events) {
    if (DeferrableKeyWrites& keys = events.deferrable_keys; !keys.is_empty()) {
      // One action can consist of any number of statements.
      if (!deferrable_keys_.empty() && !keys.operations.empty()) {
        keys.spilled_operations.push_back(co_await write_block(
            session_.deferred_events.open_key_file(), std::exchange(keys.operations, {})));
      }
      deferrable_keys_.push_back(std::move(keys));
    }
    co_await foreign_keys_.queue_changes(std::move(events.reference_changes));
  }

  Task<> run_events() {
    while (true) {
      for (const DeferrableKeyWrites& keys : std::exchange(deferrable_keys_, {}))
        co_await enforce_deferrable_keys(keys);
      if (!foreign_keys_.has_queued_changes()) break;
      co_await foreign_keys_.enforce_first_changes();
    }
    foreign_keys_.throw_first_violation();
  }

 private:
  Task<> enforce_deferrable_keys(const DeferrableKeyWrites& keys) {
    DeferrableKeys& constraints = session_.deferred_events.get_deferrable_keys();
    for (const SpilledBlock& block : keys.spilled_operations) {
      const std::string operations = co_await read_block(block);
      co_await constraints.enforce_keys(keys.tables, operations);
    }
    co_await constraints.enforce_keys(keys.tables, keys.operations);
  }

  SessionContext& session_;
  std::vector<DeferrableKeyWrites> deferrable_keys_;
  ForeignKeyEnforcer foreign_keys_;
};

Task<> run_or_queue_events(SessionContext& session, StatementEvents events) {
  if (EventQueue* outer_queue = session.statement->event_queue)
    co_return co_await outer_queue->add_events(std::move(events));
  EventQueue queue(session);
  const NestedStatementScope scope(session, StatementCaller::kPlan);
  session.statement->event_queue = &queue;
  co_await queue.add_events(std::move(events));
  co_await queue.run_events();
}

}  // namespace tessera
