#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "sql/plan/index_nodes.h"
#include "sql/plan/statement_events.h"

namespace tessera {

struct SessionContext;

// Divides the key events of one statement among its changed rows, so that they can run between the
// rows' triggers. Each `row` is from the TriggerEvents::rows of `table`.
class RowKeyEvents {
 public:
  // The operations of `unique_keys` are not spilled.
  RowKeyEvents(SessionContext& session, std::vector<ReferenceChange> changes,
               std::vector<DeferrableKeyWrites> unique_keys);

  [[nodiscard]] bool is_empty() const { return foreign_keys_.empty() && unique_keys_.empty(); }
  // Throws 0A000 if a cascade would move the referencing rows of a later row.
  std::vector<ReferenceChange> take_reference_changes(const RelationDescriptor& table,
                                                      std::span<const Value> row);
  Task<std::vector<DeferrableKeyWrites>> take_unique_keys(const RelationDescriptor& table,
                                                          std::span<const Value> row);
  // Returns the operations that no row has taken, such as those of a row that has only moved.
  std::vector<DeferrableKeyWrites> take_remaining_unique_keys();

 private:
  struct ForeignKeyChanges {
    // Without values.
    ReferenceChange change;
    // For ON UPDATE CASCADE, the encoded old keys whose referencing rows still have them.
    std::set<std::string> pending_old_keys{};
  };
  struct UniqueKeyWrites {
    // Without operations.
    DeferrableKeyWrites keys;
    BoundIndex index;
    // The encoded operations, by the encoded values of the index's keys.
    std::multimap<std::string, std::string> operations{};
  };

  SessionContext& session_;
  std::vector<ForeignKeyChanges> foreign_keys_;
  std::vector<UniqueKeyWrites> unique_keys_;
};

}  // namespace tessera
