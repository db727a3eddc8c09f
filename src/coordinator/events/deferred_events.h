#pragma once

#include <map>
#include <memory>
#include <span>
#include <variant>
#include <vector>

#include "common/memory_account.h"
#include "coordinator/events/constraint_modes.h"
#include "coordinator/schema/catalog/descriptor_cache.h"
#include "sql/parser/ast_constraint.h"
#include "sql/plan/statement_events.h"

namespace tessera {

struct SessionContext;

// The queue of the events that a session's transaction has postponed until its commit or SET
// CONSTRAINTS.
class DeferredEvents {
 public:
  // The state at a savepoint.
  struct Mark {
    size_t event_count = 0;
    size_t started_count = 0;
    size_t modes = 0;
  };

  explicit DeferredEvents(SessionContext& session);

  [[nodiscard]] bool has_events() const { return events_.size() > started_indexes_.size(); }
  // Throws 55006, naming `command`, if a change of `table` awaits a foreign key check or a trigger.
  void reject_pending_events(const RelationDescriptor& table, std::string_view command) const;
  // Moves the deferred ones of `events` to the queue. Throws 53200 if that needs too much memory.
  Task<> take_deferred_events(StatementEvents& events);
  Task<> set_constraints(const ast::SetConstraintsStatement& statement);
  // Call it before committing. It also runs the events that those events add.
  Task<> run_all_events();
  // Verifies the pending unique keys of `table` now. They stay in the queue.
  Task<> verify_table_keys(DescriptorPtr table);
  void end_transaction();

  [[nodiscard]] Mark create_mark() {
    return {events_.size(), started_indexes_.size(), modes_.create_mark()};
  }
  // The events that have run since `mark` become pending again.
  void restore_mark(const Mark& mark);
  void release_mark(const Mark& mark) { modes_.release_mark(mark.modes); }

  // Returns the transaction's temporary file for the keys and rows of its events.
  const std::shared_ptr<SpillFile>& open_key_file();

 private:
  // Indexes in StatementEvents::trigger_events and in TriggerSet::triggers.
  struct TriggerReference {
    size_t modification_index = 0;
    size_t trigger_index = 0;
  };
  using Constraint = std::variant<ReferenceChange, DeferrableKeyWrites, TriggerReference>;
  // One key or trigger, for all rows of one statement.
  struct Event {
    enum class State : uint8_t { kPending, kStarted, kFinished };

    Constraint constraint;
    // The statement's events without keys and functions. Null unless it has a deferred trigger.
    std::shared_ptr<const StatementEvents> changed_rows;
    // The memory of this event and all earlier ones.
    size_t total_byte_count = 0;
    // The first command after its statement.
    uint32_t next_command_id = 0;
    State state = State::kPending;
  };

  [[nodiscard]] size_t get_memory_size() const {
    return events_.empty() ? 0 : events_.back().total_byte_count;
  }
  [[nodiscard]] bool is_deferred(const Constraint& constraint,
                                 const StatementEvents* changed_rows) const;
  // Returns the result for Event::changed_rows.
  Task<std::shared_ptr<const StatementEvents>> take_triggers(StatementEvents& events);
  Task<> add_unique_keys(DeferrableKeyWrites keys,
                         std::shared_ptr<const StatementEvents> changed_rows);
  void add_event(Constraint constraint, std::shared_ptr<const StatementEvents> changed_rows,
                 size_t byte_count);

  // Runs all pending events, or those that are no longer deferred.
  Task<> run_pending_events(bool includes_deferred);
  Task<> run_started_events(std::span<const size_t> indexes);
  // Sets the functions of `events`, and returns the descriptors that they refer to.
  Task<std::vector<DescriptorPtr>> load_triggers(std::span<const size_t> indexes,
                                                 StatementEvents& events);

  SessionContext& session_;
  ConstraintModes modes_;
  std::vector<Event> events_;
  // The indexes in `events_` of those that are not pending.
  std::vector<size_t> started_indexes_;
  // By the OID of a unique index, a pending event that no trigger follows. Further keys join it. A
  // rollback can then leave some of them, which is harmless.
  std::map<uint32_t, size_t> open_key_indexes_;
  std::shared_ptr<SpillFile> file_;
  AccountCharge charge_;
};

}  // namespace tessera
