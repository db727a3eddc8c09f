#pragma once

#include <map>
#include <optional>

#include "sql/executor/spill/row_spool.h"
#include "sql/plan/statement_events.h"

namespace tessera {

struct SessionContext;

// `timing` is kBeforeTrigger or 0.
Task<> run_statement_triggers(SessionContext& session, const TriggerEvents& events,
                              TriggerType timing, TriggerType event);

// The modifications of one table that share its statement triggers and transition tables. The first
// use of a transition table closes the group.
struct TriggerGroup {
  std::vector<RowSpoolPtr> spools;
  // By event, the queued modifications. The last one runs the statement triggers.
  std::map<TriggerType, size_t> pending_counts;
  bool is_closed = false;
};

// The groups of one statement and of its cascades.
class TriggerGroups {
 public:
  std::shared_ptr<TriggerGroup> add_modification(const TriggerEvents& events);
  // Whether a further modification of `table` would share the statement triggers for `event`.
  [[nodiscard]] bool has_open_group(const RelationDescriptor& table, TriggerType event) const;

 private:
  // By the table's OID.
  std::map<uint32_t, std::shared_ptr<TriggerGroup>> last_groups_;
};

// Runs the AFTER triggers of one modification that have a function in `events`.
class AfterTriggers {
 public:
  // Without `group`, it runs only row triggers.
  AfterTriggers(SessionContext& session, const TriggerEvents& events, TriggerGroup* group)
      : session_(session), events_(events), group_(group), reader_(events.rows) {}

  [[nodiscard]] const RelationDescriptor& get_table() const { return *events_.triggers->relation; }
  [[nodiscard]] bool has_row_trigger() const;
  // Whether one of the triggers can read or change a table.
  [[nodiscard]] bool can_observe_tables(bool includes_statement_triggers) const;

  Task<> load_next_row();
  [[nodiscard]] std::span<Value> get_row() { return reader_.get_row(read_row_count_ - 1); }
  // Runs the remaining triggers of that row, or those whose names sort before `end_name`.
  Task<> run_row_triggers(std::optional<std::string_view> end_name = std::nullopt);
  Task<> run_statement_triggers();

 private:
  // `kind` is kRowTrigger or 0.
  [[nodiscard]] bool is_enabled(size_t trigger_index, TriggerType kind) const;
  // Gives the rows of `group_` to the triggers of `kind` that have transition tables.
  void attach_transition_rows(TriggerType kind);

  SessionContext& session_;
  const TriggerEvents& events_;
  TriggerGroup* const group_;
  SpoolReader reader_;
  size_t read_row_count_ = 0;
  size_t next_trigger_index_ = 0;
  bool has_attached_rows_ = false;
};

}  // namespace tessera
