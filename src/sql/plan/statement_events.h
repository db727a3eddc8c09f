#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/task.h"
#include "sql/plan/reference_changes.h"

namespace tessera {

// The keys that a statement has written to one DEFERRABLE unique constraint.
struct DeferrableKeyWrites {
  std::shared_ptr<const RelationDescriptor> table;
  // In RelationDescriptor::indexes.
  uint32_t position = 0;
  // Encoded kVerify operations (index_entries.h).
  std::string operations{};
  std::vector<SpilledBlock> spilled_operations{};

  [[nodiscard]] const IndexDescriptor& get_index() const { return table->indexes[position]; }
};

// The function of one trigger, for the duration of a statement.
class TriggerFunction {
 public:
  virtual ~TriggerFunction() = default;
  // `row` is a change row (see TriggerSet), or empty for a statement trigger. The result of a
  // BEFORE ROW or INSTEAD OF trigger replaces its new columns. Returns false if that result is
  // NULL.
  virtual Task<bool> call_function(TriggerType event, std::span<Value> row) = 0;
  // Whether a call can neither observe nor change a table, a sequence or a setting.
  [[nodiscard]] virtual bool is_row_local() const = 0;
  // False if the result of a call has the old or the new value of the column `name`.
  [[nodiscard]] virtual bool can_change_column(const std::string& name) const = 0;
};

class RowSpool;

// What the AFTER triggers of one modification fire for.
struct TriggerEvents {
  std::shared_ptr<const TriggerSet> triggers;
  // Parallel to TriggerSet::triggers. Null for one that session_replication_role disables.
  std::vector<std::shared_ptr<TriggerFunction>> functions;
  // Null unless TriggerSet::captures_rows. Each row has the old and the new columns, an integer
  // with the event and its EventOmissions, and a string with one byte for each trigger, which is 1
  // if it fires for this row.
  std::shared_ptr<RowSpool> rows;
  // Parallel to TriggerSet::triggers: whether it fires for one of `rows`.
  std::vector<bool> fires_row_trigger{};
};

// A row that moves to another partition has a deletion, an insertion and an update in
// TriggerEvents::rows, which share the keys and the transition tables. These flags are above the
// bits of a TriggerType.
using EventOmissions = uint32_t;
inline constexpr EventOmissions kOmitsOldTransitionRow = 1U << 8;
inline constexpr EventOmissions kOmitsNewTransitionRow = 1U << 9;
// The foreign keys that reference the old row.
inline constexpr EventOmissions kOmitsOldKeys = 1U << 10;
// The foreign and unique keys of the new row.
inline constexpr EventOmissions kOmitsNewKeys = 1U << 11;

// These read the last two columns of TriggerEvents::rows.
inline bool has_omission(std::span<const Value> row, EventOmissions omission) {
  return (row[row.size() - 2].get_integer() & omission) != 0;
}
inline TriggerType get_row_event(std::span<const Value> row) {
  return static_cast<TriggerType>(row[row.size() - 2].get_integer());
}
inline bool fires_trigger(std::span<const Value> row, size_t trigger_index) {
  return row.back().get_string()[trigger_index] != 0;
}

// The next rows of one TriggerEvents::rows.
struct ChangedRowRange {
  uint32_t modification_index = 0;
  // The statement triggers of the modification follow these rows.
  bool is_last = false;
  size_t row_count = 0;
};

// What the session must do once a statement has made all of its changes.
struct StatementEvents {
  std::vector<DeferrableKeyWrites> deferrable_keys;
  std::vector<ReferenceChange> reference_changes;
  // One for each modification. If any of them has a row, each row with a key event is among theirs.
  std::vector<TriggerEvents> trigger_events;
  // The order in which the rows of `trigger_events` have changed.
  std::vector<ChangedRowRange> row_order;
  // Another statement can have changed the same rows again.
  bool can_be_outdated = false;
};

}  // namespace tessera
