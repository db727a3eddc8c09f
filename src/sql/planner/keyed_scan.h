#pragma once

#include <memory>
#include <vector>

#include "sql/planner/conditions.h"
#include "sql/planner/planning_context.h"

namespace tessera {

// Builds the Scan below a KeyedGather, which locks one table's rows that a join or a condition with
// subqueries has selected. Whatever does not come from the locked row is computed on the
// coordinator and sent with its key, so a worker can evaluate a concurrently updated row again, as
// PostgreSQL does. If such a value was computed from a column that has since changed, the statement
// gets a recheck error.
class KeyedScanBuilder {
 public:
  // The table's columns start at `first_column` of the FROM clause. `where` can be null.
  KeyedScanBuilder(std::shared_ptr<const RelationDescriptor> relation, uint32_t first_column,
                   const ExpressionPtr& where, PlanningContext& context);

  // Both return `expression`, which is over the FROM clause, as one over the Scan's row.
  // localize_columns leaves subplans in it.
  ExpressionPtr localize_columns(const ExpressionPtr& expression);
  // With `changes_settings`, the coordinator evaluates all that can depend on a setting.
  ExpressionPtr localize_expression(const ExpressionPtr& expression, bool changes_settings = false);
  // Requires the table's columns in `expression` to be unchanged when the row is locked.
  void guard_columns(const ExpressionPtr& expression);
  // If the filter uses input `input_index` only as the bound of one inequality, returns the min or
  // max that selects the least restrictive bound. Otherwise returns nullptr.
  [[nodiscard]] const AggregateFunction* find_bound_aggregate(size_t input_index) const;

  // Returns a fragment that locks the rows and outputs the columns of their newest versions that
  // `uses` need, which then refer to those. The row identity stays that of the snapshot.
  // `key_change_condition` is that of the LockNode, over the FROM clause, and can be null.
  PlanNodePtr take_locking_fragment(const ExpressionPtr& key_change_condition,
                                    const ExpressionUses& uses);

  // The columns of the KeyedGather's input, over the FROM clause.
  ExpressionList& get_inputs() { return inputs_; }
  PlanNodePtr take_scan() { return make_plan_node(std::move(scan_)); }

 private:
  [[nodiscard]] bool is_table_column(uint32_t index) const;
  // Returns the variable that has the value of `expression`.
  ExpressionPtr add_input(const ExpressionPtr& expression);

  ScanNode scan_;
  uint32_t first_column_;
  PlanningContext& context_;
  ExpressionList inputs_;
  // By column index.
  ColumnSet column_variables_;
};

// Returns the shard and key columns of the table at `first_column`.
ExpressionList make_row_identity(const RelationDescriptor& relation, uint32_t first_column);
// Returns all columns of a Scan of `relation`.
ExpressionList list_scan_columns(const RelationDescriptor& relation);

}  // namespace tessera
