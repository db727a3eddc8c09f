#include "sql/planner/pipeline.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>

#include "sql/executor/restrictions.h"
#include "sql/plan/plan_traversal.h"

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

const ColumnRestriction* find_distribution_restriction(const ScanNode& scan) {
  return find_restriction(scan, scan.relation->placement.distribution_column);
}

// Whether two scans that each read one shard always read the same one.
bool is_same_shard(const ScanNode& left, const ScanNode& right) {
  if (!left.relation->is_hash_distributed() || !right.relation->is_hash_distributed()) {
    return left.relation->placement == right.relation->placement;
  }
  // A value can be out of range for only one of two different types.
  const auto get_type = [](const ScanNode& scan) {
    return scan.relation->columns[scan.relation->placement.distribution_column].type.id;
  };
  return get_type(left) == get_type(right) &&
         are_expressions_equal(*find_distribution_restriction(left)->equal_values[0],
                               *find_distribution_restriction(right)->equal_values[0]);
}

}  // namespace

Pipeline::Pipeline(PlanOperation source) : root_(make_plan_node(std::move(source))) {
  if (const ScanNode* scan = find_top_scan()) {
    location_ = is_single_shard_scan(*scan) ? Location::kOneShard : Location::kSeveralShards;
    if (scan->relation->is_hash_distributed()) {
      distribution_columns_.push_back(scan->relation->placement.distribution_column);
    }
  }
}

Pipeline::Pipeline(PlanOperation operation, std::vector<Pipeline> inputs)
    : root_(make_plan_node(std::move(operation))) {
  for (Pipeline& input : inputs) root_->inputs.push_back(input.take_root());
}

// A fragment runs on the shards that its first scan selects, which is that of the left input.
bool Pipeline::is_colocated(const JoinNode& join, const Pipeline& right) const {
  if (location_ == Location::kCoordinator || right.location_ == Location::kCoordinator ||
      (join.condition && needs_coordinator(*join.condition))) {
    return false;
  }
  const ScanNode& scan = *find_scan(*root_);
  if (location_ == Location::kOneShard && right.location_ == Location::kOneShard &&
      is_same_shard(scan, *find_scan(*right.root_))) {
    return true;
  }
  if (join.kind == JoinKind::kFull && can_omit_shards(scan)) return false;
  return absl::c_any_of(join.keys, [&](const JoinKey& key) {
    return is_distribution_column(*key.left) && right.is_distribution_column(*key.right);
  });
}

Pipeline Pipeline::join_rows(JoinNode join, Pipeline left, Pipeline right) {
  if (!std::holds_alternative<BroadcastScanNode>(right.root_->operation) &&
      !left.is_colocated(join, right)) {
    left.gather_rows();
    right.gather_rows();
  }
  // A column that the join can replace with NULL no longer tells the shard.
  auto pair_columns = std::exchange(left.distribution_columns_, {});
  if (join.kind == JoinKind::kFull) pair_columns.clear();
  if (join.kind == JoinKind::kInner) {
    for (const uint32_t index : right.distribution_columns_) {
      pair_columns.push_back(count_output_columns(*left.root_) + index);
    }
  }
  for (uint32_t index = 0; index < join.output_columns.size(); ++index) {
    if (absl::c_linear_search(pair_columns, join.output_columns[index])) {
      left.distribution_columns_.push_back(index);
    }
  }
  left.root_ = make_plan_node(std::move(join), std::move(left.root_), std::move(right.root_));
  return left;
}

bool Pipeline::is_distribution_column(const Expression& expression) const {
  const Expression* column = find_plain_column(expression);
  return column != nullptr && absl::c_linear_search(distribution_columns_, column->index);
}

void Pipeline::project_distribution_columns(const ExpressionList& expressions) {
  decltype(distribution_columns_) columns;
  for (uint32_t index = 0; index < expressions.size(); ++index) {
    if (is_distribution_column(*expressions[index])) columns.push_back(index);
  }
  distribution_columns_ = std::move(columns);
}

const ScanNode* Pipeline::find_top_scan() const { return std::get_if<ScanNode>(&root_->operation); }

ExpressionPtr Pipeline::add_row_probe(RowLockMode mode) {
  std::get<ScanNode>(root_->operation).probed_lock_mode = mode;
  return make_column(count_output_columns(*root_) - 1, TypeId::kInt8);
}

void Pipeline::add_operator(PlanOperation operation) {
  if (const auto* project = std::get_if<ProjectNode>(&operation)) {
    project_distribution_columns(project->expressions);
  } else if (const auto* aggregate = std::get_if<AggregateNode>(&operation)) {
    project_distribution_columns(aggregate->list_common_keys());
  }
  root_ = make_plan_node(std::move(operation), std::move(root_));
}

void Pipeline::add_keyed_gather(KeyedGatherNode gather, PlanNodePtr fragment) {
  PlanNodePtr input = take_root();
  root_ = make_plan_node(std::move(gather), std::move(input), std::move(fragment));
}

void Pipeline::gather_rows() {
  if (location_ == Location::kCoordinator) return;
  add_operator(GatherNode{});
  location_ = Location::kCoordinator;
  distribution_columns_.clear();
}

ExpressionList Pipeline::renumber_columns(const ExpressionUses& uses) {
  ExpressionList columns;
  absl::flat_hash_map<uint32_t, ExpressionPtr> gathered_columns;
  for (ExpressionPtr* use : uses) {
    *use = rewrite_expression(*use, [&](const ExpressionPtr& node) -> ExpressionPtr {
      if (node->kind != ExpressionKind::kColumn) return nullptr;
      ExpressionPtr& column = gathered_columns[node->index];
      if (column == nullptr) {
        column = make_column(columns.size(), node->type);
        columns.push_back(node);
      }
      return column;
    });
  }
  return columns;
}

void Pipeline::gather_columns(const ExpressionUses& uses) {
  if (location_ == Location::kCoordinator) return;
  add_operator(ProjectNode{renumber_columns(uses)});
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

void Pipeline::compute_uses(const ExpressionUses& uses, const ExpressionUses& later_uses) {
  ExpressionList expressions = renumber_columns(later_uses);
  for (ExpressionPtr* use : uses) {
    const size_t index = absl::c_find_if(expressions,
                                         [&](const ExpressionPtr& other) {
                                           return other->volatility != Volatility::kVolatile &&
                                                  are_expressions_equal(*other, **use);
                                         }) -
                         expressions.begin();
    if (index == expressions.size()) expressions.push_back(*use);
    *use = make_column(index, (*use)->type);
  }
  project_rows(std::move(expressions));
}

PlanNodePtr Pipeline::take_root() {
  gather_rows();
  return std::move(root_);
}

}  // namespace tessera
