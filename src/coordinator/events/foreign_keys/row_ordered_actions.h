#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "sql/plan/statement_events.h"

namespace tessera {

struct SessionContext;

// The referential actions of one statement that an AFTER ROW trigger could observe. They run for
// one row at a time, between the triggers, instead of as a batch.
class RowOrderedActions {
 public:
  // Takes those actions out of `events`, with the checks that depend on them.
  RowOrderedActions(SessionContext& session, StatementEvents& events, bool has_modifying_cte);

  [[nodiscard]] bool has_actions() const { return !keys_.empty(); }
  [[nodiscard]] bool has_actions(const RelationDescriptor& table) const;
  // `row` is from the TriggerEvents::rows of `table`.
  Task<> enforce_row(const RelationDescriptor& table, std::span<const Value> row);
  // Call it after the last row.
  Task<> check_referencing_writes();

 private:
  struct Key {
    // Without values.
    ReferenceChange change;
    // For ON UPDATE CASCADE, the encoded old keys whose referencing rows still have them.
    std::set<std::string> pending_old_keys;
  };

  Task<> enforce_changes(std::vector<ReferenceChange> changes);

  SessionContext& session_;
  std::vector<Key> keys_;
  std::vector<ReferenceChange> referencing_writes_;
};

}  // namespace tessera
