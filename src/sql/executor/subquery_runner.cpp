#include "sql/executor/subquery_runner.h"

#include <algorithm>
#include <map>
#include <utility>

#include "sql/executor/broadcast.h"
#include "sql/executor/computation_step.h"
#include "types/row_codec.h"

namespace tessera {

namespace {

constexpr size_t kMaxCacheByteCount = size_t{16} << 20;

// PostgreSQL evaluates a subquery at its first use, so one that is never used cannot fail. Here it
// runs first, and an error that depends only on the data is postponed until a use.
bool is_data_error(const SqlError& error) {
  const std::string code = format_sqlstate(error.sqlstate);
  return code.starts_with("21") || code.starts_with("22");
}

// The same holds if a session function does not find the setting, object or sequence value that its
// argument names, or if a stored function raises an exception.
bool is_lookup_error(const SqlError& error) {
  constexpr std::string_view kCodes[] = {"3F000", "42602", "42703", "42704", "42883",
                                         "42P01", "55000", "P0001", "P0002", "P0003"};
  return std::ranges::count(kCodes, format_sqlstate(error.sqlstate)) > 0;
}

// A failed request that takes locks requires the transaction to abort.
bool can_take_locks(const PlanNode& node, const StatementPlan& plan) {
  if (std::holds_alternative<CteScanNode>(node.operation)) return plan.takes_locks;
  return std::holds_alternative<LockNode>(node.operation) ||
         std::holds_alternative<RoutedLockNode>(node.operation) ||
         std::ranges::any_of(
             node.inputs, [&](const PlanNodePtr& input) { return can_take_locks(*input, plan); });
}

// Whether the uncorrelated subqueries have no effect that the plan's fallback would repeat.
bool can_run_fallback(const StatementPlan& plan) {
  return plan.fallback && !plan.has_session_calls &&
         std::ranges::none_of(plan.subqueries, [&](const Subquery& subquery) {
           return subquery.root && can_take_locks(*subquery.root, plan);
         });
}

std::string encode_cache_key(uint32_t index, std::span<const Value> arguments) {
  std::string key;
  encode_value(Value::from_integer(index), key);
  for (const Value& argument : arguments) encode_value(argument, key);
  return key;
}

// Appends the kSubplans that every evaluation of `node` evaluates.
void collect_unconditional_subplans(const Expression& node,
                                    std::vector<const Expression*>& subplans) {
  using enum ExpressionKind;
  if (!node.contains_kind(kSubplan)) return;
  if (node.kind == kSubplan) return subplans.push_back(&node);
  for (const ExpressionPtr& child : node.children) {
    collect_unconditional_subplans(*child, subplans);
    if (node.kind != kCall) break;
  }
}

Task<Value> read_single_value(const Subquery& subquery, OperatorPtr root) {
  const bool is_exists = subquery.kind == Subquery::Kind::kExists;
  const size_t row_limit = is_exists ? 1 : 2;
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

Task<Value> read_disjunction(OperatorPtr root) {
  RowBatch batch;
  Value result = Value::from_bool(false);
  for (bool has_more = true; has_more;) {
    has_more = co_await root->read_batch(batch, kBatchRowCount);
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const Value& value = batch.get_row(index)[0];
      if (value.is_true()) co_return value;
      if (value.is_null()) result = Value();
    }
  }
  co_return result;
}

}  // namespace

Task<> SubqueryRunner::run_uncorrelated_subqueries() {
  const StatementPlan& plan = *context_.plan;
  context_.subqueries.resize(plan.subqueries.size());
  has_locking_subplan_ = std::ranges::any_of(plan.subqueries, [&](const auto& subquery) {
    return subquery.is_correlated && subquery.root && can_take_locks(*subquery.root, plan);
  });
  for (const uint32_t index : plan.subquery_order) {
    co_await run_uncorrelated_subquery(index);
    result_memory_.reserve_bytes(get_row_memory_size(context_.subqueries[index].values));
  }
}

Task<> SubqueryRunner::run_uncorrelated_subquery(uint32_t index) {
  const StatementPlan& plan = *context_.plan;
  const Subquery& subquery = plan.subqueries[index];
  SubqueryResult result;
  try {
    if (subquery.kind == Subquery::Kind::kIn) {
      result.values = co_await read_distinct_values(*subquery.root);
    } else if (subquery.kind == Subquery::Kind::kBroadcast) {
      result.values = co_await read_broadcast_values(*subquery.root, context_);
    } else {
      result.values.push_back(co_await read_result(subquery, open_subquery(subquery)));
    }
  } catch (const SqlError& error) {
    const bool can_hold_locks =
        !subquery.is_hoisted_call && (has_locking_subplan_ || can_take_locks(*subquery.root, plan));
    if (can_hold_locks ||
        !(is_data_error(error) || (plan.has_session_calls && is_lookup_error(error))))
      throw;
    result.error = std::make_unique<SqlError>(error);
  }
  context_.subqueries[index] = std::move(result);
}

Task<> SubqueryRunner::rerun_hoisted_calls() {
  for (const uint32_t index : context_.plan->subquery_order) {
    const SubqueryResult& result = context_.subqueries[index];
    if (context_.plan->subqueries[index].is_hoisted_call &&
        (result.error || !result.values.empty()))
      co_await run_uncorrelated_subquery(index);
  }
}

const Value* SubqueryRunner::find_result(uint32_t index, std::span<const Value> arguments) {
  const auto entry = cached_results_.find(encode_cache_key(index, arguments));
  return entry == cached_results_.end() ? nullptr : &entry->second;
}

Task<Value> SubqueryRunner::run_subplan(uint32_t index, std::span<const Value> arguments) {
  co_await context_.yield_if_needed();
  const Subquery& subquery = context_.plan->subqueries[index];
  Value result = co_await read_result(subquery, open_subquery(subquery, arguments));
  if (subquery.is_cacheable && (arguments.empty() || cache_byte_count_ < kMaxCacheByteCount)) {
    cache_result(encode_cache_key(index, arguments), result);
  }
  co_return result;
}

Task<> SubqueryRunner::prefetch_results(const ExpressionList& expressions, const RowBatch& rows) {
  std::vector<const Expression*> subplans;
  for (const ExpressionPtr& expression : expressions) {
    // Its effects must precede the subplans of later rows, and their errors.
    if (expression->volatility == Volatility::kVolatile) co_return;
    collect_unconditional_subplans(*expression, subplans);
  }
  for (const Expression* subplan : subplans) {
    const Subquery& subquery = context_.plan->subqueries[subplan->index];
    if (subquery.is_cacheable && can_prefetch_rows(*subquery.root) &&
        !has_operations(subplan->children) && !can_any_suspend(subplan->children) &&
        subplan->free_let_depth == 0) {
      co_await prefetch_subplan(*subplan, rows);
    }
  }
}

Task<> SubqueryRunner::prefetch_subplan(const Expression& subplan, const RowBatch& rows) {
  const Subquery& subquery = context_.plan->subqueries[subplan.index];
  Row arguments(subplan.children.size());
  for (size_t index = 0; index < rows.get_row_count() && cache_byte_count_ < kMaxCacheByteCount;) {
    co_await context_.yield_if_needed();
    // By the cache key.
    std::map<std::string, OperatorPtr> runs;
    for (; index < rows.get_row_count() && runs.size() < kMaxPrefetchCount; ++index) {
      evaluate_expressions(subplan.children, rows.get_row(index), context_, arguments);
      std::string key = encode_cache_key(subplan.index, arguments);
      if (cached_results_.contains(key) || runs.contains(key)) continue;
      OperatorPtr& root = runs[std::move(key)];
      root = open_subquery(subquery, arguments);
      co_await root->prefetch_rows();
    }
    for (auto& [key, root] : runs) {
      const Value result = co_await read_result(subquery, std::move(root));
      cache_result(key, result);
    }
  }
}

OperatorPtr SubqueryRunner::open_subquery(const Subquery& subquery,
                                          std::span<const Value> arguments) {
  for (size_t index = 0; index < arguments.size(); ++index) {
    context_.variables[subquery.variables[index]] = arguments[index];
  }
  return create_operator(*subquery.root, context_);
}

Task<Value> SubqueryRunner::read_result(const Subquery& subquery, OperatorPtr root) {
  if (subquery.kind == Subquery::Kind::kAny) return read_disjunction(std::move(root));
  return read_single_value(subquery, std::move(root));
}

void SubqueryRunner::cache_result(std::string key, const Value& result) {
  const size_t byte_count = sizeof(std::string) + key.size() + result.get_memory_size();
  cache_byte_count_ += byte_count;
  cache_memory_.reserve_bytes(byte_count);
  cached_results_.emplace(std::move(key), result);
}

Task<Row> SubqueryRunner::read_distinct_values(const PlanNode& node) {
  const DistinctNode distinct{{make_column(0, TypeId::kUnknown)}};
  const OperatorPtr root =
      create_distinct_operator(distinct, create_operator(node, context_), context_);
  RowBatch batch;
  Row values;
  MemoryReservation memory(context_);
  for (bool has_more = true; has_more;) {
    has_more = co_await root->read_batch(batch, kBatchRowCount);
    co_await ComputationStep(context_, [&] {
      for (size_t index = 0; index < batch.get_row_count(); ++index) {
        memory.reserve_bytes(
            values.emplace_back(std::move(batch.get_row(index)[0])).get_memory_size());
      }
    });
    // Every worker event loop of the statement can receive a copy of the values.
    if ((memory.get_byte_count() > context_.work_memory / 32 || memory.should_spill()) &&
        can_run_fallback(*context_.plan)) {
      throw SqlError(SqlState::kBroadcastTooLarge, "the values of a subquery have {} bytes",
                     memory.get_byte_count());
    }
  }
  co_await ComputationStep(context_, [&] { std::ranges::sort(values, is_value_less); });
  co_return values;
}

}  // namespace tessera
