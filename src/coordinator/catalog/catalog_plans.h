#pragma once

#include <memory>

#include "sql/executor/plan.h"

namespace tessera {

// The catalog is a built-in table on shard 0 with one row per user table: its name (text, the
// primary key) and its encoded RelationDescriptor (bytea). These are the plans that access it. In
// each one, $1 is the name and $2 the descriptor; the queries return the descriptor.
struct CatalogPlans {
  CatalogPlans();

  std::shared_ptr<const StatementPlan> select_row;
  std::shared_ptr<const StatementPlan> lock_row;
  std::shared_ptr<const StatementPlan> insert_row;
  std::shared_ptr<const StatementPlan> update_row;
  std::shared_ptr<const StatementPlan> delete_row;

  // A second built-in table has the state of each sequence that has been used, by its id ($1): the
  // number of setval calls, a base value, and how many values from there on have been reserved.
  // Reserves $3 values, initially from base $2, and returns the three columns.
  std::shared_ptr<const StatementPlan> reserve_sequence_values;
  // Sets the base to $2 and the reserved count to $3.
  std::shared_ptr<const StatementPlan> reset_sequence;
  std::shared_ptr<const StatementPlan> select_sequence_reset_count;
};

// Plans the insertion of all rows of `source` into `target`, which has the same columns.
std::shared_ptr<const StatementPlan> plan_relation_copy(RelationDescriptor source,
                                                        RelationDescriptor target);

}  // namespace tessera
