#include "sql/planner/select_planner.h"

#include <absl/algorithm/container.h>

#include "common/sql_error.h"
#include "sql/planner/pipeline.h"
#include "sql/planner/restrictions.h"
#include "sql/planner/rewrites.h"

namespace tessera {
namespace {

using Location = Pipeline::Location;

[[noreturn]] void throw_unsupported_locking(std::string_view construct) {
  throw SqlError(SqlState::kFeatureNotSupported, "FOR UPDATE with {} is not supported", construct);
}

// Removes the conjuncts that need the coordinator from `condition`, which can become null, and
// returns their conjunction or null.
ExpressionPtr split_coordinator_conjuncts(ExpressionPtr& condition) {
  if (condition == nullptr || !needs_coordinator(*condition)) return nullptr;
  if (condition->kind != ExpressionKind::kAnd) return std::move(condition);
  ExpressionList worker_conjuncts;
  ExpressionList coordinator_conjuncts;
  for (const ExpressionPtr& conjunct : condition->children) {
    (needs_coordinator(*conjunct) ? coordinator_conjuncts : worker_conjuncts).push_back(conjunct);
  }
  condition = make_conjunction(std::move(worker_conjuncts));
  return make_conjunction(std::move(coordinator_conjuncts));
}

// Whether each group of `grouping`, whose input is `scan`, is within one shard.
bool is_grouped_by_shard(const AggregateNode& grouping, const ScanNode* scan) {
  if (scan == nullptr) return false;
  return absl::c_any_of(grouping.group_keys, [&](const ExpressionPtr& key) {
    return key->kind == ExpressionKind::kColumn &&
           key->index == scan->relation->placement.distribution_column;
  });
}

// Adds the operators of one query level, in the order of evaluation.
class SelectPlanner {
 public:
  explicit SelectPlanner(BoundSelect& select) : select_(select), pipeline_(plan_source(select)) {}

  // The result can still be on the workers, unless the query has an order that they cannot keep.
  Pipeline plan_clauses() {
    if (select_.where) {
      pipeline_.filter_rows(select_.where, select_.grouping ? list_uses(*select_.grouping)
                                                            : list_uses(select_.outputs));
    }
    if (select_.grouping) plan_grouping(*select_.grouping);
    if (select_.having) pipeline_.filter_rows(select_.having, list_uses(select_.outputs));
    if (select_.is_distinct) plan_distinct();
    if (select_.lock_policy) {
      plan_locking(*select_.lock_policy);
    } else {
      plan_order();
    }
    if (has_limit()) pipeline_.add_operator(LimitNode{select_.limit, select_.offset});
    select_.outputs.resize(select_.columns.size());
    pipeline_.project_rows(std::move(select_.outputs));
    // An enclosing query must not run above the locks: its LIMIT would apply to each worker.
    if (select_.lock_policy) pipeline_.gather_rows();
    return std::move(pipeline_);
  }

 private:
  // Leaves in `select.where` the conditions that the source does not evaluate.
  static Pipeline plan_source(BoundSelect& select) {
    if (auto* table = std::get_if<BoundTable>(&select.source)) {
      ExpressionPtr filter = std::move(select.where);
      select.where = split_coordinator_conjuncts(filter);
      if (select.lock_policy && select.where)
        throw_unsupported_locking("a session function in WHERE");
      return Pipeline(build_scan(std::move(table->relation), std::move(filter)));
    }
    if (auto* subquery = std::get_if<std::unique_ptr<BoundSelect>>(&select.source)) {
      if (select.lock_policy) throw_unsupported_locking("this subquery in FROM");
      return SelectPlanner(**subquery).plan_clauses();
    }
    if (auto* table = std::get_if<VirtualTableNode>(&select.source)) {
      if (select.lock_policy) throw_unsupported_locking("a system view");
      return Pipeline(std::move(*table));
    }
    // Computed rows have nothing to lock.
    select.lock_policy.reset();
    if (auto* values = std::get_if<ValuesNode>(&select.source)) return Pipeline(std::move(*values));
    if (auto* copy = std::get_if<CopySourceNode>(&select.source)) return Pipeline(*copy);
    return Pipeline(std::get<GenerateSeriesNode>(std::move(select.source)));
  }

  [[nodiscard]] bool is_on_several_shards() const {
    return pipeline_.get_location() == Location::kSeveralShards;
  }
  [[nodiscard]] bool has_limit() const { return select_.limit || select_.offset; }

  void plan_grouping(AggregateNode& grouping) {
    const ExpressionUses uses = list_uses(grouping);
    if (absl::c_any_of(uses, [](const ExpressionPtr* use) { return needs_coordinator(**use); })) {
      guard_filtered_arguments(grouping);
      pipeline_.compute_uses(uses);
    } else if (is_on_several_shards() &&
               !is_grouped_by_shard(grouping, pipeline_.find_top_scan())) {
      if (absl::c_any_of(grouping.aggregates, [](const auto& call) { return call.is_distinct; })) {
        pipeline_.gather_columns(uses);
      } else {
        grouping.mode = AggregateMode::kPartial;
        pipeline_.add_operator(grouping);
        pipeline_.gather_rows();
        grouping.mode = AggregateMode::kFinal;
      }
    }
    pipeline_.add_operator(std::move(grouping));
  }

  // Before the arguments are projected: one must not raise an error for a row that FILTER rejects.
  static void guard_filtered_arguments(AggregateNode& grouping) {
    for (AggregateCall& aggregate : grouping.aggregates) {
      if (aggregate.filter == nullptr || aggregate.arguments.empty()) continue;
      if (aggregate.filter->volatility == Volatility::kVolatile) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       "a volatile FILTER is not supported together with a session function");
      }
      for (ExpressionPtr& argument : aggregate.arguments) {
        const DataType type = argument->type;
        argument = make_expression(ExpressionKind::kCase, type,
                                   {aggregate.filter, argument, make_constant({}, type)});
      }
    }
  }

  void plan_distinct() {
    pipeline_.compute_uses(list_uses(select_.outputs));
    pipeline_.add_operator(DistinctNode{select_.outputs});
    if (is_on_several_shards()) {
      pipeline_.gather_rows();
      pipeline_.add_operator(DistinctNode{select_.outputs});
    }
  }

  [[nodiscard]] std::vector<SortKey> list_sort_keys() const {
    std::vector<SortKey> keys;
    for (const BoundSortKey& key : select_.order_by) {
      keys.push_back({select_.outputs[key.output_index], key.is_descending, key.is_nulls_first});
    }
    return keys;
  }

  // Whether a sort key has to be computed once, in a Project, instead of by each operator.
  [[nodiscard]] bool needs_projection(const BoundSortKey& key) const {
    const Expression& expression = *select_.outputs[key.output_index];
    return expression.volatility == Volatility::kVolatile || needs_coordinator(expression);
  }

  void add_sort(std::vector<SortKey> keys) {
    const ScanNode* scan = pipeline_.find_top_scan();
    const bool is_sorted =
        keys.empty() || (scan && !is_on_several_shards() && is_scan_sorted_by(*scan, keys));
    if (!is_sorted) pipeline_.add_operator(SortNode{std::move(keys)});
  }

  // Ends where one process sees all rows, if the query has ORDER BY, LIMIT or OFFSET.
  void plan_order() {
    if (select_.order_by.empty() && !has_limit()) return;
    if (absl::c_any_of(select_.order_by, [&](const auto& key) { return needs_projection(key); })) {
      pipeline_.compute_uses(list_uses(select_.outputs));
    }
    if (is_on_several_shards()) {
      if (select_.limit && select_.limit->is_row_independent() &&
          (!select_.offset || select_.offset->is_row_independent())) {
        add_sort(list_sort_keys());
        pipeline_.add_operator(LimitNode{select_.limit, select_.offset, /*is_partial=*/true});
      }
      if (absl::c_any_of(select_.outputs,
                         [](const auto& output) { return needs_coordinator(*output); })) {
        // Session functions can have effects, so they run only for the rows that pass LIMIT.
        pipeline_.gather_columns(list_uses(select_.outputs));
      } else {
        pipeline_.compute_uses(list_uses(select_.outputs));
        pipeline_.gather_rows();
      }
    }
    add_sort(list_sort_keys());
  }

  // Rows are sorted first, and then locked one by one as LIMIT requests them.
  void plan_locking(LockWaitPolicy wait_policy) {
    for (const BoundSortKey& key : select_.order_by) {
      if (key.output_index < select_.columns.size() && needs_projection(key)) {
        throw_unsupported_locking("ORDER BY a volatile output column");
      }
    }
    std::vector<SortKey> keys = list_sort_keys();
    if (!is_on_several_shards() || (keys.empty() && !has_limit())) {
      add_sort(std::move(keys));
      pipeline_.add_operator(LockNode{wait_policy});
      return;
    }
    const ScanNode& scan = *pipeline_.find_top_scan();
    const uint32_t column_count = scan.relation->columns.size();
    ExpressionPtr shard_column = make_column(column_count, TypeId::kInt4);
    ExpressionPtr key_column = make_column(column_count + 1, TypeId::kBytea);
    ExpressionUses uses = {&shard_column, &key_column};
    for (SortKey& key : keys) uses.push_back(&key.expression);
    pipeline_.compute_uses(uses);
    pipeline_.gather_rows();
    add_sort(std::move(keys));
    pipeline_.add_operator(RoutedLockNode{.relation = scan.relation,
                                          .filter = scan.filter,
                                          .shard_column = shard_column->index,
                                          .key_column = key_column->index,
                                          .wait_policy = wait_policy});
  }

  BoundSelect& select_;
  Pipeline pipeline_;
};

}  // namespace

PlanNodePtr plan_select(BoundSelect select) {
  merge_simple_subqueries(select);
  return SelectPlanner(select).plan_clauses().take_root();
}

}  // namespace tessera
