#pragma once

#include <memory>
#include <span>
#include <vector>

#include "catalog/relation_descriptor.h"
#include "sql/plan/expression.h"

namespace tessera {

struct BoundTrigger {
  // An element of the `triggers` of TriggerSet::relation.
  const TriggerDescriptor* descriptor = nullptr;
  // The events of the modification for which it fires.
  TriggerType events = 0;
  // WHEN, over a change row, or null.
  ExpressionPtr condition;

  [[nodiscard]] bool matches_type(TriggerType kind, TriggerType any_events) const {
    return descriptor->matches_type(kind, events & any_events);
  }
};

// The triggers that one modification can fire. A change row starts with the old and the
// new columns of the relation, and an integer that is a ConflictOutcome.
struct TriggerSet {
  std::shared_ptr<const RelationDescriptor> relation;
  // One event, or several for ON CONFLICT DO UPDATE and MERGE.
  TriggerType events = 0;
  // In the order of firing.
  std::vector<BoundTrigger> triggers{};
  // For each column: its generation expression, or a reference to itself.
  ExpressionList stored_values{};
  // The events of its keys can alternate with the triggers of another modification.
  bool captures_keys = false;
  // Whether an update can move a row to another partition. Such a row fires the BEFORE UPDATE row
  // triggers, and then those of a deletion and an insertion.
  enum class Movement : uint8_t { kNone, kByTrigger, kByAssignment };
  Movement movement = Movement::kNone;

  // Returns the events for which row triggers can fire in a change with `change_events`.
  [[nodiscard]] TriggerType get_row_events(TriggerType change_events) const {
    return movement != Movement::kNone && (change_events & kUpdateEvent) != 0
               ? change_events | kInsertEvent | kDeleteEvent
               : change_events;
  }
  [[nodiscard]] bool is_moved_row(std::span<const Value> change_row) const {
    return movement != Movement::kNone &&
           &relation->partitioning.route_row(change_row) !=
               &relation->partitioning.route_row(change_row.subspan(relation->columns.size()));
  }
  // Whether a trigger runs between the deletion and the insertion of a moved row.
  [[nodiscard]] bool relocates_moved_rows() const {
    return movement != Movement::kNone && has_trigger(kBeforeTrigger | kRowTrigger, kInsertEvent);
  }
  [[nodiscard]] bool has_trigger(TriggerType kind, TriggerType any_events) const {
    return std::ranges::any_of(triggers, [&](const BoundTrigger& trigger) {
      return trigger.matches_type(kind, any_events);
    });
  }
  // Whether a trigger runs before the change of each row, or instead of it.
  [[nodiscard]] bool has_early_row_trigger() const {
    return has_trigger(kBeforeTrigger | kRowTrigger, get_row_events(events)) ||
           has_trigger(kInsteadTrigger | kRowTrigger, events);
  }
  // Whether the events at the end of the statement need the changed rows.
  [[nodiscard]] bool captures_rows() const {
    return captures_keys || relocates_moved_rows() ||
           has_trigger(kRowTrigger, get_row_events(events)) || has_transition_table();
  }
  [[nodiscard]] bool has_transition_table() const {
    return std::ranges::any_of(triggers, &TriggerDescriptor::has_transition_table,
                               &BoundTrigger::descriptor);
  }
  // Returns `expression`, which is over a stored row, for one whose generated columns are unset.
  [[nodiscard]] ExpressionPtr substitute_stored_values(const ExpressionPtr& expression) const {
    return rewrite_expression(expression, [&](const ExpressionPtr& node) {
      return node->kind == ExpressionKind::kColumn ? stored_values[node->index] : nullptr;
    });
  }
  [[nodiscard]] size_t count_change_columns() const { return (2 * relation->columns.size()) + 1; }
};

// What a modification has done with a row. The numbers are part of the plan format.
enum class ConflictOutcome : uint8_t {
  kNoConflict = 0,
  kUpdated = 1,
  // The existing row is locked, and its update awaits the BEFORE UPDATE triggers.
  kUpdatePending = 2,
  // MERGE has deleted the row.
  kDeleted = 3,
  // The update will move the row to another partition.
  kMovePending = 4,
  // The update has deleted the row from its partition, and a trigger has skipped its insertion.
  kMoveSkipped = 5,
};

// Fires triggers on the coordinator.
struct TriggerNode {
  enum class Stage : uint8_t {
    // Below the write. Runs the BEFORE ROW or INSTEAD OF triggers for each change row of its input,
    // and passes those that no trigger has skipped, with the new columns that they have returned.
    kRows,
    // Above the write. Runs the BEFORE STATEMENT triggers, and queues the
    // AFTER triggers. The input has change rows if TriggerSet::captures_rows.
    kStatement,
  };
  Stage stage = Stage::kStatement;
  std::shared_ptr<const TriggerSet> triggers;
  // The last columns of the input that it outputs. With 0, there are no output rows.
  uint32_t output_column_count = 0;
  // For kRows.
  TriggerType event = 0;
};

}  // namespace tessera
