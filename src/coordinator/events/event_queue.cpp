#include "coordinator/events/event_queue.h"

#include "coordinator/events/foreign_keys/enforcement.h"
#include "coordinator/events/foreign_keys/row_ordered_actions.h"
#include "coordinator/state/session_context.h"
#include "sql/executor/spill/spill_storage.h"

namespace tessera {

// The events of one statement, and of the statements that those events run.
class EventQueue {
 public:
  explicit EventQueue(SessionContext& session) : session_(session), foreign_keys_(session) {}

  // `plan` has produced the `events`, and can be null.
  Task<> add_events(StatementEvents events, const StatementPlan* plan) {
    if (DeferrableKeyWrites& keys = events.deferrable_keys; !keys.is_empty()) {
      // One action can consist of any number of statements.
      if (!deferrable_keys_.empty() && !keys.operations.empty()) {
        keys.spilled_operations.push_back(co_await write_block(
            session_.deferred_events.open_key_file(), std::exchange(keys.operations, {})));
      }
      deferrable_keys_.push_back(std::move(keys));
    }
    // In PostgreSQL, foreign keys are triggers too.
    std::erase_if(events.reference_changes, [&](const ReferenceChange& change) {
      return session_.settings.get_values().is_replica_role ||
             std::ranges::count(change.relation->disabled_foreign_key_oids, change.get_key().oid) >
                 0;
    });
    if (!events.trigger_events.empty()) {
      RowOrderedActions actions(
          session_, events,
          plan != nullptr && std::ranges::any_of(plan->ctes, &CtePlan::is_modifying));
      const size_t first_index = foreign_keys_.get_total_change_count();
      statements_.push_back({events.trigger_events.size(), first_index,
                             first_index + events.reference_changes.size(), std::move(actions)});
      for (TriggerEvents& modification : events.trigger_events)
        triggers_.add_modification(std::move(modification));
    }
    co_await foreign_keys_.queue_changes(std::move(events.reference_changes));
  }

  // The events of a cascade follow the triggers of the statement that has caused it.
  Task<> run_events() {
    while (!statements_.empty() || has_keys_before(SIZE_MAX)) {
      if (statements_.empty()) {
        co_await enforce_next_keys();
      } else {
        co_await run_statement_events(statements_.front());
        statements_.pop_front();
      }
    }
    foreign_keys_.throw_first_violation();
  }

  [[nodiscard]] const AfterTriggerQueue& get_triggers() const { return triggers_; }

 private:
  // A queued statement on a table with triggers.
  struct TriggeringStatement {
    size_t modification_count = 0;
    // Its range among all changes of `foreign_keys_`.
    size_t first_change_index = 0;
    size_t end_change_index = 0;
    RowOrderedActions actions;
  };

  Task<> run_statement_events(TriggeringStatement& statement) {
    if (foreign_keys_.has_queued_changes(statement.first_change_index))
      co_await enforce_keys_before(statement.first_change_index);
    if (foreign_keys_.has_queued_changes(statement.end_change_index) &&
        co_await triggers_.run_early_triggers(statement.modification_count, statement.actions))
      foreign_keys_.record_action();
    co_await enforce_keys_before(statement.end_change_index);
    foreign_keys_.record_action();
    co_await triggers_.finish_modifications(statement.modification_count, statement.actions);
    if (statement.actions.has_actions()) co_await statement.actions.check_referencing_writes();
  }

  [[nodiscard]] bool has_keys_before(size_t change_index) const {
    return !deferrable_keys_.empty() || foreign_keys_.has_queued_changes(change_index);
  }

  Task<> enforce_keys_before(size_t change_index) {
    while (has_keys_before(change_index)) co_await enforce_next_keys();
    foreign_keys_.throw_first_violation();
  }

  Task<> enforce_next_keys() {
    return deferrable_keys_.empty() ? foreign_keys_.enforce_first_changes()
                                    : enforce_deferrable_keys();
  }

  Task<> enforce_deferrable_keys() {
    DeferrableKeys& constraints = session_.deferred_events.get_deferrable_keys();
    for (const DeferrableKeyWrites& keys : std::exchange(deferrable_keys_, {})) {
      for (const SpilledBlock& block : keys.spilled_operations) {
        const std::string operations = co_await read_block(block);
        co_await constraints.enforce_keys(keys.tables, operations);
      }
      co_await constraints.enforce_keys(keys.tables, keys.operations);
    }
  }

  SessionContext& session_;
  std::vector<DeferrableKeyWrites> deferrable_keys_;
  ForeignKeyEnforcer foreign_keys_;
  AfterTriggerQueue triggers_{session_};
  std::list<TriggeringStatement> statements_;
};

bool has_queued_modification(const SessionContext& session, const RelationDescriptor& table,
                             TriggerType event) {
  const EventQueue* queue = session.statement->event_queue;
  return queue != nullptr && queue->get_triggers().has_open_group(table, event);
}

Task<> run_or_queue_events(SessionContext& session, StatementEvents events) {
  const StatementPlan* plan = session.statement->plan;
  if (EventQueue* outer_queue = session.statement->event_queue)
    co_return co_await outer_queue->add_events(std::move(events), plan);
  EventQueue queue(session);
  const NestedStatementScope scope(session, StatementCaller::kPlan);
  session.statement->event_queue = &queue;
  co_await queue.add_events(std::move(events), plan);
  co_await queue.run_events();
}

}  // namespace tessera
