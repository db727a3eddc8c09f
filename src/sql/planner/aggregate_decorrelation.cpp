#include "sql/planner/aggregate_decorrelation.h"

#include <absl/algorithm/container.h>

#include "sql/binder/select_binder.h"
#include "sql/planner/conditions.h"
#include "sql/planner/rewrite_safety.h"

namespace tessera {
namespace {

// Each join makes the plan deeper, and the planning of the others slower.
constexpr size_t kMaxAggregateJoinCount = 16;

bool is_uncorrelated(const ExpressionPtr& expression) {
  return is_movable(*expression) && !expression->contains_kind(ExpressionKind::kVariable);
}

// Whether the join can evaluate the uncorrelated `filter` for rows that no run of the subquery
// reads. Unless the subquery `is_conditional`, each run evaluates the row-independent parts too.
bool can_filter_all_rows(const ExpressionPtr& filter, bool is_conditional) {
  if (is_conditional) return is_safe_filter(filter);
  return cannot_fail(rewrite_expression(filter, [](const ExpressionPtr& node) {
    const bool is_computed = node->kind != ExpressionKind::kConstant && node->is_row_independent();
    return is_computed ? make_constant({}, node->type) : nullptr;
  }));
}

bool has_conditional_parts(const Expression& expression) {
  using enum ExpressionKind;
  return expression.contains_kind(kCase) || expression.contains_kind(kCoalesce) ||
         expression.contains_kind(kOr);
}

// Joins the groups for `subplan` to `source`, and returns the expression that replaces `subplan`.
// Returns null, and changes nothing, if the subquery has other correlations than equalities,
// or conditions that can fail for rows that it does not need.
ExpressionPtr join_groups(const Expression& subplan, const BoundSubquery& subquery,
                          const AggregateNode& aggregation, bool is_conditional,
                          BoundSource& source) {
  const auto substitute_variables = [&](const ExpressionPtr& expression) {
    return rewrite_expression(expression, [&](const ExpressionPtr& node) -> ExpressionPtr {
      if (node->kind != ExpressionKind::kVariable) return nullptr;
      return subplan.children.at(absl::c_find(subquery.variables, node->index) -
                                 subquery.variables.begin());
    });
  };
  const uint32_t first_column = count_source_columns(source);
  AggregateNode grouping = aggregation;
  ExpressionList conjuncts;
  append_conjuncts(subquery.select.where, conjuncts);
  ExpressionList filters;
  ExpressionList join_conditions;
  ExpressionList outputs;
  for (const ExpressionPtr& conjunct : conjuncts) {
    if (is_uncorrelated(conjunct)) {
      if (!can_filter_all_rows(conjunct, is_conditional)) return nullptr;
      filters.push_back(conjunct);
      continue;
    }
    const std::optional<size_t> key_index = find_key_operand(*conjunct);
    if (!key_index || !cannot_fail(substitute_variables(conjunct))) return nullptr;
    const ExpressionPtr& key = grouping.group_keys.emplace_back(conjunct->children[*key_index]);
    outputs.push_back(make_column(outputs.size(), key->type));
    Expression condition = *conjunct;
    condition.children[*key_index] = shift_columns(outputs.back(), first_column);
    join_conditions.push_back(substitute_variables(make_expression(std::move(condition))));
  }
  if (join_conditions.empty()) return nullptr;

  // An outer row without a group gets the aggregates of no rows.
  ExpressionList values;
  for (const AggregateCall& call : grouping.aggregates) {
    const DataType type = call.function->result_type;
    outputs.push_back(make_column(outputs.size(), type));
    values.push_back(make_expression(
        ExpressionKind::kCoalesce, type,
        {shift_columns(outputs.back(), first_column),
         make_constant(call.function->finalize(call.function->initial_state), type)}));
  }
  const auto column_count = static_cast<uint32_t>(outputs.size());
  auto groups = std::make_unique<BoundSelect>(
      project_source(std::get<BoundTable>(subquery.select.source), std::move(outputs)));
  groups->where = make_conjunction(std::move(filters));
  groups->grouping = std::move(grouping);
  auto join = std::make_unique<BoundJoin>();
  join->kind = JoinKind::kLeft;
  join->left = {.source = std::move(source), .column_count = first_column};
  join->right = {
      .source = std::move(groups), .first_column = first_column, .column_count = column_count};
  join->condition = make_conjunction(std::move(join_conditions));
  source = std::move(join);
  return substitute_variables(replace_columns(
      subquery.select.outputs[0], [&](const Expression& column) { return values[column.index]; }));
}

}  // namespace

// The join can aggregate groups that no outer row needs, so the arguments must be unable to fail.
bool is_plain_aggregation(const BoundSubquery& subquery) {
  const BoundSelect& select = subquery.select;
  if (subquery.kind != Subquery::Kind::kScalar || subquery.is_volatile ||
      !std::holds_alternative<BoundTable>(select.source) || !select.grouping ||
      !select.grouping->group_keys.empty() || select.having || !select.windows.empty() ||
      !select.set_returning_calls.empty() || select.limit || select.offset ||
      !is_movable(*select.outputs[0])) {
    return false;
  }
  return absl::c_all_of(select.grouping->aggregates, [](const AggregateCall& call) {
    return (!call.filter || is_safe_filter(call.filter)) &&
           absl::c_all_of(call.arguments, [](const ExpressionPtr& argument) {
             return find_plain_column(*argument) != nullptr;
           });
  });
}

void decorrelate_aggregates(BoundSelect& select, PlanningContext& context) {
  if (context.subqueries.empty() || select.lock_policy) return;
  // Outputs are computed only for the rows that pass LIMIT.
  ExpressionUses uses =
      select.limit && !select.grouping ? ExpressionUses() : list_source_uses(select);
  if (select.where) uses.push_back(&select.where);
  size_t join_count = 0;
  const bool has_aggregate_filter =
      select.grouping && absl::c_any_of(select.grouping->aggregates, [](const AggregateCall& call) {
        return call.filter != nullptr;
      });
  for (ExpressionPtr* use : uses) {
    const bool is_conditional = has_aggregate_filter || has_conditional_parts(**use);
    *use = rewrite_expression(*use, [&](const ExpressionPtr& node) -> ExpressionPtr {
      if (!node->contains_kind(ExpressionKind::kSubplan) || join_count == kMaxAggregateJoinCount)
        return node;
      if (node->kind != ExpressionKind::kSubplan) return nullptr;
      const BoundSubquery& subquery = context.subqueries[node->index];
      const std::optional<AggregateNode>& aggregation = subquery.select.grouping;
      if (!aggregation || !is_plain_aggregation(subquery) ||
          !absl::c_all_of(node->children, [](const auto& child) { return is_movable(*child); })) {
        return node;
      }
      ExpressionPtr value =
          join_groups(*node, subquery, *aggregation, is_conditional, select.source);
      join_count += value ? 1 : 0;
      return value ? value : node;
    });
  }
}

}  // namespace tessera
