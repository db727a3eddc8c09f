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
};

// Plans the insertion of all rows of `source` into `target`, which has the same columns.
std::shared_ptr<const StatementPlan> plan_relation_copy(RelationDescriptor source,
                                                        RelationDescriptor target);

}  // namespace tessera
