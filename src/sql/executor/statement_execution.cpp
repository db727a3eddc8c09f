#include "sql/executor/statement_execution.h"

#include <algorithm>
#include <utility>

#include "sql/executor/broadcast.h"
#include "sql/executor/computation_step.h"
#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/index/global_index_requests.h"
#include "sql/executor/index/unique_key_changes.h"
#include "sql/executor/operator.h"
#include "sql/executor/plan_statistics.h"
#include "sql/executor/point_execution.h"
#include "sql/executor/shard_requests.h"
#include "sql/executor/spill/cte_store.h"
#include "sql/executor/spill/spill_storage.h"
#include "sql/executor/subquery_runner.h"

namespace tessera {

namespace {

bool is_gather(const PlanNode& node) { return std::holds_alternative<GatherNode>(node.operation); }

bool has_sort_keys(const PlanNode& node) {
  const auto* sort = std::get_if<SortNode>(&node.operation);
  return (sort != nullptr && !sort->keys.empty()) ||
         (!node.inputs.empty() && has_sort_keys(*node.inputs[0]));
}

// Ends its input after `row_count` rows.
class FirstRowsOperator final : public Operator {
 public:
  FirstRowsOperator(OperatorPtr input, size_t row_count)
      : input_(std::move(input)), remaining_count_(row_count) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    const bool has_more =
        co_await input_->read_batch(batch, std::min(max_row_count, remaining_count_));
    remaining_count_ -= batch.get_row_count();
    co_return has_more&& remaining_count_ > 0;
  }

 private:
  OperatorPtr input_;
  size_t remaining_count_;
};

class PlanExecution final : public StatementExecution {
 public:
  PlanExecution(std::shared_ptr<const StatementPlan> plan, Row parameters,
                const FunctionContext& functions, ShardDispatcher& dispatcher,
                SessionServices& services, const ExecutionOptions& options)
      : plan_(std::move(plan)) {
    context_.functions = functions;
    context_.parameters = std::move(parameters);
    context_.shard_count = dispatcher.get_shard_count();
    context_.memory_limit = options.memory_limit;
    context_.work_memory = std::min(options.work_memory, options.memory_limit / 2);
    context_.spill_storage = options.spill_storage;
    context_.spill_quota = create_spill_quota(options.temp_file_limit);
    context_.is_within_computation = options.is_within_computation;
    context_.plan = plan_.get();
    context_.dispatcher = &dispatcher;
    context_.services = &services;
    context_.pending_keys = &pending_keys_;
    context_.unique_key_changes = &unique_key_changes_;
    context_.allows_whole_statement = options.allows_whole_statement && !plan_->changes_references;
    context_.variables.resize(plan_->variable_count);
    if (!plan_->ctes.empty()) {
      ctes_ = std::make_unique<CteStore>(context_);
      context_.ctes = ctes_.get();
      has_pending_modifications_ = std::ranges::any_of(plan_->ctes, &CtePlan::is_modifying);
      context_.allows_whole_statement &= !has_pending_modifications_;
    }
  }

  Task<bool> read_rows(RowBatch& batch, size_t max_row_count) override {
    if (is_complete_) {
      batch.reset_rows(plan_->result_columns.size());
      co_return false;
    }
    // Only a statement between two reads can change what the stable built-in functions return.
    if (plan_->has_session_calls && !plan_->has_volatile_session_calls && !plan_->has_user_calls &&
        !plan_->has_triggers)
      context_.call_results.emplace();
    bool withholds_rows = false;
    const bool is_first_read = !root_;
    if (is_first_read) {
      context_.has_row_limit =
          max_row_count != kNoRowLimit &&
          ((excludes_suspension_ && !plan_->takes_locks) || can_suspend_plan(*plan_));
      if (plan_->has_stable_user_calls || plan_->has_triggers)
        co_await context_.services->prepare_function_snapshot(*plan_);
      if (plan_->has_several_cursors || can_read_after_suspension())
        co_await acquire_statement_snapshot(context_);
      if (!plan_->subqueries.empty()) {
        subqueries_ = std::make_unique<SubqueryRunner>(context_);
        context_.subplan_runner = subqueries_.get();
        co_await subqueries_->run_uncorrelated_subqueries();
      }
      root_ = create_operator(*plan_->root, context_);
      // The modifications of WITH complete in any case, but the query's own calls must not.
      if (excludes_suspension_ && has_pending_modifications_ && max_row_count != kNoRowLimit &&
          plan_->command == CommandKind::kSelect && !is_gather(*plan_->root))
        root_ = std::make_unique<FirstRowsOperator>(std::move(root_), max_row_count);
      // Events run and global indexes are written before the client sees a row, and another
      // deadlock must still find the statement repeatable.
      if (has_pending_modifications_ ||
          ((plan_->changes_references || plan_->has_triggers || writes_global_entries() ||
            context_.dispatcher->requires_lock_order()) &&
           plan_->returns_rows()) ||
          (max_row_count != kNoRowLimit && !context_.has_row_limit && plan_->returns_rows())) {
        // The buffer can exceed the memory limit, so the request must not commit by itself.
        context_.allows_whole_statement = false;
        root_ = create_sort_operator({}, std::move(root_), context_);
      } else if (plan_->takes_locks && plan_->returns_rows() && !plan_->scans.empty() &&
                 max_row_count == kNoRowLimit) {
        // A recheck error can repeat the statement only while it has returned no row.
        withholds_rows = true;
        context_.allows_whole_statement &=
            std::ranges::all_of(plan_->subqueries, &Subquery::is_hoisted_call);
      }
    } else if (plan_->is_cursor && plan_->has_time_dependent_rows && !has_sort_keys(*plan_->root)) {
      // PostgreSQL computes sorted rows with the settings of the first FETCH.
      context_.services->update_format_context(context_.functions);
      context_.sorted_arrays.clear();
      context_.membership_indexes.clear();
    }
    do {
      is_complete_ = !co_await root_->read_batch(batch, std::min(max_row_count, kBatchRowCount));
    } while (!is_complete_ && batch.get_row_count() == 0);
    if (is_first_read && !is_complete_ && can_read_after_suspension())
      co_await check_unsent_fragments(context_);
    if (withholds_rows && !is_complete_ && !context_.has_sent_whole_statement) {
      // Most results have one batch, and need no buffer.
      RowBatch next_batch;
      do {
        is_complete_ = !co_await root_->read_batch(next_batch, kBatchRowCount);
      } while (!is_complete_ && next_batch.get_row_count() == 0);
      if (next_batch.get_row_count() > 0) co_await buffer_remaining_rows(next_batch);
    }
    if (std::exchange(has_pending_modifications_, false)) co_await ctes_->finish_modifications();
    if (!context_.global_entry_changes.empty()) co_await write_global_entries(context_);
    if (unique_key_changes_.has_changes()) co_await unique_key_changes_.verify_row_order();
    if (pending_keys_.has_keys()) co_await pending_keys_.enforce_keys();
    returned_row_count_ += batch.get_row_count();
    context_.can_have_waited = true;
    // Cancels the requests that a LIMIT has left unread.
    if (is_complete_) {
      root_.reset();
      ctes_.reset();
    }
    co_return !is_complete_;
  }

  [[nodiscard]] uint64_t get_affected_row_count() const override {
    return plan_->command == CommandKind::kSelect ? returned_row_count_
                                                  : context_.affected_row_count;
  }
  void collect_statistics(PlanStatistics& statistics) override {
    statistics.plan = plan_;
    statistics.nodes.clear();
    context_.statistics = &statistics;
  }
  void exclude_suspension() override { excludes_suspension_ = true; }
  ExecutionContext& get_context() { return context_; }

 private:
  [[nodiscard]] bool can_read_after_suspension() const {
    return context_.has_row_limit && !excludes_suspension_ && !plan_->takes_locks &&
           has_requests_after_suspension(*plan_);
  }

  [[nodiscard]] bool writes_global_entries() const {
    return std::ranges::any_of(plan_->global_entry_fragments,
                               [](const auto& entry) { return entry.second.takes_locks; });
  }

  // Runs the plan to its end. `root_` then returns `batch`, which has been read last, and the other
  // rows.
  Task<> buffer_remaining_rows(RowBatch& batch) {
    result_buffer_ = std::make_unique<BudgetedSpool>(context_);
    RowSpool& spool = *result_buffer_->get_spool();
    const size_t column_count = batch.get_column_count();
    for (bool has_more = !std::exchange(is_complete_, false);;) {
      for (size_t index = 0; index < batch.get_row_count(); ++index)
        spool.append_row(batch.get_row(index));
      spool.close_block();
      co_await result_buffer_->enforce_budget();
      if (!has_more) break;
      has_more = co_await root_->read_batch(batch, kBatchRowCount);
    }
    root_ = create_spool_operator(result_buffer_->get_spool(), column_count, context_);
  }

  std::shared_ptr<const StatementPlan> plan_;
  ExecutionContext context_;
  PendingKeys pending_keys_{context_};
  UniqueKeyChanges unique_key_changes_{context_};
  std::unique_ptr<CteStore> ctes_;
  std::unique_ptr<SubqueryRunner> subqueries_;
  bool has_pending_modifications_ = false;
  std::unique_ptr<BudgetedSpool> result_buffer_;
  OperatorPtr root_;
  uint64_t returned_row_count_ = 0;
  bool is_complete_ = false;
  bool excludes_suspension_ = false;
};

// Unlike the other operators that lock rows, a Gather keeps its request open between two batches.
bool has_locking_gather(const PlanNodePtr& node) {
  if (!node) return false;
  const auto* gather = std::get_if<GatherNode>(&node->operation);
  return gather != nullptr ? gather->fragment.takes_locks
                           : std::ranges::any_of(node->inputs, has_locking_gather);
}

// Whether `plan` only reads one table in pages.
bool is_paged_cursor(const StatementPlan& plan) {
  const PlanNode* node = plan.root.get();
  while (std::holds_alternative<ProjectNode>(node->operation)) node = node->inputs.front().get();
  return std::holds_alternative<PagedReadNode>(node->operation) && plan.scans.size() == 1 &&
         !plan.scans.front()->shard_lookup && plan.subqueries.empty() && !plan.takes_locks;
}

// Only an operator with one input is certain to read it before it returns a row.
bool sends_requests_before_first_row(const StatementPlan& plan) {
  if (plan.has_several_cursors) return false;
  const PlanNode* node = plan.root.get();
  while (!is_gather(*node)) {
    if (node->inputs.size() != 1) return plan.scans.empty();
    node = node->inputs.front().get();
  }
  return true;
}

}  // namespace

bool can_suspend_plan(const StatementPlan& plan) {
  if (plan.takes_locks) {
    if (plan.command != CommandKind::kSelect ||
        std::ranges::any_of(plan.ctes, &CtePlan::is_modifying))
      return false;
    // Below the root, a locking Gather is read to its end at once.
    if (plan.has_volatile_session_calls && !is_gather(*plan.root)) return true;
    return !has_locking_gather(plan.root) &&
           std::ranges::none_of(plan.ctes, has_locking_gather, &CtePlan::root) &&
           std::ranges::none_of(plan.subqueries, has_locking_gather, &Subquery::root);
  }
  // A session call must not run for a row that is never fetched, or with an earlier role.
  return plan.has_session_calls || (plan.is_cursor && plan.has_time_dependent_rows) ||
         sends_requests_before_first_row(plan) || is_paged_cursor(plan);
}

bool has_requests_after_suspension(const StatementPlan& plan) {
  return can_suspend_plan(plan) && (plan.takes_locks || !sends_requests_before_first_row(plan));
}

std::unique_ptr<StatementExecution> start_statement(std::shared_ptr<const StatementPlan> plan,
                                                    Row parameters, const FunctionContext& context,
                                                    ShardDispatcher& dispatcher,
                                                    SessionServices& services,
                                                    const ExecutionOptions& options) {
  if (plan->point_source != nullptr && options.allows_point_plan) {
    auto execution = std::make_unique<PlanExecution>(plan, std::move(parameters), context,
                                                     dispatcher, services, options);
    ExecutionContext& execution_context = execution->get_context();
    return create_point_execution(std::move(plan), std::move(execution), execution_context);
  }
  if (plan->fallback) {
    auto execution =
        std::make_unique<PlanExecution>(plan, parameters, context, dispatcher, services, options);
    return add_fallback(std::move(execution), [=, &dispatcher, &services] {
      return start_statement(plan->fallback, parameters, context, dispatcher, services, options);
    });
  }
  return std::make_unique<PlanExecution>(std::move(plan), std::move(parameters), context,
                                         dispatcher, services, options);
}

}  // namespace tessera
