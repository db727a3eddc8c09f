#include "sql/planner/access_paths.h"

#include <absl/algorithm/container.h>

#include "catalog/table_indexes.h"
#include "sql/binder/index_definition.h"
#include "sql/executor/restrictions.h"
#include "sql/plan/plan_traversal.h"
#include "sql/planner/conditions.h"
#include "sql/planner/scan_methods.h"

namespace tessera {
namespace {

// Any method is fast for a small table, so it keeps the one that is likely to suit it once it
// grows.
constexpr double kMaxSmallRowCount = 1000;

// What the operators above a node tell about it.
struct Position {
  // A Limit that counts the node's rows, or those of them that can be locked.
  const LimitNode* limit = nullptr;
  // Of a Distinct between `limit` and the node, or 0.
  size_t distinct_key_count = 0;
  // Below a PagedRead: the expected first value of its limit variable.
  double page_limit = 0;
  // The node's first Scan selects the shards of its fragment, and the others need no other shards.
  bool selects_shards = false;
  // A cursor returns the node's rows as they come.
  bool is_cursor_source = false;
};

// The rows of a cursor for which its plan is optimized.
constexpr double kFirstCursorRowCount = 128;

bool has_key_set(std::span<const ColumnRestriction> restrictions, const JoinNode& join) {
  return absl::c_any_of(restrictions, [&](const ColumnRestriction& restriction) {
    return is_key_set(restriction) &&
           std::ranges::count(join.keys, restriction.subquery_index, &JoinKey::key_set_index) > 0;
  });
}

// Whether the tree `node` reads only the index entries that the key sets of `join` select.
bool is_index_lookup(const PlanNode& node, const JoinNode& join) {
  if (const auto* scan = std::get_if<ScanNode>(&node.operation)) {
    return scan->index && has_key_set(scan->index->restrictions, join);
  }
  const auto* inner_join = std::get_if<JoinNode>(&node.operation);
  return (inner_join != nullptr ? inner_join->is_lookup : node.inputs.size() == 1) &&
         is_index_lookup(*node.inputs[0], join);
}

// Whether `assignments` can change the entries of `index`.
bool is_affected(const BoundIndex& index, const RelationDescriptor& table,
                 std::span<const Assignment> assignments) {
  return absl::c_any_of(assignments, [&](const Assignment& assignment) {
    return table.is_key_column(assignment.column_index) ||
           has_input_column(index, assignment.column_index);
  });
}

class IndexPlanner {
 public:
  explicit IndexPlanner(const Estimator& estimator) : estimator_(estimator) {}

  void plan_node(PlanNodePtr& node, Position position = {}) {
    PlanOperation& operation = node->operation;
    if (auto* scan = std::get_if<ScanNode>(&operation)) {
      plan_scan(*scan, {}, position);
      return;
    }
    if (std::holds_alternative<SortNode>(operation) && plan_sorted_scan(node, position)) return;
    if (plan_extreme_value(*node, position) || plan_group_limit(node, position)) return;
    attach_maintained_indexes(*node);
    if (const auto* read = std::get_if<PagedReadNode>(&operation)) {
      const LimitNode* limit = position.limit;
      position.page_limit = read->get_source_limit(
          std::max<double>(read->min_row_count,
                           limit != nullptr ? count_limited_rows(limit->count, limit->offset) : 0));
    }
    auto* join = std::get_if<JoinNode>(&operation);
    if (const auto* limit = std::get_if<LimitNode>(&operation)) {
      position.limit = limit->count ? limit : nullptr;
      position.distinct_key_count = 0;
    } else if (const auto* distinct = std::get_if<DistinctNode>(&operation)) {
      position.distinct_key_count = distinct->keys.size();
    } else if (!std::holds_alternative<ProjectNode>(operation) &&
               !std::holds_alternative<LockNode>(operation)) {
      position.limit = nullptr;
    }
    position.is_cursor_source &= std::holds_alternative<ProjectNode>(operation) ||
                                 std::holds_alternative<GatherNode>(operation);
    if (std::holds_alternative<GatherNode>(operation)) position.selects_shards = true;
    if (join != nullptr && join->kind == JoinKind::kFull) position.selects_shards = false;
    for (PlanNodePtr& input : node->inputs) plan_node(input, std::exchange(position, {}));
    if (join != nullptr && join->allows_lookup)
      join->is_lookup |= is_index_lookup(*node->inputs[1], *join);
  }

 private:
  // Returns the number of leading keys of `order` by which the rows are then sorted.
  uint32_t plan_scan(ScanNode& scan, const OrderRequest& order, Position position) {
    const RelationDescriptor& table = *scan.relation;
    if (scan.reads_input_keys ||
        (table.indexes.empty() && order.keys.empty() && !has_global_primary_key(table))) {
      return 0;
    }
    ScanMethods methods(scan.relation, scan.filter, order, position.selects_shards, estimator_);
    if (methods.has_choice() &&
        estimator_.estimate_table(scan.relation).row_count > kMaxSmallRowCount)
      methods.use_statistics();
    return methods.apply_best_method(scan);
  }

  // Returns false, without any change, unless the input of the Sort `node` is a Scan below any
  // Projects and Distincts, which keep its order.
  bool plan_sorted_scan(PlanNodePtr& node, Position position) {
    auto& sort = std::get<SortNode>(node->operation);
    std::vector<SortKey> keys = sort.keys;
    PlanNode* input = node->inputs[0].get();
    for (;; input = input->inputs[0].get()) {
      if (std::holds_alternative<DistinctNode>(input->operation)) {
        position.distinct_key_count = keys.size();
        continue;
      }
      const auto* project = std::get_if<ProjectNode>(&input->operation);
      if (project == nullptr) break;
      for (SortKey& key : keys) {
        key.expression = replace_columns(key.expression, [&](const Expression& column) {
          return project->expressions[column.index];
        });
      }
    }
    auto* scan = std::get_if<ScanNode>(&input->operation);
    if (scan == nullptr) return false;
    const LimitNode* limit = position.limit;
    const bool is_single_shard = is_single_shard_scan(*scan);
    if (!is_single_shard && (limit == nullptr || !limit->is_partial)) return false;
    OrderRequest order{keys};
    if (position.is_cursor_source && position.distinct_key_count == 0)
      order.row_limit = kFirstCursorRowCount;
    if (limit != nullptr)
      order = {keys, count_limited_rows(limit->count, limit->offset), position.distinct_key_count};
    if (limit != nullptr && limit->marks_last_row) {
      order.row_limit = position.page_limit;
      if (!is_single_shard) scan->page_limit = limit->count;
    }
    sort.presorted_key_count = plan_scan(*scan, order, position);
    if (sort.presorted_key_count > 0 && sort.presorted_key_count == keys.size())
      node = PlanNodePtr(std::move(node->inputs[0]));
    return true;
  }

  // Returns false unless `node` is a Limit that counts groups, whose input is a Sort of a Scan.
  // Removes that Sort, and also the Limit unless an index provides the order.
  bool plan_group_limit(PlanNodePtr& node, Position position) {
    auto* limit = std::get_if<LimitNode>(&node->operation);
    if (limit == nullptr || !limit->counts_groups) return false;
    const PlanNodePtr sort = std::move(node->inputs[0]);
    const std::vector<SortKey>& keys = std::get<SortNode>(sort->operation).keys;
    limit->tie_keys.resize(
        plan_scan(std::get<ScanNode>(sort->inputs[0]->operation),
                  {keys, count_limited_rows(limit->count, limit->offset), keys.size()}, position));
    (limit->tie_keys.empty() ? node : node->inputs[0]) = std::move(sort->inputs[0]);
    return true;
  }

  // A lone min() or max() over a Scan needs only the first value in the right order.
  // Returns false, without any change, for any other node or if no index has that order.
  bool plan_extreme_value(PlanNode& node, Position position) {
    const auto* aggregate = std::get_if<AggregateNode>(&node.operation);
    auto* scan = aggregate == nullptr ? nullptr : std::get_if<ScanNode>(&node.inputs[0]->operation);
    if (scan == nullptr || !aggregate->group_keys.empty() || aggregate->aggregates.size() != 1)
      return false;
    const AggregateCall& call = aggregate->aggregates[0];
    const bool is_maximum = call.function->name == "max";
    if ((!is_maximum && call.function->name != "min") || call.filter ||
        call.arguments[0]->volatility != Volatility::kImmutable)
      return false;
    const Expression* column = find_plain_column(*call.arguments[0]);
    const ExpressionPtr value =
        column == nullptr ? call.arguments[0] : make_column(column->index, column->type);
    ScanNode ordered_scan = *scan;
    add_conjunct(
        make_expression(ExpressionKind::kNot, TypeId::kBool,
                        {make_expression(ExpressionKind::kIsNull, TypeId::kBool, {value})}),
        ordered_scan.filter);
    const SortKey key{.expression = value, .is_descending = is_maximum};
    if (plan_scan(ordered_scan, {{&key, 1}, /*row_limit=*/1}, position) == 0) return false;
    ordered_scan.shard_row_limit = 1;
    *scan = std::move(ordered_scan);
    return true;
  }

  [[nodiscard]] IndexList list_maintained_indexes(
      const std::shared_ptr<const RelationDescriptor>& table) const {
    if (table->indexes.empty() && !has_global_primary_key(*table)) return {};
    IndexList indexes = bind_table_indexes(table, estimator_.get_context());
    std::erase_if(indexes, [](const BoundIndex& index) {
      return index.is_primary_key() && !index.is_global;
    });
    return indexes;
  }

  void attach_maintained_indexes(PlanNode& node) const {
    if (auto* insert = std::get_if<RoutedInsertNode>(&node.operation)) {
      insert->indexes = list_maintained_indexes(insert->relation);
    } else if (auto* deletion = std::get_if<DeleteNode>(&node.operation)) {
      deletion->indexes = list_maintained_indexes(find_scan(node)->relation);
    } else if (auto* update = std::get_if<UpdateNode>(&node.operation)) {
      const auto& table = find_scan(node)->relation;
      update->indexes = list_maintained_indexes(table);
      std::erase_if(update->indexes, [&](const BoundIndex& index) {
        return !is_affected(index, *table, update->assignments);
      });
    }
  }

  const Estimator& estimator_;
};

}  // namespace

void apply_indexes(StatementDefinition& definition, const Estimator& estimator, bool is_cursor) {
  IndexPlanner planner(estimator);
  planner.plan_node(definition.root, {.is_cursor_source = is_cursor});
  for (Subquery& subquery : definition.subqueries) {
    if (subquery.root) planner.plan_node(subquery.root);
  }
  for (CtePlan& cte : definition.ctes) {
    if (cte.root) planner.plan_node(cte.root);
  }
}

}  // namespace tessera
