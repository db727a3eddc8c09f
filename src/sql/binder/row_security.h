#pragma once

#include "sql/binder/statement_state.h"

// Adds the conditions of row security policies to statements. All functions throw SqlError.
namespace tessera {

// Whether policies restrict `table` for `view`, or with null for the statement itself.
bool is_table_restricted(const BindingContext& context, const RelationDescriptor* view,
                         const RelationDescriptor& table);

// Returns the visible rows of `table`, with the same columns. The rows that a locking clause
// selects must be updatable too.
BoundSource restrict_table(StatementState& state, BoundTable table, bool is_locked);

// `privileges` are those that the modification of `table` through `view` needs.
BoundPolicies bind_write_policies(StatementState& state, const RelationDescriptor* view,
                                  const RelationDescriptor& table, Privileges privileges);

// Each is null, or is true or raises an error.
struct MergePolicies {
  // For the existing rows.
  ExpressionPtr updated_row_check;
  ExpressionPtr deleted_row_check;
  // For the new rows.
  ExpressionPtr insert_check;
  ExpressionPtr update_check;
};
MergePolicies bind_merge_policies(StatementState& state, const RelationDescriptor& table,
                                  TriggerType events, bool reads_rows);

// Returns the stored form of `condition`, which uses `names`, and adds its references to `table`.
ViewDefinition define_policy_condition(const BindingContext& context,
                                       const ast::Expression& condition,
                                       std::vector<ast::TableName> names,
                                       RelationDescriptor& table);

}  // namespace tessera
