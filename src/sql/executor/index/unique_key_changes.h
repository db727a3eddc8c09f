#pragma once

#include <memory>

#include "sql/executor/index/index_entries.h"
#include "sql/executor/spill/row_spool.h"

namespace tessera {

// PostgreSQL checks a unique key when it writes the row, so a row can take another row's key only
// after that row has changed. A statement that spans shards frees its keys before it takes any.
// This class then verifies that some order of the rows has the same result:
//
//   INSERT ... ON CONFLICT    the order of the input
//   UPDATE of one table       the order of the primary key, as on a single shard
//   any other UPDATE          any order, so only a cycle is a violation
//
// The last case includes a table without a primary key, and the other unique keys of moving rows.
class UniqueKeyChanges {
 public:
  explicit UniqueKeyChanges(ExecutionContext& context) : context_(context) {}

  // `operation` is a kFreeKey or a kTakeKey.
  void add_change(const GlobalEntryOperation::Encoded& operation);
  // Call it after adding a batch of changes.
  Task<> enforce_budget();
  [[nodiscard]] bool has_changes() const { return changes_ != nullptr; }
  // Removes the changes. Throws 23505 if no permitted order of their rows exists.
  Task<> verify_row_order();

 private:
  ExecutionContext& context_;
  std::unique_ptr<BudgetedSpool> changes_;
  bool has_freed_key_ = false;
};

}  // namespace tessera
