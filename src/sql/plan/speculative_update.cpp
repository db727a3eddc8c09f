#include "sql/plan/speculative_update.h"

#include <algorithm>

#include "sql/plan/interval_evaluation.h"
#include "sql/plan/plan_traversal.h"

namespace tessera {
namespace {

// Random values are volatile, but reveal no order of execution.
bool depends_on_execution_time(const ScalarFunction& function) {
  return function.volatility == Volatility::kVolatile
             ? function.name != "random" && function.name != "gen_random_uuid"
             : function.name == "statement_timestamp";
}

bool has_expression(PlanNode& root, absl::FunctionRef<bool(const Expression&)> predicate) {
  bool is_found = false;
  for_each_expression(root.operation, [&](const ExpressionPtr& expression) {
    visit_expression(*expression, [&](const Expression& node) { is_found |= predicate(node); });
  });
  return is_found || std::ranges::any_of(root.inputs, [&](const PlanNodePtr& input) {
           return has_expression(*input, predicate);
         });
}

bool has_constant_rows(const PlanNode& node) {
  return std::holds_alternative<ProjectNode>(node.operation)
             ? has_constant_rows(*node.inputs[0])
             : std::holds_alternative<ValuesNode>(node.operation);
}

// Whether a successful execution keeps a lock on every row that its result depends on.
bool is_locked_write(const StatementPlan& plan) {
  if (plan.relations.size() != 1 || !plan.subqueries.empty() || !plan.ctes.empty() ||
      plan.has_session_calls ||
      std::ranges::any_of(plan.relations[0]->indexes, &IndexDescriptor::is_deferrable)) {
    return false;
  }
  // The foreign key checks of an INSERT lock the referenced rows.
  if (const auto* insert = std::get_if<RoutedInsertNode>(&plan.root->operation)) {
    return !insert->on_conflict && has_constant_rows(*plan.root->inputs[0]);
  }
  if (plan.changes_references || !std::holds_alternative<GatherNode>(plan.root->operation)) {
    return false;
  }
  const PlanNode& write = *plan.root->inputs[0];
  if (!std::holds_alternative<UpdateNode>(write.operation) &&
      !std::holds_alternative<DeleteNode>(write.operation)) {
    return false;
  }
  const auto* scan = std::get_if<ScanNode>(&write.inputs[0]->operation);
  return scan != nullptr && selects_one_key(*scan);
}

bool is_function_call(StatementPlan& plan) {
  return plan.has_user_calls && plan.subqueries.empty() && plan.ctes.empty() &&
         has_constant_rows(*plan.root) && !has_expression(*plan.root, [](const Expression& node) {
           return (node.session_function != nullptr && !node.user_function) ||
                  (node.function != nullptr && depends_on_execution_time(*node.function));
         });
}

bool allows_speculation(const RelationDescriptor& relation) {
  // Increments of escrow columns would ignore the claims of speculative ones.
  return std::ranges::none_of(relation.columns, [](const ColumnDescriptor& column) {
    return column.is_escrow && !column.is_dropped;
  });
}

}  // namespace

bool has_speculation_option(const RelationDescriptor& relation) {
  const auto option = relation.options.find(std::string(kSpeculationOptionName));
  return option != relation.options.end() && option->second == "true";
}

std::shared_ptr<const SpeculativeUpdate> analyze_speculative_update(const UpdateNode& update,
                                                                    const ScanNode& scan) {
  if (!scan.filter || !selects_one_key(scan)) return nullptr;
  std::vector<bool> is_changed(scan.relation->columns.size());
  for (const Assignment& assignment : update.assignments)
    is_changed[assignment.column_index] = true;
  auto increment = analyze_increment(update, scan, is_changed);
  if (!increment || !can_evaluate_intervals(*scan.filter, is_changed)) return nullptr;

  SpeculativeUpdate result{.increment = std::move(*increment)};
  bool reads_row_identity = false;
  const auto add_read_columns = [&](const ExpressionPtr& expression) {
    visit_expression(*expression, [&](const Expression& node) {
      if (node.kind != ExpressionKind::kColumn) return;
      if (node.index >= is_changed.size()) {
        reads_row_identity = true;
      } else if (!is_changed[node.index]) {
        result.read_columns |= get_column_bit(node.index);
      }
    });
  };
  add_read_columns(scan.filter);
  std::ranges::for_each(update.returning, add_read_columns);
  std::ranges::for_each(result.increment.affected_checks, add_read_columns);
  for (const EscrowUpdate::Change& change : result.increment.changes) {
    const TypeId type = scan.relation->columns[change.column_index].type.id;
    if (!is_integer_type(type) && type != TypeId::kNumeric) return nullptr;
    result.changed_columns |= get_column_bit(change.column_index);
    add_read_columns(change.operand);
  }
  if (reads_row_identity) return nullptr;
  return std::make_shared<const SpeculativeUpdate>(std::move(result));
}

SpeculationTraits analyze_speculation_traits(StatementPlan& plan) {
  if (is_function_call(plan)) return {.is_function_call = true};
  if (!is_locked_write(plan) || has_expression(*plan.root, [](const Expression& node) {
        return node.function != nullptr && depends_on_execution_time(*node.function);
      })) {
    return {};
  }
  const PlanNode& write = *plan.root->inputs[0];
  const auto* update = std::get_if<UpdateNode>(&write.operation);
  // Revalidation executes an increment again, so it must be deterministic.
  if (update == nullptr || !allows_speculation(*plan.relations[0]) ||
      !analyze_speculative_update(*update, *find_scan(write)) ||
      has_expression(*plan.root, [](const Expression& node) {
        return node.volatility == Volatility::kVolatile;
      })) {
    return {.role = SpeculationRole::kLockedWrite};
  }
  const Fragment& fragment = std::get<GatherNode>(plan.root->operation).fragment;
  return {.role = SpeculationRole::kIncrement,
          .has_table_option = has_speculation_option(*plan.relations[0]),
          .statement_hash = std::hash<std::string>()(fragment.program)};
}

}  // namespace tessera
