#pragma once

#include <vector>

#include "sql/binder/bound_statement.h"
#include "sql/planner/estimator.h"

namespace tessera {

// How many rows of a query are read. A later enumerator requires more of the plan.
enum class RowDemand : uint8_t {
  kAllRows,
  // The reader can stop at any row, like a cursor.
  kSomeRows,
  // It probably stops after a few.
  kFewRows,
};

// The order that the rows of a source have without an ORDER BY of their reader (source_order.h).
enum class SourceOrder : uint8_t {
  kNone,
  // That in which a function, a VALUES list or a recursion produces them.
  kGenerated,
  // That of ORDER BY or WITH ORDINALITY.
  kSorted,
};

// What the readers of a WITH query, which are planned before it, need to know and to tell.
struct CteUse {
  bool has_side_effects = false;
  bool is_unordered = false;
  SourceOrder order = SourceOrder::kNone;
  RowDemand demand = RowDemand::kAllRows;
  // Empty for a modification.
  std::optional<RowEstimate> rows;
};

// What the planners of all queries of one statement share.
struct PlanningContext {
  Estimator estimator;
  // A planner that makes one of these part of its own tree moves it out.
  std::vector<BoundSubquery> subqueries;
  std::vector<BoundCte> ctes;
  // Parallel to `subqueries`: it has become a join.
  std::vector<bool> is_decorrelated;
  // A subquery can then depend on variables that are not among its own.
  bool has_correlated_cte = false;
  uint32_t variable_count = 0;
  uint32_t work_table_count = 0;
  // The key sets of joins are numbered after `subqueries`.
  uint32_t key_set_count = 0;
  bool allows_broadcasts = false;
  // Parallel to `ctes`.
  std::vector<CteUse> cte_uses;
  // Each takes the number of a key set.
  std::vector<std::pair<uint32_t, PlanNodePtr>> broadcasts;
  // Those of the whole statement.
  SessionAccesses session_accesses{};
  // A trigger of one modification can run between two RETURNING rows of another one.
  bool has_trigger_between_rows = false;
  // Other statements can change the role or a setting between two rows of the result.
  bool can_be_suspended = false;
  // As in StatementDefinition.
  bool is_cursor = false;

  uint32_t add_key_set() { return subqueries.size() + key_set_count++; }
};

}  // namespace tessera
