#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/plan/reference_changes.h"

namespace tessera {

// The keys that a statement has written to DEFERRABLE unique constraints of `tables`.
struct DeferrableKeyWrites {
  std::vector<std::shared_ptr<const RelationDescriptor>> tables;
  // Encoded kVerify operations (index_entries.h).
  std::string operations;
  std::vector<SpilledBlock> spilled_operations;

  [[nodiscard]] bool is_empty() const { return operations.empty() && spilled_operations.empty(); }
};

// What the session must do once a statement has made all of its changes.
struct StatementEvents {
  DeferrableKeyWrites deferrable_keys;
  std::vector<ReferenceChange> reference_changes;
};

}  // namespace tessera
