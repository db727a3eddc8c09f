#pragma once

#include <absl/functional/function_ref.h>

#include "sql/plan/plan.h"

namespace tessera {

// Combines lambdas into one visitor for std::visit.
template <typename... Visitors>
struct Overloaded : Visitors... {
  using Visitors::operator()...;
};
template <typename... Visitors>
Overloaded(Visitors...) -> Overloaded<Visitors...>;

// Calls `visitor` for each expression that `operation` evaluates, except null ones.
void for_each_expression(PlanOperation& operation, absl::FunctionRef<void(ExpressionPtr&)> visitor);

// The same for the operations of all trees of `plan`.
void visit_plan_expressions(const StatementPlan& plan,
                            absl::FunctionRef<void(const Expression&)> visitor);

// Returns the kSessionCall expressions of all trees of `plan`.
std::vector<const Expression*> list_session_calls(const StatementPlan& plan);

// Returns `operation` if it is a Join or a LateralJoin, and otherwise nullptr.
JoinDefinition* find_join(PlanOperation& operation);

// Returns the indexes whose entries `operation` writes on a worker, or nullptr.
const IndexList* find_maintained_indexes(const PlanOperation& operation);
// Whether the worker that runs `operation` can send GlobalEntryOperations to the coordinator.
bool changes_global_indexes(const PlanNode& node);
// Whether `update` can move a row of `relation` to another shard.
bool can_relocate_rows(const RelationDescriptor& relation, const UpdateNode& update);

// Returns the Scan at the end of the chain of first inputs that starts at `node`, or nullptr.
const ScanNode* find_scan(const PlanNode& node);

// Sets the columns that the Scans of the fragment `root` must decode.
void select_scan_columns(PlanNode& root);

}  // namespace tessera
