#include "sql/executor/statement_execution.h"

#include <algorithm>
#include <utility>

#include "sql/executor/operator.h"
#include "sql/executor/shard_requests.h"

namespace tessera {

namespace {

// PostgreSQL evaluates a subquery at its first use, so one that is never used cannot fail. Here it
// runs first, and an error that depends only on the data is postponed until a use.
bool is_data_error(const SqlError& error) {
  const std::string code = format_sqlstate(error.sqlstate);
  return code.starts_with("21") || code.starts_with("22");
}

class PlanExecution final : public StatementExecution {
 public:
  PlanExecution(std::shared_ptr<const StatementPlan> plan, Row parameters,
                const FunctionContext& functions, ShardDispatcher& dispatcher,
                SessionServices& services, const ExecutionOptions& options)
      : plan_(std::move(plan)), subquery_memory_(context_) {
    context_.functions = functions;
    context_.parameters = std::move(parameters);
    context_.shard_count = dispatcher.get_shard_count();
    context_.memory_limit = options.memory_limit;
    context_.plan = plan_.get();
    context_.dispatcher = &dispatcher;
    context_.services = &services;
    context_.allows_whole_statement = options.allows_whole_statement;
  }

  Task<bool> read_rows(RowBatch& batch, size_t max_row_count) override {
    if (is_complete_) {
      batch.reset_rows(plan_->result_columns.size());
      co_return false;
    }
    if (!root_) {
      if (plan_->has_several_cursors) co_await acquire_snapshot();
      if (!plan_->subqueries.empty()) co_await evaluate_subqueries();
      root_ = create_operator(*plan_->root, context_);
      if (max_row_count != kNoRowLimit && plan_->takes_locks && plan_->returns_rows()) {
        // The buffer can exceed the memory limit, so the request must not commit by itself.
        context_.allows_whole_statement = false;
        root_ = create_sort_operator({}, std::move(root_), context_);
      }
    }
    do {
      is_complete_ = !co_await root_->read_batch(batch, std::min(max_row_count, kBatchRowCount));
    } while (!is_complete_ && batch.get_row_count() == 0);
    returned_row_count_ += batch.get_row_count();
    // Cancels the requests that a LIMIT has left unread.
    if (is_complete_) root_.reset();
    co_return !is_complete_;
  }

  [[nodiscard]] uint64_t get_affected_row_count() const override {
    return plan_->command == CommandKind::kSelect ? returned_row_count_
                                                  : context_.affected_row_count;
  }

 private:
  // Covers every shard that a scan can select, whatever the subqueries return.
  Task<> acquire_snapshot() {
    std::vector<bool> is_selected(context_.shard_count);
    for (const ScanNode* scan : plan_->scans) {
      try {
        for (const ShardId shard_id :
             select_shards(*scan, context_, /*has_subquery_results=*/false)) {
          is_selected[shard_id] = true;
        }
      } catch (const SqlError&) {
        // The scan's Gather raises the same error if it runs, and then reads no shard.
        is_selected[get_first_shard(*scan->relation)] = true;
      }
    }
    ShardList shards;
    for (ShardId shard_id = 0; shard_id < is_selected.size(); ++shard_id) {
      if (is_selected[shard_id]) shards.push_back(shard_id);
    }
    co_await acquire_statement_snapshot(shards, context_);
  }

  Task<> evaluate_subqueries() {
    context_.subqueries.resize(plan_->subqueries.size());
    for (const uint32_t index : plan_->subquery_order) {
      const Subquery& subquery = plan_->subqueries[index];
      SubqueryResult& result = context_.subqueries[index];
      try {
        if (subquery.kind == Subquery::Kind::kIn) {
          result.values = co_await read_distinct_values(*subquery.root);
        } else {
          result.values.push_back(co_await read_single_value(subquery));
        }
      } catch (const SqlError& error) {
        if (!is_data_error(error) || has_locking_fragment(*subquery.root)) throw;
        result.error = std::make_unique<SqlError>(error);
      }
      subquery_memory_.reserve_bytes(get_row_memory_size(result.values));
    }
  }

  // A failed request that takes locks requires the transaction to abort.
  static bool has_locking_fragment(const PlanNode& node) {
    return std::holds_alternative<LockNode>(node.operation) ||
           std::holds_alternative<RoutedLockNode>(node.operation) ||
           std::ranges::any_of(
               node.inputs, [](const PlanNodePtr& input) { return has_locking_fragment(*input); });
  }

  Task<Value> read_single_value(const Subquery& subquery) {
    const bool is_exists = subquery.kind == Subquery::Kind::kExists;
    const size_t row_limit = is_exists ? 1 : 2;
    const OperatorPtr root = create_operator(*subquery.root, context_);
    root->set_row_limit(row_limit);
    RowBatch batch;
    Value value;
    size_t row_count = 0;
    for (bool has_more = true; has_more && row_count < row_limit;) {
      has_more = co_await root->read_batch(batch, row_limit - row_count);
      row_count += batch.get_row_count();
      if (!is_exists && batch.get_row_count() > 0) value = batch.get_row(0)[0];
    }
    if (is_exists) co_return Value::from_bool(row_count > 0);
    if (row_count > 1) {
      throw SqlError(SqlState::kCardinalityViolation,
                     "more than one row returned by a subquery used as an expression");
    }
    co_return value;
  }

  // Returns the values in ascending order.
  Task<Row> read_distinct_values(const PlanNode& node) {
    const DistinctNode distinct{{make_column(0, TypeId::kUnknown)}};
    const SortKey sort_keys[] = {{.expression = distinct.keys[0]}};
    const OperatorPtr root = create_sort_operator(
        sort_keys, create_distinct_operator(distinct, create_operator(node, context_), context_),
        context_);
    RowBatch batch;
    Row values;
    for (bool has_more = true; has_more;) {
      has_more = co_await root->read_batch(batch, kBatchRowCount);
      for (size_t index = 0; index < batch.get_row_count(); ++index) {
        values.push_back(std::move(batch.get_row(index)[0]));
      }
    }
    co_return values;
  }

  std::shared_ptr<const StatementPlan> plan_;
  ExecutionContext context_;
  MemoryReservation subquery_memory_;
  OperatorPtr root_;
  uint64_t returned_row_count_ = 0;
  bool is_complete_ = false;
};

}  // namespace

std::unique_ptr<StatementExecution> start_statement(std::shared_ptr<const StatementPlan> plan,
                                                    Row parameters, const FunctionContext& context,
                                                    ShardDispatcher& dispatcher,
                                                    SessionServices& services,
                                                    const ExecutionOptions& options) {
  return std::make_unique<PlanExecution>(std::move(plan), std::move(parameters), context,
                                         dispatcher, services, options);
}

}  // namespace tessera
