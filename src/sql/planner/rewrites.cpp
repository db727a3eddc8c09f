#include "sql/planner/rewrites.h"

#include <absl/algorithm/container.h>

#include <set>

#include "sql/plan/plan_traversal.h"
#include "sql/planner/conditions.h"
#include "sql/planner/constant_sources.h"
#include "sql/planner/rewrite_safety.h"
#include "sql/planner/row_security.h"
#include "sql/planner/window_inputs.h"

namespace tessera {
namespace {

// Merging copies an output to each of its uses, which would be exponential in the nesting depth
// without this limit.
constexpr uint32_t kMaxMergedOutputNodeCount = 32;
// The same for moving a condition into nested subqueries.
constexpr uint32_t kMaxExpandedConditionNodeCount = 256;

bool has_row_limit(const BoundSelect& select) { return select.limit || select.offset; }

// Returns `condition` with `values` for its columns, or null if those must not be copied.
ExpressionPtr substitute_columns(const ExpressionPtr& condition, const ExpressionList& values) {
  ColumnSet columns;
  collect_columns(condition, columns);
  for (const auto& [index, column] : columns) {
    if (index >= values.size() || !can_copy(values[index]) ||
        (values[index]->node_count > 1 && condition->node_count > kMaxExpandedConditionNodeCount)) {
      return nullptr;
    }
  }
  return replace_columns(condition, [&](const Expression& column) { return values[column.index]; });
}

// Whether a condition on `columns` keeps or removes whole partitions of `window`.
bool is_partitioned_by(const WindowNode& window, const ColumnSet& columns) {
  return absl::c_all_of(columns, [&](const auto& entry) {
    return absl::c_any_of(window.partition_keys, [&](const ExpressionPtr& key) {
      return are_expressions_equal(*key, *entry.second);
    });
  });
}

// Returns false if `condition`, which uses the outputs of `select`, cannot be evaluated within it.
bool push_condition(const ExpressionPtr& condition, BoundSelect& select) {
  // The conditions that PostgreSQL moves determine the side effects. It does not move a value set.
  const bool has_effects =
      select.lock_policy || absl::c_any_of(select.outputs, [](const auto& output) {
        return output->volatility == Volatility::kVolatile;
      });
  if (has_row_limit(select) || !select.set_returning_calls.empty() || !select.distinct_on.empty() ||
      (has_effects && condition->contains_kind(ExpressionKind::kInSubquery))) {
    return false;
  }
  const ExpressionPtr inner = substitute_columns(condition, select.outputs);
  if (!inner || inner->contains_kind(ExpressionKind::kWindowCall)) return false;
  if (select.security_condition && !is_leakproof(inner)) return false;
  ColumnSet columns;
  collect_columns(inner, columns);
  for (const WindowNode& window : select.windows) {
    if (!is_partitioned_by(window, columns)) return false;
  }
  ExpressionPtr ungrouped = inner;
  if (select.grouping) {
    const ExpressionList& keys = select.grouping->group_keys;
    // HAVING can remove the groups for which `inner` fails.
    ungrouped = keys.empty() || (select.having && !is_safe_filter(inner) && !cannot_fail(inner)) ||
                        !select.grouping->omitted_keys.empty()
                    ? nullptr
                    : substitute_columns(inner, keys);
  }
  add_conjunct(ungrouped ? ungrouped : inner, ungrouped ? select.where : select.having);
  return true;
}

// Whether the `arguments` of an unused call can fail, and need not be evaluated.
bool has_skippable_failure(const ExpressionList& arguments) {
  return !absl::c_all_of(arguments, cannot_fail) &&
         std::ranges::count(arguments, Volatility::kVolatile, &Expression::volatility) == 0;
}

void disable_unused_window_calls(BoundSelect& select) {
  if (select.windows.empty()) return;
  std::set<uint32_t> used_indexes;
  for (const ExpressionPtr* use : list_output_uses(select)) {
    visit_expression(**use, [&](const Expression& node) {
      if (node.kind == ExpressionKind::kWindowCall) used_indexes.insert(node.index);
    });
  }
  for (uint32_t window_index = 0; window_index < select.windows.size(); ++window_index) {
    uint32_t index = window_index * kWindowIndexFactor;
    for (WindowCall& call : select.windows[window_index].calls) {
      if (!used_indexes.contains(index++) && has_skippable_failure(call.arguments))
        call = {.function = WindowFunction::kRowNumber};
    }
  }
}

// Gives no input to the aggregates whose results are unused and whose arguments can fail.
void disable_unused_aggregates(BoundSelect& select) {
  if (!select.grouping) return;
  ColumnSet used_columns;
  collect_columns(select.having, used_columns);
  for (const ExpressionPtr* use : list_output_uses(select)) collect_columns(*use, used_columns);
  uint32_t column_index = select.grouping->group_keys.size();
  for (AggregateCall& call : select.grouping->aggregates) {
    if (!used_columns.contains(column_index++) && has_skippable_failure(call.arguments))
      call.filter = make_constant(Value::from_bool(false), TypeId::kBool);
  }
}

void remove_unused_outputs(const ColumnSet& used_columns, BoundSelect& select) {
  if (select.is_distinct) return;
  for (uint32_t index = 0; index < select.outputs.size(); ++index) {
    ExpressionPtr& output = select.outputs[index];
    if (!used_columns.contains(index) && output->volatility != Volatility::kVolatile &&
        !has_volatile_window_call(select, *output) &&
        std::ranges::count(select.order_by, index, &BoundSortKey::output_index) == 0) {
      output = make_constant({}, output->type);
    }
  }
  disable_unused_window_calls(select);
  disable_unused_aggregates(select);
}

// Finds the uses of some variables.
class VariableSearch {
 public:
  explicit VariableSearch(std::span<const uint32_t> variables) : variables_(variables) {}

  bool is_used_by(const ExpressionPtr& expression) const {
    if (!expression || !expression->contains_kind(ExpressionKind::kVariable)) return false;
    if (expression->kind != ExpressionKind::kVariable) return is_used_by_any(expression->children);
    return absl::c_linear_search(variables_, expression->index);
  }

  bool is_used_by(BoundSource& source) const {
    return std::visit(Overloaded{
                          [&](ValuesNode& values) {
                            return absl::c_any_of(values.rows,
                                                  [&](auto& row) { return is_used_by_any(row); });
                          },
                          [&](FunctionScanNode& scan) { return is_used_by_any(scan.arguments); },
                          [&](std::unique_ptr<BoundSelect>& select) { return is_used_by(*select); },
                          [&](std::unique_ptr<BoundJoin>& join) {
                            return is_used_by(join->left) || is_used_by(join->right) ||
                                   is_used_by(join->condition);
                          },
                          [&](std::unique_ptr<BoundSetOperation>& operation) {
                            return is_used_by_any(operation->operands);
                          },
                          [](auto& /*other*/) { return false; },
                      },
                      source);
  }

 private:
  template <typename Elements>
  bool is_used_by_any(Elements& elements) const {
    return std::any_of(elements.begin(), elements.end(),
                       [&](auto& element) { return this->is_used_by(element); });
  }

  bool is_used_by(const ExpressionPtr* use) const { return is_used_by(*use); }
  bool is_used_by(const VariableBinding& binding) const { return is_used_by(binding.value); }
  bool is_used_by(const WindowNode& window) const {
    return is_used_by(window.frame.start.offset) || is_used_by(window.frame.end.offset);
  }
  bool is_used_by(BoundFromItem& item) const {
    return is_used_by(item.source) || is_used_by_any(item.lateral_bindings);
  }
  bool is_used_by(BoundSelect& select) const {
    ExpressionUses uses = list_output_uses(select);
    if (select.grouping) absl::c_copy(list_uses(*select.grouping), std::back_inserter(uses));
    uses.insert(uses.end(), {&select.where, &select.having, &select.limit, &select.offset});
    return is_used_by_any(uses) || is_used_by_any(select.windows) || is_used_by(select.source);
  }

  std::span<const uint32_t> variables_;
};

// Whether `condition` can differ for equal values, such as 1.0 and 1.00.
bool can_distinguish_equal_values(const ExpressionPtr& condition) {
  ColumnSet columns;
  collect_columns(condition, columns);
  return absl::c_any_of(
      columns, [](const auto& entry) { return !has_unique_representation(entry.second->type.id); });
}

const Expression& remove_negation(const Expression& condition) {
  return condition.kind == ExpressionKind::kNot ? *condition.children[0] : condition;
}

}  // namespace

bool only_filters_and_projects(const BoundSelect& select) {
  return has_row_per_source_row(select) && select.order_by.empty() && !has_row_limit(select);
}

bool can_copy(const ExpressionPtr& output) {
  return output->volatility != Volatility::kVolatile &&
         !output->contains_kind(ExpressionKind::kSubplan) &&
         output->node_count <= kMaxMergedOutputNodeCount;
}

void inline_cte(BoundSource& source, PlanningContext& context) {
  const auto* scan = std::get_if<CteScanNode>(&source);
  if (scan == nullptr) return;
  BoundCte& cte = context.ctes[scan->cte_index];
  if (cte.is_materialized || cte.reference_count > 1) return;
  source = std::make_unique<BoundSelect>(std::get<BoundSelect>(std::move(cte.command)));
}

void merge_simple_subqueries(BoundSelect& select, PlanningContext& context) {
  inline_constant_sources(select, context);
  inline_cte(select.source, context);
  auto* source = std::get_if<std::unique_ptr<BoundSelect>>(&select.source);
  if (source == nullptr) return;
  merge_simple_subqueries(**source, context);
  // The references to a deferred subquery share its one run, which must follow the session calls
  // that precede it in `select`.
  const auto remove_deferred_subquery = [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (node->kind != ExpressionKind::kSubplan || node->value.get_kind() != ValueKind::kString)
      return nullptr;
    const BoundSubquery& subquery = context.subqueries[node->index];
    return subquery.is_deferred && subquery.kind == Subquery::Kind::kScalar
               ? make_constant({}, node->type)
               : nullptr;
  };
  const auto can_merge = [&](const ExpressionPtr& output) {
    return can_copy(output) || can_copy(rewrite_expression(output, remove_deferred_subquery));
  };
  if (!only_filters_and_projects(**source) || !absl::c_all_of((*source)->outputs, can_merge) ||
      ((*source)->security_condition && !can_merge_restricted_source(select, **source)))
    return;
  const std::unique_ptr<BoundSelect> subquery = std::move(*source);
  ExpressionUses uses = list_source_uses(select);
  if (select.where) uses.push_back(&select.where);
  for (ExpressionPtr* use : uses) {
    *use = replace_columns(
        *use, [&](const Expression& column) { return subquery->outputs[column.index]; });
  }
  select.security_condition = subquery->security_condition;
  if (select.security_condition)
    select.where = guard_condition(select.where, select.security_condition);
  if (subquery->where) {
    select.where =
        select.where ? make_conjunction({subquery->where, select.where}) : subquery->where;
  }
  select.source = std::move(subquery->source);
}

void restrict_source(BoundSelect& select) {
  auto* subquery = std::get_if<std::unique_ptr<BoundSelect>>(&select.source);
  auto* operation = std::get_if<std::unique_ptr<BoundSetOperation>>(&select.source);
  if (subquery == nullptr && (operation == nullptr || (*operation)->work_table_index)) return;
  const std::span<BoundSelect> inputs =
      subquery != nullptr ? std::span(subquery->get(), 1) : std::span((*operation)->operands);
  ExpressionList conjuncts;
  append_conjuncts(select.where, conjuncts);
  const bool is_except =
      operation != nullptr && (*operation)->operation.kind == SetOperationKind::kExcept;
  ExpressionList remaining_conjuncts;
  for (const ExpressionPtr& conjunct : conjuncts) {
    bool is_pushed =
        is_movable(*conjunct) && !(is_except && can_distinguish_equal_values(conjunct));
    for (BoundSelect& input : inputs) is_pushed = is_pushed && push_condition(conjunct, input);
    if (!is_pushed) remaining_conjuncts.push_back(conjunct);
  }
  select.where = make_conjunction(std::move(remaining_conjuncts));
  if (operation != nullptr && ((*operation)->operation.kind != SetOperationKind::kUnion ||
                               !(*operation)->operation.is_all)) {
    return;
  }
  ColumnSet used_columns;
  collect_columns(select.where, used_columns);
  for (const ExpressionPtr* use : list_source_uses(select)) collect_columns(*use, used_columns);
  for (BoundSelect& input : inputs) remove_unused_outputs(used_columns, input);
}

void simplify_existence_test(BoundSelect& select) {
  // DISTINCT affects which rows OFFSET skips, and ORDER BY affects which row is locked.
  if (select.offset || select.lock_policy || !select.set_returning_calls.empty()) return;
  select.is_distinct = false;
  select.distinct_on.clear();
  select.order_by.clear();
  select.windows.clear();
  select.outputs.clear();
  select.columns.clear();
  if (select.limit && select.limit->kind == ExpressionKind::kConstant &&
      (select.limit->value.is_null() || select.limit->value.get_integer() > 0)) {
    select.limit = nullptr;
  }
}

bool is_subquery_test(const Expression& conjunct, const PlanningContext& context) {
  const Expression& test = remove_negation(conjunct);
  return test.kind == ExpressionKind::kSubplan &&
         context.subqueries[test.index].kind != Subquery::Kind::kScalar;
}

std::optional<DecorrelatedSubquery> decorrelate_subquery(const Expression& conjunct,
                                                         uint32_t first_column,
                                                         PlanningContext& context) {
  if (context.has_correlated_cte || !is_subquery_test(conjunct, context)) return std::nullopt;
  const Expression& test = remove_negation(conjunct);
  BoundSubquery& subquery = context.subqueries[test.index];
  if (subquery.is_volatile || subquery.is_shared || !absl::c_all_of(test.children, can_copy))
    return std::nullopt;
  BoundSelect& select = subquery.select;
  if (subquery.kind == Subquery::Kind::kExists) simplify_existence_test(select);
  merge_simple_subqueries(select, context);
  if (!only_filters_and_projects(select) ||
      (select.security_condition && !absl::c_all_of(select.outputs, is_leakproof)) ||
      VariableSearch(subquery.variables).is_used_by(select.source)) {
    return std::nullopt;
  }

  DecorrelatedSubquery result{.kind = &test == &conjunct ? JoinKind::kSemi : JoinKind::kAnti};
  append_conjuncts(select.where, result.conditions);
  if (subquery.kind == Subquery::Kind::kAny) {
    // NOT ANY also rejects a row for which a comparison is NULL.
    ExpressionPtr match = select.outputs[0];
    if (result.kind == JoinKind::kAnti) {
      match = make_expression(ExpressionKind::kNot, TypeId::kBool,
                              {make_expression(ExpressionKind::kIsFalse, TypeId::kBool, {match})});
    }
    append_conjuncts(match, result.conditions);
  }
  for (ExpressionPtr& condition : result.conditions) {
    condition = rewrite_expression(
        shift_columns(condition, first_column), [&](const ExpressionPtr& node) -> ExpressionPtr {
          if (node->kind != ExpressionKind::kVariable) return nullptr;
          return test.children.at(absl::c_find(subquery.variables, node->index) -
                                  subquery.variables.begin());
        });
  }
  if (auto* join = std::get_if<std::unique_ptr<BoundJoin>>(&select.source)) {
    (*join)->has_own_numbering = true;
  }
  const uint32_t column_count = count_source_columns(select.source);
  result.item = {.source = std::move(select.source),
                 .first_column = first_column,
                 .column_count = column_count};
  context.is_decorrelated[test.index] = true;
  return result;
}

}  // namespace tessera
