#include "sql/planner/correlated_lookups.h"

#include <absl/algorithm/container.h>

#include "sql/binder/select_binder.h"
#include "sql/functions/resolution.h"
#include "sql/planner/aggregate_decorrelation.h"
#include "sql/planner/pipeline.h"
#include "sql/planner/restrictions.h"
#include "sql/planner/rewrite_safety.h"
#include "sql/planner/rewrites.h"

namespace tessera {
namespace {

// Each join makes the plan deeper, and the planning of the others slower.
constexpr size_t kMaxJoinCount = 16;

bool is_correlated(const ExpressionPtr& expression) {
  return expression->contains_kind(ExpressionKind::kVariable);
}

// Whether `select` is a correlated lookup that is cheaper as a join.
bool should_batch(const BoundSelect& select) {
  const auto* table = std::get_if<BoundTable>(&select.source);
  const ExpressionPtr& limit = select.limit;
  if (table == nullptr || !has_row_per_source_row(select) || select.offset || select.has_ties ||
      (limit && (limit->kind != ExpressionKind::kConstant || limit->value.is_null() ||
                 limit->value.get_integer() <= 0)) ||
      (!limit && !select.order_by.empty()) || absl::c_any_of(select.outputs, is_correlated) ||
      !absl::c_all_of(select.outputs, cannot_fail)) {
    return false;
  }
  ExpressionList conjuncts;
  append_conjuncts(select.where, conjuncts);
  if (absl::c_none_of(conjuncts, is_correlated) ||
      !absl::c_all_of(conjuncts, [](const ExpressionPtr& conjunct) {
        return is_safe_filter(conjunct) || (find_key_operand(*conjunct) && cannot_fail(conjunct));
      })) {
    return false;
  }
  // The join reads all rows of each key. A run on one shard that has an index can stop at LIMIT.
  return !limit || selects_one_row(*table->relation, select.where) ||
         !is_single_shard_scan(build_scan(table->relation, select.where)) ||
         !find_selective_column(*table->relation, select.where);
}

// Returns a query with at most one row whose first column is the result of `subplan`, or for EXISTS
// is TRUE, if it should be joined.
std::optional<BoundSelect> copy_lookup_subquery(const Expression& subplan,
                                                const PlanningContext& context) {
  const BoundSubquery& subquery = context.subqueries[subplan.index];
  const BoundSelect& select = subquery.select;
  const auto* table = std::get_if<BoundTable>(&select.source);
  const bool is_exists = subquery.kind == Subquery::Kind::kExists;
  if (table == nullptr || context.is_decorrelated[subplan.index] || subquery.is_volatile ||
      (!is_exists && subquery.kind != Subquery::Kind::kScalar) || !has_row_per_source_row(select) ||
      select.offset || select.has_ties || !absl::c_all_of(subplan.children, cannot_fail)) {
    return std::nullopt;
  }
  const bool has_limit_one = select.limit && select.limit->kind == ExpressionKind::kConstant &&
                             select.limit->value == Value::from_integer(1);
  if (!has_limit_one &&
      (select.limit || !(is_exists || selects_one_row(*table->relation, select.where)))) {
    return std::nullopt;
  }
  BoundSelect copy = project_source(
      *table,
      {is_exists ? make_constant(Value::from_bool(true), TypeId::kBool) : select.outputs[0]});
  if (!is_exists) {
    copy.outputs = select.outputs;
    copy.order_by = select.order_by;
  }
  copy.where = select.where;
  copy.security_condition = select.security_condition;
  copy.limit = make_constant(Value::from_integer(1), TypeId::kInt8);
  if (!should_batch(copy)) return std::nullopt;
  return copy;
}

// `uses` are over the source of `select`.
void add_lookup_joins(const ExpressionUses& uses, BoundSelect& select,
                      const PlanningContext& context) {
  size_t join_count = 0;
  for (ExpressionPtr* use : uses) {
    *use = rewrite_expression(*use, [&](const ExpressionPtr& node) -> ExpressionPtr {
      if (!node->contains_kind(ExpressionKind::kSubplan) || join_count == kMaxJoinCount)
        return node;
      if (node->kind != ExpressionKind::kSubplan) return nullptr;
      std::optional<BoundSelect> lookup = copy_lookup_subquery(*node, context);
      if (!lookup) return node;
      ++join_count;
      const BoundSubquery& subquery = context.subqueries[node->index];
      const uint32_t first_column = count_source_columns(select.source);
      auto join = std::make_unique<BoundJoin>();
      join->kind = JoinKind::kLeft;
      join->left = {.source = std::move(select.source), .column_count = first_column};
      join->right = {.source = std::make_unique<BoundSelect>(std::move(*lookup)),
                     .first_column = first_column,
                     .column_count = 1};
      for (size_t index = 0; index < node->children.size(); ++index)
        join->right.lateral_bindings.push_back({subquery.variables[index], node->children[index]});
      select.source = std::move(join);
      ExpressionPtr result = make_column(first_column, node->type);
      if (subquery.kind == Subquery::Kind::kScalar) return result;
      return make_expression(ExpressionKind::kIsTrue, TypeId::kBool, {std::move(result)});
    });
  }
}

// Returns a query of the rows of `select` that are among the first `limit` in `order` for their
// values of `keys`.
BoundSelect limit_rows_per_key(BoundSelect select, ExpressionList keys, std::vector<SortKey> order,
                               const ExpressionPtr& limit) {
  ExpressionList columns;
  for (const ExpressionPtr& output : select.outputs)
    columns.push_back(make_column(columns.size(), output->type));
  const ExpressionPtr row_number = make_column(columns.size(), TypeId::kInt8);
  select.windows.push_back({.partition_keys = std::move(keys),
                            .order_keys = std::move(order),
                            .calls = {{.function = WindowFunction::kRowNumber}}});
  select.outputs.push_back(make_expression(ExpressionKind::kWindowCall, TypeId::kInt8));
  select.columns.push_back({.type = TypeId::kInt8});
  BoundSelect first_rows =
      project_source(std::make_unique<BoundSelect>(std::move(select)), std::move(columns));
  first_rows.where =
      make_call(*resolve_operator("<=", TypeId::kInt8, TypeId::kInt8).scalar, {row_number, limit});
  return first_rows;
}

// Outputs are computed only for the rows that pass LIMIT, so the clauses up to it become a subquery
// in FROM. Changes nothing if that is impossible or no output is a lookup.
void move_limit_to_source(BoundSelect& select, const PlanningContext& context) {
  if (!has_row_per_source_row(select)) return;
  bool has_lookup = false;
  for (const ExpressionPtr& output : select.outputs) {
    if (output->volatility == Volatility::kVolatile) return;
    visit_expression(*output, [&](const Expression& node) {
      has_lookup |= node.kind == ExpressionKind::kSubplan &&
                    (is_plain_aggregation(context.subqueries[node.index]) ||
                     copy_lookup_subquery(node, context));
    });
  }
  if (!has_lookup || absl::c_any_of(select.order_by, [&](const BoundSortKey& key) {
        return !is_movable(*select.outputs[key.output_index]);
      })) {
    return;
  }
  const ExpressionList outputs = select.outputs;
  auto rows = std::make_unique<BoundSelect>(project_source(
      std::move(select.source), Pipeline::renumber_columns(list_uses(select.outputs))));
  for (BoundSortKey key : select.order_by) {
    rows->outputs.push_back(outputs[key.output_index]);
    key.output_index = rows->outputs.size() - 1;
    rows->order_by.push_back(key);
  }
  rows->where = std::exchange(select.where, nullptr);
  rows->limit = std::exchange(select.limit, nullptr);
  rows->offset = std::exchange(select.offset, nullptr);
  rows->has_ties = std::exchange(select.has_ties, false);
  select.source = std::move(rows);
}

}  // namespace

void join_lookup_subqueries(BoundSelect& select, PlanningContext& context) {
  if (context.subqueries.empty() || select.lock_policy ||
      !can_reorder_rows(select, select.source, context))
    return;
  if (select.limit) move_limit_to_source(select, context);
  decorrelate_aggregates(select, context);
  ExpressionUses uses =
      !select.limit || select.grouping ? list_source_uses(select) : ExpressionUses();
  // The join graph makes semi-joins of the conjuncts that are subquery tests.
  ExpressionList conjuncts;
  append_conjuncts(select.where, conjuncts);
  for (ExpressionPtr& conjunct : conjuncts) {
    if (!is_subquery_test(*conjunct, context)) uses.push_back(&conjunct);
  }
  add_lookup_joins(uses, select, context);
  select.where = make_conjunction(std::move(conjuncts));
}

std::optional<BatchedLookup> batch_lateral_lookup(const BoundSource& source,
                                                  std::span<const VariableBinding> bindings,
                                                  uint32_t first_column) {
  const auto* subquery = std::get_if<std::unique_ptr<BoundSelect>>(&source);
  if (subquery == nullptr || !should_batch(**subquery) ||
      !std::ranges::all_of(bindings, cannot_fail, &VariableBinding::value)) {
    return std::nullopt;
  }
  const BoundSelect& select = **subquery;
  const auto& table = std::get<BoundTable>(select.source);
  BatchedLookup lookup;
  ExpressionList outputs(select.outputs.begin(),
                         select.outputs.begin() + std::ssize(select.columns));
  const bool has_constant_outputs = absl::c_all_of(outputs, [](const ExpressionPtr& output) {
    return output->kind == ExpressionKind::kConstant;
  });
  ExpressionList filters;
  ExpressionList keys;
  append_conjuncts(select.where, filters);
  std::erase_if(filters, [&](const ExpressionPtr& conjunct) {
    const std::optional<size_t> key_index = find_key_operand(*conjunct);
    if (!key_index || !is_correlated(conjunct)) return false;
    const ExpressionPtr& operand = conjunct->children[*key_index];
    const Expression& column = *find_plain_column(*operand);
    keys.push_back(make_column(column.index, column.type));
    // Only the columns of the table are replaced: the variables become the outer row's afterwards.
    const ExpressionPtr condition = replace_columns(conjunct, [&](const Expression& /*column*/) {
      return make_column(first_column + outputs.size(), column.type);
    });
    lookup.conditions.push_back(rewrite_expression(condition, [&](const ExpressionPtr& node) {
      const auto binding =
          std::ranges::find(bindings, node->index, &VariableBinding::variable_index);
      return node->kind == ExpressionKind::kVariable && binding != bindings.end() ? binding->value
                                                                                  : nullptr;
    }));
    outputs.push_back(keys.back());
    return true;
  });
  lookup.item = {.first_column = first_column,
                 .column_count = static_cast<uint32_t>(outputs.size())};
  BoundSelect rows = project_source(table, std::move(outputs));
  rows.where = make_conjunction(std::move(filters));
  rows.security_condition = select.security_condition;
  if (select.limit && !selects_one_row(*table.relation, select.where)) {
    if (has_constant_outputs && select.limit->value.get_integer() == 1) {
      rows.is_distinct = true;
    } else {
      std::vector<SortKey> order;
      for (const BoundSortKey& key : select.order_by)
        order.push_back({select.outputs[key.output_index], key.is_descending, key.is_nulls_first});
      rows = limit_rows_per_key(std::move(rows), std::move(keys), std::move(order), select.limit);
    }
  }
  lookup.item.source = std::make_unique<BoundSelect>(std::move(rows));
  return lookup;
}

}  // namespace tessera
