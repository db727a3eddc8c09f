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
    for (TriggerEvents& modification : events.trigger_events)
      triggers_.add_modification(std::move(modification));
    // In PostgreSQL, foreign keys are triggers too.
    std::erase_if(events.reference_changes, [&](const ReferenceChange& change) {
      return session_.settings.get_values().is_replica_role ||
             std::ranges::count(change.relation->disabled_foreign_key_oids, change.get_key().oid) >
                 0;
    });
    new_change_count_ += events.reference_changes.size();
    co_await foreign_keys_.queue_changes(std::move(events.reference_changes));
  }

  // The events of a cascade follow the triggers of the statement that has caused it.
  Task<> run_events() {
    do {
      const size_t modification_count = triggers_.get_modification_count();
      if (modification_count > 0 && foreign_keys_.has_queued_changes() &&
          co_await triggers_.run_early_triggers(modification_count))
        foreign_keys_.record_action();
      new_change_count_ = 0;
      // A cascade counts as a trigger.
      ++session_.statement->trigger_depth;
      while (true) {
        for (const DeferrableKeyWrites& keys : std::exchange(deferrable_keys_, {}))
          co_await enforce_deferrable_keys(keys);
        if (!foreign_keys_.has_queued_changes()) break;
        if (triggers_.get_modification_count() > 0 &&
            foreign_keys_.get_queued_count() <= new_change_count_)
          break;
        co_await foreign_keys_.enforce_first_changes();
      }
      foreign_keys_.throw_first_violation();
      --session_.statement->trigger_depth;
      if (modification_count > 0) co_await triggers_.finish_modifications(modification_count);
    } while (triggers_.get_modification_count() > 0 || foreign_keys_.has_queued_changes());
  }

  [[nodiscard]] const AfterTriggerQueue& get_triggers() const { return triggers_; }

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
  AfterTriggerQueue triggers_{session_};
  // The last elements of the queue of `foreign_keys_`, which the running cascades have added.
  size_t new_change_count_ = 0;
};

bool has_queued_modification(const SessionContext& session, const RelationDescriptor& table,
                             TriggerType event) {
  const EventQueue* queue = session.statement->event_queue;
  return queue != nullptr && queue->get_triggers().has_open_group(table, event);
}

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
