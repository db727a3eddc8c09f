#include "sql/planner/pipeline.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>

namespace tessera {
namespace {

bool is_identity_projection(std::span<const ExpressionPtr> expressions, const PlanNode& input) {
  for (size_t index = 0; index < expressions.size(); ++index) {
    const Expression& expression = *expressions[index];
    if (expression.kind != ExpressionKind::kColumn || expression.index != index) return false;
  }
  return expressions.size() == count_output_columns(input);
}

// Returns the only row of `node` if that is the source of a query without FROM, and otherwise null.
ExpressionList* find_empty_row(PlanNode& node) {
  auto* values = std::get_if<ValuesNode>(&node.operation);
  if (values == nullptr || values->rows.size() != 1 || !values->rows[0].empty()) return nullptr;
  return values->rows.data();
}

}  // namespace

Pipeline::Pipeline(PlanOperation source) : root_(make_plan_node(std::move(source))) {
  if (const ScanNode* scan = find_top_scan()) {
    location_ = is_single_shard_scan(*scan) ? Location::kOneShard : Location::kSeveralShards;
  }
}

const ScanNode* Pipeline::find_top_scan() const { return std::get_if<ScanNode>(&root_->operation); }

void Pipeline::add_operator(PlanOperation operation) {
  root_ = make_plan_node(std::move(operation), std::move(root_));
}

void Pipeline::gather_rows() {
  if (location_ == Location::kCoordinator) return;
  add_operator(GatherNode{});
  location_ = Location::kCoordinator;
}

void Pipeline::gather_columns(const ExpressionUses& uses) {
  if (location_ == Location::kCoordinator) return;
  ProjectNode projection;
  absl::flat_hash_map<uint32_t, ExpressionPtr> gathered_columns;
  for (ExpressionPtr* use : uses) {
    *use = rewrite_expression(*use, [&](const ExpressionPtr& node) -> ExpressionPtr {
      if (node->kind != ExpressionKind::kColumn) return nullptr;
      ExpressionPtr& column = gathered_columns[node->index];
      if (column == nullptr) {
        column = make_column(projection.expressions.size(), node->type);
        projection.expressions.push_back(node);
      }
      return column;
    });
  }
  add_operator(std::move(projection));
  gather_rows();
}

void Pipeline::filter_rows(ExpressionPtr condition, ExpressionUses later_uses) {
  if (needs_coordinator(*condition)) {
    later_uses.push_back(&condition);
    gather_columns(later_uses);
  }
  add_operator(FilterNode{std::move(condition)});
}

void Pipeline::project_rows(ExpressionList expressions) {
  if (absl::c_any_of(expressions, [](const auto& output) { return needs_coordinator(*output); })) {
    gather_columns(list_uses(expressions));
  }
  if (is_identity_projection(expressions, *root_)) return;
  if (ExpressionList* row = find_empty_row(*root_)) {
    *row = std::move(expressions);
  } else {
    add_operator(ProjectNode{std::move(expressions)});
  }
}

void Pipeline::compute_uses(const ExpressionUses& uses) {
  ExpressionList expressions;
  for (ExpressionPtr* use : uses) {
    expressions.push_back(std::exchange(*use, make_column(expressions.size(), (*use)->type)));
  }
  project_rows(std::move(expressions));
}

PlanNodePtr Pipeline::take_root() {
  gather_rows();
  return std::move(root_);
}

bool needs_coordinator(const Expression& expression) {
  if (!expression.contains_kind(ExpressionKind::kSessionCall) || expression.is_row_independent()) {
    return false;
  }
  return expression.kind == ExpressionKind::kSessionCall ||
         absl::c_any_of(expression.children,
                        [](const ExpressionPtr& child) { return needs_coordinator(*child); });
}

ExpressionUses list_uses(std::span<ExpressionPtr> expressions) {
  ExpressionUses uses;
  for (ExpressionPtr& expression : expressions) uses.push_back(&expression);
  return uses;
}

ExpressionUses list_uses(AggregateNode& grouping) {
  ExpressionUses uses = list_uses(grouping.group_keys);
  for (AggregateCall& aggregate : grouping.aggregates) {
    for (ExpressionPtr& argument : aggregate.arguments) uses.push_back(&argument);
    if (aggregate.filter) uses.push_back(&aggregate.filter);
  }
  return uses;
}

}  // namespace tessera
