#include "coordinator/events/event_queue.h"

#include <deque>

#include "coordinator/events/event_runner.h"
#include "coordinator/events/triggers/after_triggers.h"
#include "coordinator/state/session_context.h"
#include "sql/executor/dml/pending_keys.h"

namespace tessera {

// The events of one statement, and of the statements that those events run.
class EventQueue {
 public:
  explicit EventQueue(SessionContext& session) : session_(session) {}

  Task<> add_events(StatementEvents events, bool is_cascade) {
    // In PostgreSQL, foreign keys are triggers too.
    std::erase_if(events.reference_changes, [&](const ReferenceChange& change) {
      return session_.settings.get_values().is_replica_role ||
             std::ranges::count(change.relation->disabled_foreign_key_oids, change.get_key().oid) >
                 0;
    });
    // PostgreSQL checks an exclusion constraint that is not deferrable when it writes each row.
    for (DeferrableKeyWrites& keys : std::exchange(events.deferrable_keys, {})) {
      if (keys.get_index().is_deferrable()) {
        events.deferrable_keys.push_back(std::move(keys));
      } else {
        const NestedStatementScope scope(session_, StatementCaller::kPlan);
        co_await UniqueKeyVerifier(session_).verify_keys(keys);
      }
    }
    // Only the check of a referencing row locks all that its result depends on.
    if (!events.deferrable_keys.empty() ||
        std::ranges::any_of(events.reference_changes, [](const ReferenceChange& change) {
          return change.kind != ReferenceChange::Kind::kReferencingWrite;
        })) {
      session_.statement->is_within_order_dependent_plan = true;
    }
    if (is_cascade) {
      events.can_be_outdated = true;
      co_await limit_memory(events);
    }
    QueuedStatement& statement = statements_.emplace_back(std::move(events));
    for (const TriggerEvents& modification : statement.events.trigger_events)
      statement.groups.push_back(groups_.add_modification(modification));
  }

  // The events of a cascade follow all events of the statement that has caused it.
  Task<> run_events() {
    for (; !statements_.empty(); statements_.pop_front()) {
      auto& [events, groups] = statements_.front();
      co_await session_.deferred_events.take_deferred_events(events);
      co_await run_events_in_order(session_, std::move(events), groups);
    }
  }

  [[nodiscard]] const TriggerGroups& get_trigger_groups() const { return groups_; }

 private:
  struct QueuedStatement {
    StatementEvents events;
    // Parallel to StatementEvents::trigger_events.
    std::vector<std::shared_ptr<TriggerGroup>> groups{};
  };

  // One action can consist of any number of statements.
  Task<> limit_memory(StatementEvents& events) {
    size_t byte_count = 0;
    for (const ReferenceChange& change : events.reference_changes)
      byte_count += get_memory_size(change);
    for (const DeferrableKeyWrites& keys : events.deferrable_keys)
      byte_count += keys.operations.size();
    cascade_byte_count_ += byte_count;
    if (cascade_byte_count_ <= kMaxPendingKeySize || byte_count <= kMinSpilledKeySize) co_return;
    const std::shared_ptr<SpillFile> file = session_.deferred_events.open_key_file();
    for (ReferenceChange& change : events.reference_changes) {
      if (!is_update_cascade(change)) co_await spill_values(change, file);
    }
    for (DeferrableKeyWrites& keys : events.deferrable_keys) co_await spill_operations(keys, file);
  }

  SessionContext& session_;
  std::deque<QueuedStatement> statements_;
  TriggerGroups groups_;
  // Of the keys that cascades have added so far.
  size_t cascade_byte_count_ = 0;
};

bool has_queued_modification(const SessionContext& session, const RelationDescriptor& table,
                             TriggerType event) {
  const EventQueue* queue = session.statement->event_queue;
  return queue != nullptr && queue->get_trigger_groups().has_open_group(table, event);
}

Task<> run_or_queue_events(SessionContext& session, StatementEvents events) {
  if (EventQueue* outer_queue = session.statement->event_queue)
    co_return co_await outer_queue->add_events(std::move(events), /*is_cascade=*/true);
  EventQueue queue(session);
  // The plan has ended, so only its events can depend on the increments of its AFTER triggers.
  const bool is_order_dependent = session.statement->is_within_order_dependent_plan;
  const NestedStatementScope scope(session, StatementCaller::kPlan);
  session.statement->is_within_order_dependent_plan = is_order_dependent;
  session.statement->allows_nested_increments = true;
  session.statement->event_queue = &queue;
  co_await queue.add_events(std::move(events), /*is_cascade=*/false);
  co_await queue.run_events();
}

}  // namespace tessera
