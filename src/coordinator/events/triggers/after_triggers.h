#pragma once

#include <list>
#include <map>

#include "sql/plan/statement_events.h"

namespace tessera {

class RowOrderedActions;
struct SessionContext;

bool is_deferred_trigger(SessionContext& session, const TriggerDescriptor& trigger);
// `timing` is kBeforeTrigger or 0.
Task<> run_statement_triggers(SessionContext& session, const TriggerEvents& events,
                              TriggerType timing, TriggerType event);
// The AFTER triggers for the modifications of one statement and of its cascades.
class AfterTriggerQueue {
 public:
  explicit AfterTriggerQueue(SessionContext& session) : session_(session) {}

  void add_modification(TriggerEvents events);
  [[nodiscard]] size_t get_modification_count() const { return modifications_.size(); }
  // Whether a further modification of `table` would share the statement triggers for `event`.
  [[nodiscard]] bool has_open_group(const RelationDescriptor& table, TriggerType event) const;

  // Both take a count of the first modifications. PostgreSQL's foreign keys are triggers too, and
  // the first function runs the row triggers whose names sort before theirs. It returns whether
  // there is one, and skips the tables that have `actions`.
  Task<bool> run_early_triggers(size_t modification_count, const RowOrderedActions& actions);
  // Runs or defers the other triggers, runs `actions`, and removes the modifications.
  Task<> finish_modifications(size_t modification_count, RowOrderedActions& actions);

 private:
  // The modifications of one table that share its statement triggers and transition tables. The
  // first use of a transition table closes the group.
  struct Group {
    std::vector<std::shared_ptr<RowSpool>> spools;
    // By event, the queued modifications. The last one runs the statement triggers.
    std::map<TriggerType, size_t> pending_counts;
    bool is_closed = false;
  };
  struct Modification {
    TriggerEvents events;
    std::shared_ptr<Group> group;
  };

  SessionContext& session_;
  std::list<Modification> modifications_;
  // By the table's OID.
  std::map<uint32_t, std::shared_ptr<Group>> last_groups_;
};

// The constraint triggers that one transaction has postponed.
class DeferredTriggers {
 public:
  // The state at a savepoint.
  struct Mark {
    size_t entry_count = 0;
    size_t fired_count = 0;
  };

  explicit DeferredTriggers(SessionContext& session) : session_(session) {}

  [[nodiscard]] bool has_events() const { return entries_.size() > fired_indexes_.size(); }
  [[nodiscard]] bool has_events(const RelationDescriptor& table) const;
  // Throws 53200 if the transaction's events need too much memory.
  Task<> add_events(const TriggerEvents& events, size_t trigger_index);
  // Runs those that are no longer deferred.
  Task<> run_immediate_events();

  [[nodiscard]] Mark create_mark() const { return {entries_.size(), fired_indexes_.size()}; }
  void restore_mark(const Mark& mark);

 private:
  // One trigger, for all rows of one modification.
  struct Entry {
    std::shared_ptr<const TriggerSet> triggers;
    std::shared_ptr<RowSpool> rows;
    size_t trigger_index = 0;
    // The memory of this entry and all earlier ones.
    size_t total_byte_count = 0;
    bool has_fired = false;
  };

  SessionContext& session_;
  std::vector<Entry> entries_;
  // A rollback to a savepoint makes the entries that have fired since then pending again.
  std::vector<size_t> fired_indexes_;
};

}  // namespace tessera
