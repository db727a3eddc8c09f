#pragma once

#include <span>
#include <vector>

#include "sql/planner/join_graph.h"

namespace tessera {

// What the reader of a join needs.
struct JoinGoal {
  // If not empty, it needs only the first `row_limit` rows in this order.
  std::span<const SortKey> order{};
  double row_limit = 0;
  // It also needs the rows that equal the last of those in `order`.
  bool needs_ties = false;
  // The workers would send only aggregates or the top rows of a result that they have.
  bool is_reduced = false;
  bool allows_broadcasts = false;
  // If not null, the member that must be first.
  const BoundFromItem* first_item = nullptr;
};

struct JoinStep {
  const BoundFromItem* item = nullptr;
  // The expected rows of the earlier members' join.
  double left_row_count = 0;
  bool is_broadcast = false;
  // For all of the join's rows, reading the whole table once is cheaper than lookups.
  bool prefers_whole_table = false;
};

// The logical plan of a join: each member is joined to the result of those before it.
struct JoinOrder {
  // The first member is inner, or a semi-join for which can_start_with_semi_join holds.
  std::vector<JoinStep> steps;
  // If not 0, the first member is read in the goal's order, and this many of its rows are expected
  // to suffice.
  double ordered_row_count = 0;
  // Has the columns of all members.
  RowEstimate clause{};
};

// Returns the order with the least estimated cost.
JoinOrder choose_join_order(const JoinGraph& graph, const JoinGoal& goal,
                            const PlanningContext& context);

}  // namespace tessera
