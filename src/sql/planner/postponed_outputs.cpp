#include "sql/planner/postponed_outputs.h"

#include <absl/algorithm/container.h>

#include "common/sql_error.h"
#include "sql/binder/side_effects.h"
#include "sql/plan/user_function.h"
#include "sql/planner/row_demand.h"

namespace tessera {
namespace {

bool has_set_call(const ExpressionPtr& expression) {
  return expression->contains_kind(ExpressionKind::kSetReturningCall);
}

bool is_sort_key_output(const BoundSelect& select, size_t output_index) {
  return absl::c_any_of(select.order_by,
                        [&](const BoundSortKey& key) { return key.output_index == output_index; });
}

bool has_postponing_sort(const BoundSelect& select) {
  return !select.order_by.empty() && !select.is_distinct &&
         (select.distinct_on.empty() || select.order_by.size() > select.implicit_sort_key_count);
}

// Returns the number of outputs up to the last set-returning call that has side effects and follows
// `first_effect`, or 0.
size_t count_outputs_before_set_effects(const BoundSelect& select,
                                        const ExpressionPtr* first_effect) {
  size_t output_count = 0;
  for (size_t index = first_effect - select.outputs.data(); index < select.outputs.size();
       ++index) {
    if (select.outputs[index]->kind != ExpressionKind::kSetReturningCall) continue;
    const ExpressionList& arguments =
        select.set_returning_calls[select.outputs[index]->index].arguments;
    if (absl::c_none_of(arguments, has_effectful_call)) continue;
    // PostgreSQL alternates between the rows of such a function and the other outputs.
    if (is_volatile_sql_set(*arguments[0])) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "side effects both in a set-returning SQL function and in an earlier output "
                     "are not supported");
    }
    output_count = index + 1;
  }
  return output_count;
}

// PostgreSQL's costs, in units of cpu_operator_cost.
constexpr size_t kRowCost = 4;
constexpr size_t kMaxCheapOutputCost = 10;

// The result is exact only up to kMaxCheapOutputCost.
size_t estimate_output_cost(const ExpressionPtr& expression, const PlanningContext& context) {
  if (!expression) return 0;
  size_t cost = 0;
  visit_expression(*expression, [&](const Expression& node) {
    if (node.function != nullptr || node.kind == ExpressionKind::kSessionCall ||
        node.kind == ExpressionKind::kCast)
      ++cost;
    if (node.kind != ExpressionKind::kSubplan || context.subqueries[node.index].is_deferred) return;
    const BoundSelect& select = context.subqueries[node.index].select;
    cost += (is_single_row(select) ? kRowCost : kMaxCheapOutputCost + 1) +
            estimate_output_cost(select.where, context);
    for (const ExpressionPtr& output : select.outputs)
      cost += estimate_output_cost(output, context);
  });
  return cost;
}

bool is_volatile_outside_subqueries(const ExpressionPtr& expression) {
  if (expression->volatility != Volatility::kVolatile) return false;
  const bool is_volatile_call =
      expression->kind == ExpressionKind::kSessionCall
          ? expression->session_function->volatility == Volatility::kVolatile
          : expression->function != nullptr &&
                expression->function->volatility == Volatility::kVolatile;
  return is_volatile_call || absl::c_any_of(expression->children, is_volatile_outside_subqueries);
}

}  // namespace

void compute_shared_keys(const ExpressionUses& key_uses, const ExpressionUses& later_uses,
                         Pipeline& pipeline) {
  // Until the projection exists, columns after those of the input stand for the keys.
  const uint32_t first_column = count_output_columns(pipeline.get_root());
  ExpressionList keys;
  for (ExpressionPtr* use : key_uses)
    keys.push_back(std::exchange(*use, make_column(first_column + keys.size(), (*use)->type)));
  ExpressionUses all_uses = key_uses;
  for (ExpressionPtr* use : later_uses) {
    *use = rewrite_expression(*use, [&](const ExpressionPtr& node) -> ExpressionPtr {
      if (node->volatility != Volatility::kVolatile) return node;
      const size_t index = find_equal_expression(keys, *node);
      return index < keys.size() ? *key_uses[index] : nullptr;
    });
    all_uses.push_back(use);
  }
  ExpressionList expressions = Pipeline::renumber_columns(all_uses);
  absl::c_copy(keys, expressions.begin());
  pipeline.project_rows(std::move(expressions));
}

ExpressionUses list_early_outputs(BoundSelect& select, const PlanningContext& context,
                                  RowDemand demand) {
  if (!context.session_accesses.has_side_effects() || !select.needs_sort() ||
      !has_postponing_sort(select))
    return {};
  const bool postpones_expensive_outputs =
      derive_limit_demand(select, demand) != RowDemand::kAllRows ||
      (!select.set_returning_calls.empty() && is_expanded_after_sort(select)) ||
      absl::c_any_of(select.outputs, [&](const ExpressionPtr& output) {
        return !is_sort_key_output(select, &output - select.outputs.data()) &&
               is_volatile_outside_subqueries(output);
      });
  ExpressionUses outputs;
  for (size_t index = 0; index < select.outputs.size(); ++index) {
    ExpressionPtr& output = select.outputs[index];
    if (has_effectful_call(output) && !is_sort_key_output(select, index) && !has_set_call(output) &&
        !is_volatile_outside_subqueries(output) &&
        (!postpones_expensive_outputs ||
         estimate_output_cost(output, context) <= kMaxCheapOutputCost)) {
      outputs.push_back(&output);
    }
  }
  return outputs;
}

void compute_outputs_before_sort(BoundSelect& select, const ExpressionUses& early_outputs,
                                 Pipeline& pipeline) {
  if (select.lock_policy || !is_expanded_after_sort(select)) return;
  ExpressionList keys;
  ExpressionUses key_uses;
  for (size_t index = 0; index < select.outputs.size(); ++index) {
    ExpressionPtr& output = select.outputs[index];
    if (output->volatility != Volatility::kVolatile) continue;
    if (!is_sort_key_output(select, index) && !absl::c_linear_search(early_outputs, &output))
      continue;
    keys.push_back(output);
    key_uses.push_back(&output);
  }
  if (keys.empty()) return;
  ExpressionUses other_uses = list_output_uses(select);
  for (ExpressionPtr* use : key_uses) std::erase(other_uses, use);
  bool is_shared = !early_outputs.empty();
  for (const ExpressionPtr* use : other_uses) {
    visit_expression(**use, [&](const Expression& node) {
      is_shared = is_shared || find_equal_expression(keys, node) < keys.size();
    });
  }
  if (is_shared) compute_shared_keys(key_uses, other_uses, pipeline);
}

bool is_expanded_after_sort(const BoundSelect& select) {
  return has_postponing_sort(select) &&
         absl::c_none_of(select.order_by, [&](const BoundSortKey& key) {
           return has_set_call(select.outputs[key.output_index]);
         });
}

ExpressionUses list_effects_beside_sets(BoundSelect& select) {
  const bool sorts_expanded_rows = has_postponing_sort(select) && !is_expanded_after_sort(select);
  ExpressionUses effects;
  for (size_t index = 0; index < select.outputs.size(); ++index) {
    ExpressionPtr& output = select.outputs[index];
    if (has_set_call(output)) {
      // An expression over a set needs a later projection, which then computes all other outputs.
      if (output->kind != ExpressionKind::kSetReturningCall) return {};
    } else if (has_effectful_call(output) &&
               (!sorts_expanded_rows || is_sort_key_output(select, index))) {
      effects.push_back(&output);
    }
  }
  return effects;
}

void add_set_returning_calls(BoundSelect& select, bool reads_on_demand, Pipeline& pipeline) {
  const ExpressionUses effects = list_effects_beside_sets(select);
  const auto is_call = [&](const ExpressionPtr* output) {
    return absl::c_linear_search(effects, output) || (*output)->volatility == Volatility::kStable;
  };
  // The calls among the leading outputs compute their first row in order with the arguments.
  ExpressionList first_values(
      effects.empty() ? 0 : count_outputs_before_set_effects(select, effects[0]));
  ProjectSetNode project{.calls = std::exchange(select.set_returning_calls, {}),
                         .reads_on_demand = reads_on_demand,
                         .has_end_rows = !effects.empty()};
  ExpressionUses arguments;
  const auto add_arguments = [&](FunctionScanNode& call) {
    if (!absl::c_linear_search(arguments, call.arguments.data()))
      absl::c_copy(list_uses(call.arguments), std::back_inserter(arguments));
  };
  for (size_t index = 0; index < first_values.size(); ++index) {
    const ExpressionPtr& output = select.outputs[index];
    if (output->kind == ExpressionKind::kSetReturningCall) {
      add_arguments(project.calls[output->index]);
    } else if (is_call(&output)) {
      arguments.push_back(&(first_values[index] = output));
    }
  }
  absl::c_for_each(project.calls, add_arguments);
  const ExpressionUses outputs = list_uses(select.outputs);
  pipeline.compute_uses(arguments, outputs);
  pipeline.gather_rows();
  const uint32_t first_column = count_output_columns(pipeline.get_root());
  replace_calls(outputs, ExpressionKind::kSetReturningCall,
                [&](uint32_t index) { return first_column + index; });
  ExpressionPtr is_result_row = make_column(first_column + project.calls.size(), TypeId::kBool);
  const ExpressionPtr is_first_row = make_column(is_result_row->index + 1, TypeId::kBool);
  for (size_t index = 0; index < first_values.size(); ++index) {
    if (!first_values[index]) continue;
    ExpressionPtr& output = select.outputs[index];
    output = make_expression(ExpressionKind::kCase, output->type,
                             {is_first_row, first_values[index], output});
  }
  pipeline.add_operator(std::move(project));
  if (effects.empty()) return;
  // An output such as current_setting keeps its position among the calls that change the session.
  ExpressionUses call_uses;
  ExpressionUses later_uses = {&is_result_row};
  for (ExpressionPtr* output : outputs)
    (is_call(output) ? call_uses : later_uses).push_back(output);
  compute_shared_keys(call_uses, later_uses, pipeline);
  pipeline.add_operator(FilterNode{std::move(is_result_row)});
}

}  // namespace tessera
