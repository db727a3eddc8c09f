#pragma once

#include <vector>

#include "sql/binder/bound_statement.h"

namespace tessera {

// What the planners of all queries of one statement share.
struct PlanningContext {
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
  // The next query to be planned locks rows as a cursor or an enclosing LIMIT requests them.
  bool locks_on_demand = false;
  // Each takes the number of a key set.
  std::vector<std::pair<uint32_t, PlanNodePtr>> broadcasts;

  uint32_t add_key_set() { return subqueries.size() + key_set_count++; }
};

}  // namespace tessera
