#include "sql/planner/select_planner.h"

#include <absl/algorithm/container.h>

#include "common/sql_error.h"
#include "sql/binder/row_address.h"
#include "sql/functions/prefilter.h"
#include "sql/functions/registry.h"
#include "sql/planner/aggregate_rewrites.h"
#include "sql/planner/correlated_lookups.h"
#include "sql/planner/disjunctions.h"
#include "sql/planner/fetch_conditions.h"
#include "sql/planner/index_order.h"
#include "sql/planner/join_locking.h"
#include "sql/planner/join_planner.h"
#include "sql/planner/limit_pushdown.h"
#include "sql/planner/one_time_filter.h"
#include "sql/planner/order_pushdown.h"
#include "sql/planner/output_pullup.h"
#include "sql/planner/paging.h"
#include "sql/planner/postponed_outputs.h"
#include "sql/planner/restrictions.h"
#include "sql/planner/rewrite_safety.h"
#include "sql/planner/rewrites.h"
#include "sql/planner/row_demand.h"
#include "sql/planner/row_security.h"
#include "sql/planner/window_inputs.h"

namespace tessera {
namespace {

using Location = Pipeline::Location;

constexpr uint32_t kMinCursorPageRowCount = 128;

[[noreturn]] void throw_unsupported_locking(std::string_view construct) {
  throw SqlError(SqlState::kFeatureNotSupported, "FOR UPDATE with {} is not supported", construct);
}

// Removes the conjuncts that `needs_rows` selects from `condition`, which can become null, and
// returns their conjunction or null. It is called in their order, unless none can suspend.
ExpressionPtr split_coordinator_conjuncts(
    ExpressionPtr& condition, absl::FunctionRef<bool(const ExpressionPtr&)> needs_rows) {
  if (condition == nullptr ||
      (condition->volatility == Volatility::kImmutable && !uses_stored_key(condition)))
    return nullptr;
  ExpressionList conjuncts;
  append_conjuncts(condition, conjuncts);
  ExpressionList worker_conjuncts;
  ExpressionList coordinator_conjuncts;
  for (const ExpressionPtr& conjunct : conjuncts) {
    (needs_rows(conjunct) ? coordinator_conjuncts : worker_conjuncts).push_back(conjunct);
  }
  if (coordinator_conjuncts.empty()) return nullptr;
  condition = make_conjunction(std::move(worker_conjuncts));
  return make_conjunction(std::move(coordinator_conjuncts));
}

bool has_subquery_test(const ExpressionPtr& condition, const PlanningContext& context) {
  if (!condition || !condition->contains_kind(ExpressionKind::kSubplan)) return false;
  ExpressionList conjuncts;
  append_conjuncts(condition, conjuncts);
  return absl::c_any_of(conjuncts,
                        [&](const auto& conjunct) { return is_subquery_test(*conjunct, context); });
}

// `operation` has been the source of `reader`.
Pipeline plan_set_operation(BoundSetOperation operation, const BoundSelect& reader,
                            PlanningContext& context, RowDemand demand) {
  const bool is_union_all =
      operation.operation.kind == SetOperationKind::kUnion && operation.operation.is_all;
  if (!is_union_all && !operation.work_table_index) demand = RowDemand::kAllRows;
  const uint32_t column_count = operation.operands[0].columns.size();
  std::vector<Pipeline> inputs;
  inputs.reserve(operation.operands.size());
  const bool is_distinct_union =
      operation.operation.kind == SetOperationKind::kUnion && !operation.operation.is_all;
  DistinctNode distinct;
  for (uint32_t index = 0; index < column_count; ++index) {
    distinct.keys.push_back(make_column(index, operation.operands[0].columns[index].type));
  }
  for (BoundSelect& operand : operation.operands) {
    Pipeline& input = inputs.emplace_back(plan_query(std::move(operand), context, demand));
    if (!operation.operation.is_all && input.get_location() != Location::kCoordinator) {
      input.add_operator(distinct);
    }
    if (operation.operation.kind == SetOperationKind::kUnion && !operation.work_table_index)
      limit_union_operand(reader, input);
  }
  if (operation.work_table_index) {
    Pipeline recursive_term = std::move(inputs.back());
    inputs.pop_back();
    std::vector<Pipeline> terms;
    terms.push_back(inputs.size() == 1 ? std::move(inputs[0])
                                       : Pipeline(SetOperationNode{}, std::move(inputs)));
    terms.push_back(std::move(recursive_term));
    return {RecursiveUnionNode{*operation.work_table_index, operation.operation.is_all},
            std::move(terms)};
  }
  Pipeline pipeline(operation.operation, std::move(inputs));
  if (is_distinct_union) pipeline.add_operator(std::move(distinct));
  return pipeline;
}

// Adds the operators of one query level, in the order of evaluation.
class SelectPlanner {
 public:
  SelectPlanner(BoundSelect& select, PlanningContext& context, RowDemand demand)
      : select_(select),
        context_(context),
        demand_(demand),
        has_side_effects_(has_side_effects(select, context)),
        one_time_filter_(select.lock_policy
                             ? nullptr
                             : take_one_time_filter(select.source, select.where, context)),
        pipeline_(plan_source(select, context, demand)) {}

  // The result can still be on the workers, unless the query has an order that they cannot keep.
  Pipeline plan_clauses(bool is_root) {
    if (select_.where && !select_.lock_policy) plan_where();
    if (one_time_filter_)
      add_one_time_filter(one_time_filter_, list_source_uses(select_), pipeline_);
    if (select_.grouping) plan_grouping(*select_.grouping);
    if (select_.having) pipeline_.filter_rows(select_.having, list_output_uses(select_));
    if (!select_.windows.empty()) plan_windows();
    plan_early_outputs();
    // With ORDER BY, PostgreSQL evaluates set-returning and volatile outputs after DISTINCT ON.
    const bool postpones_outputs = !select_.distinct_on.empty() && is_expanded_after_sort(select_);
    if (!postpones_outputs) plan_set_returning_calls();
    if (select_.is_distinct) plan_distinct();
    if (select_.lock_policy) {
      plan_locking(*select_.lock_policy);
    } else if (!select_.distinct_on.empty()) {
      plan_distinct_on(postpones_outputs);
      plan_set_returning_calls();
    } else if (select_.has_ties && absl::c_any_of(select_.outputs, has_effectful_call)) {
      sort_all_rows();
    } else if (!is_sorted_) {
      plan_order(/*is_cursor=*/is_root && demand_ == RowDemand::kSomeRows);
    }
    if (select_.offset || select_.has_ties) compute_skipped_outputs();
    if (has_limit()) pipeline_.add_operator(make_limit(/*is_partial=*/false));
    select_.outputs.resize(select_.columns.size());
    // Workers compute rows ahead of the reader, and one that is never fetched must raise no error.
    const auto can_precede_fetch = [&](const ExpressionPtr& output) {
      return cannot_fail(output) && !depends_on_fetch(output, context_);
    };
    if (is_root && demand_ == RowDemand::kSomeRows &&
        !absl::c_all_of(select_.outputs, can_precede_fetch))
      pipeline_.gather_columns(list_uses(select_.outputs));
    pipeline_.project_rows(std::move(select_.outputs));
    // An enclosing query must not run above the locks: its LIMIT would apply to each worker.
    if (select_.lock_policy) pipeline_.gather_rows();
    return std::move(pipeline_);
  }

 private:
  // Leaves in `select.where` the conditions that the source does not evaluate.
  static Pipeline plan_source(BoundSelect& select, PlanningContext& context, RowDemand demand) {
    const RowDemand source_demand = derive_source_demand(select, demand);
    const bool is_join = std::holds_alternative<std::unique_ptr<BoundJoin>>(select.source);
    const bool has_subplan = select.where && select.where->contains_kind(ExpressionKind::kSubplan);
    const bool is_table = std::holds_alternative<BoundTable>(select.source);
    if (select.lock_policy && context.can_be_suspended) mark_joined_tests(select.where, context);
    // The number of a volatile function's calls would differ from that in PostgreSQL.
    const bool has_coordinator_condition =
        has_subplan || uses_stored_key(select.where) ||
        find_restricted_scan(select.source) != nullptr ||
        (is_table && select.where && select.where->volatility != Volatility::kVolatile &&
         needs_coordinator(*select.where));
    if (select.lock_policy &&
        (is_join || has_coordinator_condition || (is_table && has_calls_before_lock(select)))) {
      for (const BoundSortKey& key : select.order_by) {
        if (!is_movable(*select.outputs[key.output_index])) {
          throw_unsupported_locking("a join and ORDER BY a volatile function or a subquery");
        }
      }
      Pipeline pipeline = plan_locked_join(select, *select.lock_policy, context, demand);
      select.where = nullptr;
      select.order_by.clear();
      return pipeline;
    }
    if (is_join || has_subquery_test(select.where, context)) {
      ExpressionPtr later_condition = take_fetch_conditions(select, context, source_demand);
      ExpressionUses uses = list_source_uses(select);
      if (later_condition) uses.push_back(&later_condition);
      Pipeline pipeline = plan_query_joins(select, uses, context, demand);
      select.where = std::move(later_condition);
      return pipeline;
    }
    if (auto* table = std::get_if<BoundTable>(&select.source)) {
      ExpressionPtr filter = select.where;
      // Workers get the result of a call without columns once, but a later FETCH can have another.
      const bool repeats_calls = context.can_be_suspended && source_demand != RowDemand::kAllRows;
      bool follows_repeated_call = false;
      ExpressionList prefilters;
      select.where = split_coordinator_conjuncts(filter, [&](const ExpressionPtr& conjunct) {
        if (needs_coordinator(*conjunct) || uses_stored_key(conjunct)) return true;
        if (!repeats_calls || conjunct->is_row_independent()) return false;
        const bool is_repeated = depends_on_fetch(conjunct, context);
        // A later conjunct must not fail for a row that such a call removes.
        if (!is_repeated &&
            (!follows_repeated_call || is_safe_filter(conjunct) || find_key_operand(*conjunct)))
          return false;
        if (is_index_bound(*conjunct, table->relation, select.where,
                           context.estimator.get_context()))
          return false;
        follows_repeated_call = true;
        if (!is_repeated && conjunct->volatility != Volatility::kVolatile) {
          prefilters.push_back(
              make_call(get_function_overloads(kPrefilterRow).front(), {conjunct}, TypeId::kBool));
        }
        return true;
      });
      if (!prefilters.empty()) {
        ExpressionList conjuncts;
        if (filter) append_conjuncts(filter, conjuncts);
        conjuncts.insert(conjuncts.end(), prefilters.begin(), prefilters.end());
        filter = make_conjunction(std::move(conjuncts));
      }
      if (select.lock_policy && select.where && needs_coordinator(*select.where))
        throw_unsupported_locking("a volatile function in WHERE");
      return Pipeline(build_scan(std::move(table->relation), std::move(filter)));
    }
    if (auto* subquery = std::get_if<std::unique_ptr<BoundSelect>>(&select.source)) {
      if (select.lock_policy) throw_unsupported_locking("this subquery in FROM");
      restrict_source(select);
      limit_subquery_sets(select, **subquery);
      return plan_query(std::move(**subquery), context, source_demand);
    }
    if (auto* operation = std::get_if<std::unique_ptr<BoundSetOperation>>(&select.source)) {
      if (select.lock_policy) throw_unsupported_locking("a set operation in FROM");
      restrict_source(select);
      return plan_set_operation(std::move(**operation), select, context, source_demand);
    }
    if (auto* table = std::get_if<VirtualTableNode>(&select.source)) {
      if (select.lock_policy) throw_unsupported_locking("a system view");
      table->lookup_conditions = list_lookup_conditions(select.where);
      return Pipeline(std::move(*table));
    }
    // Computed rows have nothing to lock.
    select.lock_policy.reset();
    if (auto* values = std::get_if<ValuesNode>(&select.source)) {
      if (values->rows.size() > 1 || !values->rows[0].empty() || !can_scan_series(select)) {
        return Pipeline(std::move(*values));
      }
      replace_calls(list_uses(select.outputs), ExpressionKind::kSetReturningCall,
                    [](uint32_t index) { return index; });
      return Pipeline(std::exchange(select.set_returning_calls, {})[0]);
    }
    if (auto* scan = std::get_if<CteScanNode>(&select.source)) {
      RowDemand& cte_demand = context.cte_uses[scan->cte_index].demand;
      cte_demand = std::max(cte_demand, source_demand);
      return Pipeline(*scan);
    }
    if (auto* table = std::get_if<WorkTableNode>(&select.source)) return Pipeline(*table);
    if (auto* copy = std::get_if<CopySourceNode>(&select.source)) return Pipeline(*copy);
    return Pipeline(std::get<FunctionScanNode>(std::move(select.source)));
  }

  // Whether the only set-returning call of a query without FROM can be its source.
  static bool can_scan_series(BoundSelect& select) {
    if (select.set_returning_calls.size() != 1 || select.where || select.grouping ||
        !select.windows.empty() || !list_effects_beside_sets(select).empty()) {
      return false;
    }
    return absl::c_none_of(
        select.set_returning_calls[0].arguments,
        [](const ExpressionPtr& argument) { return needs_coordinator(*argument); });
  }

  // Whether rows with equal `keys` are on one shard.
  [[nodiscard]] bool is_distributed_by(const ExpressionList& keys) const {
    return absl::c_any_of(keys,
                          [&](const auto& key) { return pipeline_.is_distribution_column(*key); });
  }
  [[nodiscard]] bool is_on_several_shards() const {
    return pipeline_.get_location() == Location::kSeveralShards;
  }
  [[nodiscard]] bool has_limit() const { return select_.limit || select_.offset; }
  [[nodiscard]] bool must_read_on_demand() const {
    return has_side_effects_ && derive_source_demand(select_, demand_) != RowDemand::kAllRows;
  }

  void plan_where() {
    ExpressionUses uses = list_source_uses(select_);
    if (context_.can_be_suspended && depends_on_fetch(select_.where, context_) &&
        derive_source_demand(select_, demand_) != RowDemand::kAllRows) {
      uses.push_back(&select_.where);
      pipeline_.gather_columns(uses);
      uses.pop_back();
    }
    pipeline_.filter_rows(select_.where, std::move(uses));
  }

  void plan_grouping(AggregateNode& grouping) {
    if (!has_side_effects_) limit_grouped_rows(select_, pipeline_);
    const ExpressionUses uses = list_uses(grouping);
    // All grouping sets must see the same result of a volatile call.
    if (absl::c_any_of(uses, [&](const ExpressionPtr* use) {
          return needs_coordinator(**use) ||
                 (!grouping.omitted_keys.empty() && (*use)->volatility == Volatility::kVolatile);
        })) {
      for (AggregateCall& call : grouping.aggregates)
        guard_filtered_arguments(call.arguments, call.filter);
      pipeline_.compute_uses(uses);
    }
    grouping.is_input_sorted = select_.streams_sorted_source;
    if (grouping.is_input_sorted) pipeline_.gather_columns(uses);
    if (is_on_several_shards() && !is_distributed_by(grouping.list_common_keys())) {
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

  // Whether the window that runs last leaves the rows in the order of ORDER BY.
  [[nodiscard]] bool is_sorted_by_window() const {
    const auto window = absl::c_find_if(
        select_.windows, [](const WindowNode& candidate) { return !candidate.calls.empty(); });
    if (window == select_.windows.end() || select_.has_ties || select_.is_distinct ||
        !select_.distinct_on.empty() || !select_.set_returning_calls.empty()) {
      return false;
    }
    return is_key_prefix(list_sort_keys(select_), list_sort_keys(*window));
  }

  void plan_windows() {
    compute_volatile_window_keys(select_, pipeline_);
    if (is_sorted_by_window()) select_.order_by.clear();
    if (!select_.order_by.empty() && !select_.is_distinct) merge_equal_window_calls(select_);
    while (!select_.windows.empty()) plan_last_window();
  }

  void plan_last_window() {
    WindowNode window = std::move(select_.windows.back());
    select_.windows.pop_back();
    if (window.calls.empty()) return;
    const ExpressionUses later_uses = list_output_uses(select_);
    const bool is_fully_read =
        derive_limit_demand(select_, demand_) == RowDemand::kAllRows || !select_.order_by.empty();
    compute_window_inputs(window, later_uses,
                          {is_fully_read, context_.session_accesses.has_side_effects()}, pipeline_);
    pipeline_.gather_rows();
    window.is_input_presorted = select_.streams_sorted_source;
    if (!window.is_input_presorted) add_sort(list_sort_keys(window));
    const uint32_t first_column = count_output_columns(pipeline_.get_root());
    replace_calls(later_uses, ExpressionKind::kWindowCall, [&](uint32_t index) {
      return index / kWindowIndexFactor == select_.windows.size()
                 ? std::optional(first_column + index % kWindowIndexFactor)
                 : std::nullopt;
    });
    window.reads_on_demand = must_read_on_demand();
    pipeline_.add_operator(std::move(window));
  }

  void plan_set_returning_calls() {
    if (select_.set_returning_calls.empty()) return;
    if (has_side_effects_ && select_.distinct_on.empty() && is_expanded_after_sort(select_))
      sort_all_rows();
    limit_function_sets(select_);
    add_set_returning_calls(select_, must_read_on_demand(), pipeline_);
    plan_early_outputs();
  }

  void plan_early_outputs() {
    compute_outputs_before_sort(select_, list_early_outputs(select_, context_, demand_), pipeline_);
  }

  void compute_sort_keys() {
    ExpressionUses keys;
    ExpressionUses later_uses = list_output_uses(select_);
    for (const BoundSortKey& key : select_.order_by) {
      ExpressionPtr* output = &select_.outputs[key.output_index];
      if (std::erase(later_uses, output) > 0) keys.push_back(output);
    }
    // Calls run in the order of the select list.
    if (has_side_effects_) absl::c_sort(keys);
    pipeline_.compute_uses(keys, later_uses);
  }

  // Sorts on the coordinator, once, with no row limit on the workers.
  void sort_all_rows() {
    if (std::exchange(is_sorted_, true)) return;
    compute_sort_keys();
    pipeline_.gather_rows();
    sort_result();
    if (!select_.has_ties) select_.order_by.clear();
  }

  // Each worker keeps its own first row for each key.
  void plan_distinct_on(bool postpones_outputs) {
    if (postpones_outputs) {
      compute_sort_keys();
    } else {
      pipeline_.compute_uses(list_uses(select_.outputs));
    }
    DistinctNode distinct;
    for (const uint32_t index : select_.distinct_on)
      distinct.keys.push_back(select_.outputs[index]);
    if (is_on_several_shards()) {
      sort_result();
      pipeline_.add_operator(distinct);
      if (can_push_limit(select_) && select_.set_returning_calls.empty())
        pipeline_.add_operator(make_limit(/*is_partial=*/true));
      pipeline_.gather_rows();
    }
    sort_result();
    pipeline_.add_operator(std::move(distinct));
  }

  void plan_distinct() {
    pipeline_.compute_uses(list_uses(select_.outputs));
    // If it has to sort or hash, PostgreSQL reads all input rows before the first distinct one.
    if (has_side_effects_ && !select_.streams_sorted_source) pipeline_.add_operator(SortNode{});
    pipeline_.add_operator(DistinctNode{select_.outputs});
    if (is_on_several_shards()) {
      limit_worker_rows();
      pipeline_.gather_rows();
      pipeline_.add_operator(DistinctNode{select_.outputs});
    }
  }

  [[nodiscard]] LimitNode make_limit(bool is_partial) const {
    LimitNode limit{select_.limit, select_.offset, is_partial};
    if (select_.has_ties) {
      for (SortKey& key : list_sort_keys(select_))
        limit.tie_keys.push_back(std::move(key.expression));
      limit.tie_keys.resize(limit.tie_keys.size() - select_.implicit_sort_key_count);
    }
    return limit;
  }

  // As in PostgreSQL, a function with side effects also runs for the rows that OFFSET skips, and
  // for the row that ends the ties.
  void compute_skipped_outputs() {
    if (absl::c_none_of(select_.outputs, has_effectful_call)) return;
    if (can_push_limit(select_) && !select_.has_ties)
      pipeline_.add_operator(make_limit(/*is_partial=*/true));
    pipeline_.compute_uses(list_uses(select_.outputs));
  }

  // Whether a sort key has to be computed once, in a Project, instead of by each operator.
  [[nodiscard]] bool needs_projection(const BoundSortKey& key) const {
    const Expression& expression = *select_.outputs[key.output_index];
    return expression.volatility == Volatility::kVolatile || needs_coordinator(expression);
  }

  void add_sort(std::vector<SortKey> keys) {
    if (!keys.empty()) pipeline_.add_operator(SortNode{std::move(keys)});
  }

  void sort_result() {
    if (!select_.needs_sort()) return;
    pipeline_.add_operator(SortNode{.keys = list_sort_keys(select_),
                                    .presorted_key_count = select_.presorted_key_count,
                                    .reads_on_demand = must_read_on_demand()});
  }

  void limit_worker_rows() {
    if (!can_push_limit(select_)) return;
    sort_result();
    pipeline_.add_operator(make_limit(/*is_partial=*/true));
  }

  // Whether the query is a sorted table, of which an enclosing LIMIT needs only the first rows. On
  // one shard, the reader can run in the same fragment instead, unless it has side effects.
  [[nodiscard]] bool should_page_for_reader() const {
    const ScanNode* scan = pipeline_.find_top_scan();
    const auto can_repeat = [](const ExpressionPtr& value) { return !value || is_movable(*value); };
    return scan != nullptr && demand_ == RowDemand::kFewRows && !has_limit() &&
           (is_on_several_shards() || context_.session_accesses.has_side_effects()) &&
           can_repeat(scan->filter) && absl::c_all_of(select_.outputs, can_repeat);
  }

  // Ends where one process sees all rows, if the query has ORDER BY, LIMIT or OFFSET.
  void plan_order(bool is_cursor) {
    if (select_.order_by.empty() && !has_limit()) return;
    if (absl::c_any_of(select_.order_by, [&](const auto& key) { return needs_projection(key); })) {
      // As in PostgreSQL, the other outputs have their side effects in the sorted order.
      if (has_side_effects_) {
        compute_sort_keys();
      } else {
        pipeline_.compute_uses(list_uses(select_.outputs));
      }
    }
    // The role and the settings can change between two rows of a cursor.
    const bool has_calls_per_fetch =
        is_cursor && std::ranges::any_of(select_.outputs, &Expression::can_suspend);
    if (const ScanNode* scan = pipeline_.find_top_scan();
        scan != nullptr && !has_calls_per_fetch && should_share_limit(select_, *scan)) {
      return read_in_pages(pipeline_, list_sort_keys(select_), list_uses(select_.outputs),
                           /*min_row_count=*/0, context_);
    }
    if (const ScanNode* scan = pipeline_.find_top_scan();
        is_cursor && scan != nullptr && should_page_cursor(select_, *scan, context_)) {
      std::vector<SortKey> keys = list_sort_keys(select_);
      // A row that is never fetched must raise no error, so the pages then have only the columns.
      ExpressionList columns;
      const bool can_fail = !absl::c_all_of(select_.outputs, cannot_fail);
      if (can_fail) columns = Pipeline::renumber_columns(list_uses(select_.outputs));
      return read_in_pages(pipeline_, std::move(keys),
                           list_uses(can_fail ? columns : select_.outputs), kMinCursorPageRowCount,
                           context_);
    }
    if (should_page_for_reader()) {
      return read_in_pages(pipeline_, list_sort_keys(select_), list_uses(select_.outputs),
                           kMinLockedPageRowCount, context_);
    }
    if (is_on_several_shards()) {
      limit_worker_rows();
      if (has_calls_per_fetch || absl::c_any_of(select_.outputs, [](const auto& output) {
            return needs_coordinator(*output);
          })) {
        // Session functions can have effects, so they run only for the rows that pass LIMIT.
        pipeline_.gather_columns(list_uses(select_.outputs));
      } else {
        pipeline_.compute_uses(list_uses(select_.outputs));
        pipeline_.gather_rows();
      }
    }
    sort_result();
  }

  // Rows are sorted first, and then locked one by one as LIMIT requests them. Only a cursor without
  // ORDER BY can have a remaining condition, which a row must pass before and after its lock.
  void plan_locking(RowLockPolicy policy) {
    for (const BoundSortKey& key : select_.order_by) {
      if (key.output_index < select_.columns.size() && needs_projection(key)) {
        throw_unsupported_locking("ORDER BY a volatile output column");
      }
    }
    std::vector<SortKey> keys = list_sort_keys(select_);
    const bool is_routed =
        (is_on_several_shards() && (!keys.empty() || has_limit())) ||
        ((demand_ != RowDemand::kAllRows || select_.where) && pipeline_.find_top_scan() != nullptr);
    if (!is_routed) {
      add_sort(std::move(keys));
      pipeline_.add_operator(LockNode{policy});
      return;
    }
    const ScanNode& scan = *pipeline_.find_top_scan();
    const uint32_t column_count = scan.relation->columns.size();
    ExpressionPtr shard_column = make_column(column_count, TypeId::kInt4);
    ExpressionPtr key_column = make_column(column_count + 1, TypeId::kBytea);
    ExpressionUses uses = {&shard_column, &key_column};
    // Rows can be skipped or stop matching, so the workers cannot apply LIMIT itself.
    const bool is_paged =
        derive_limit_demand(select_, demand_) == RowDemand::kFewRows && !select_.where &&
        (!scan.filter || is_movable(*scan.filter)) &&
        absl::c_all_of(keys, [](const SortKey& key) { return is_movable(*key.expression); });
    std::optional<uint32_t> probe_column;
    if (is_paged && policy.wait_policy == LockWaitPolicy::kSkipLocked &&
        (policy.mode == kUpdateLock || policy.mode == kNoKeyUpdateLock)) {
      ExpressionPtr probe = pipeline_.add_row_probe(policy.mode);
      probe_column = uses.size();
      uses.push_back(&probe);
      read_in_pages(pipeline_, std::move(keys), uses, /*min_row_count=*/0, context_, probe_column);
    } else if (is_paged) {
      read_in_pages(pipeline_, std::move(keys), uses, kMinLockedPageRowCount, context_);
    } else if (ExpressionPtr condition = select_.where) {
      uses.push_back(&condition);
      pipeline_.gather_columns(uses);
      pipeline_.add_operator(FilterNode{std::move(condition)});
    } else {
      for (SortKey& key : keys) uses.push_back(&key.expression);
      pipeline_.compute_uses(uses);
      pipeline_.gather_rows();
      add_sort(std::move(keys));
    }
    pipeline_.add_operator(RoutedLockNode{.relation = scan.relation,
                                          .filter = scan.filter,
                                          .shard_column = shard_column->index,
                                          .key_column = key_column->index,
                                          .probe_column = probe_column,
                                          .policy = policy});
    if (select_.where) pipeline_.add_operator(FilterNode{select_.where});
  }

  BoundSelect& select_;
  PlanningContext& context_;
  RowDemand demand_;
  bool has_side_effects_;
  ExpressionPtr one_time_filter_;
  bool is_sorted_ = false;
  Pipeline pipeline_;
};

// PostgreSQL evaluates the select list before the lock attempt, and so also for the skipped rows.
// plan_locked_join does that for calls, but not for subqueries.
void reject_effects_before_skipping(const BoundSelect& select, const PlanningContext& context) {
  if (!select.lock_policy || select.lock_policy->wait_policy != LockWaitPolicy::kSkipLocked) return;
  bool has_effect = false;
  for (const ExpressionPtr& output : std::span(select.outputs).first(select.columns.size())) {
    visit_expression(*output, [&](const Expression& node) {
      if (node.kind != ExpressionKind::kSubplan) return;
      const BoundSubquery& subquery = context.subqueries[node.index];
      has_effect |= node.volatility == Volatility::kVolatile ||
                    (subquery.is_correlated && has_side_effects(subquery.select, context));
    });
  }
  if (!has_effect) return;
  throw SqlError(
      SqlState::kFeatureNotSupported,
      "SKIP LOCKED with a volatile or locking subquery in the select list is not supported")
      .with_hint("Lock the rows in a subquery, and move the select list to the outer query.");
}

void rewrite_select(BoundSelect& select, PlanningContext& context, RowDemand demand) {
  merge_simple_subqueries(select, context);
  reject_effects_before_skipping(select, context);
  pull_up_outputs(select, context);
  if (select.lock_policy && !list_early_outputs(select, context, demand).empty())
    throw_unsupported_locking("ORDER BY and a subquery with side effects in the select list");
  push_order_below_effects(select, context, demand);
  limit_grouped_table(select);
  split_extreme_values(select);
  join_lookup_subqueries(select, context);
  split_disjunction(select);
}

}  // namespace

Pipeline plan_query(BoundSelect select, PlanningContext& context, RowDemand demand) {
  rewrite_select(select, context, demand);
  return SelectPlanner(select, context, demand).plan_clauses(/*is_root=*/false);
}

PlanNodePtr plan_select(BoundSelect select, PlanningContext& context, RowDemand demand) {
  rewrite_select(select, context, demand);
  return SelectPlanner(select, context, demand).plan_clauses(/*is_root=*/true).take_root();
}

}  // namespace tessera
