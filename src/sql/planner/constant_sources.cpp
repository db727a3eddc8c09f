#include "sql/planner/constant_sources.h"

#include <algorithm>

#include "sql/planner/conditions.h"
#include "sql/planner/rewrite_safety.h"
#include "sql/planner/rewrites.h"

namespace tessera {
namespace {

// The functions that parse a tsquery keep their last results, so each row can call them.
bool can_evaluate_for_each_row(const ExpressionPtr& value) {
  return value->is_row_independent() && can_copy(value) && !value->can_suspend() &&
         (cannot_fail(value) || value->type.id == TypeId::kTsQuery);
}

// Returns the only row of `item`, or null.
const ExpressionList* find_constant_row(BoundFromItem& item, PlanningContext& context) {
  if (!item.lateral_bindings.empty()) return nullptr;
  const BoundSource* source = &item.source;
  const BoundSelect* select = nullptr;
  if (const auto* subquery = std::get_if<std::unique_ptr<BoundSelect>>(source)) {
    select = subquery->get();
  } else if (const auto* scan = std::get_if<CteScanNode>(source)) {
    const BoundCte& cte = context.ctes[scan->cte_index];
    if (!cte.is_materialized && cte.reference_count == 1)
      select = std::get_if<BoundSelect>(&cte.command);
  }
  if (select != nullptr && (select->where || !only_filters_and_projects(*select))) return nullptr;
  const auto* values = std::get_if<ValuesNode>(select != nullptr ? &select->source : source);
  if (values == nullptr || values->rows.size() != 1 ||
      (select != nullptr && !values->rows[0].empty()))
    return nullptr;
  const ExpressionList& row = select != nullptr ? select->outputs : values->rows[0];
  if (row.size() != item.column_count || !std::ranges::all_of(row, can_evaluate_for_each_row))
    return nullptr;
  return &row;
}

void rewrite_column_uses(const ExpressionUses& uses,
                         absl::FunctionRef<ExpressionPtr(const Expression&)> replace_column) {
  for (ExpressionPtr* use : uses) {
    if (*use) *use = replace_columns(*use, replace_column);
  }
}

// `uses` are the expressions above `join` that use its columns.
void substitute_constant_rows(BoundJoin& join, ExpressionUses uses, PlanningContext& context) {
  if (join.kind != JoinKind::kInner && join.kind != JoinKind::kLeft) return;
  uses.push_back(&join.condition);
  for (BoundFromItem* item : {&join.left, &join.right}) {
    if (item == &join.right && join.kind == JoinKind::kLeft) return;
    if (const ExpressionList* row = find_constant_row(*item, context)) {
      rewrite_column_uses(uses, [&](const Expression& column) {
        return item->has_column(column.index) ? (*row)[column.index - item->first_column]
                                              : make_column(column.index, column.type);
      });
    } else if (auto* inner = std::get_if<std::unique_ptr<BoundJoin>>(&item->source);
               inner != nullptr && !(*inner)->has_own_numbering) {
      substitute_constant_rows(**inner, uses, context);
    }
  }
}

ExpressionUses list_column_uses(BoundSelect& select) {
  ExpressionUses uses = list_source_uses(select);
  uses.push_back(&select.where);
  return uses;
}

}  // namespace

void inline_constant_sources(BoundSelect& select, PlanningContext& context) {
  auto* source = std::get_if<std::unique_ptr<BoundJoin>>(&select.source);
  if (source == nullptr || select.lock_policy) return;
  substitute_constant_rows(**source, list_column_uses(select), context);
  while (source != nullptr && (*source)->kind == JoinKind::kInner) {
    BoundJoin& join = **source;
    const bool keeps_left = find_constant_row(join.right, context) != nullptr;
    if (!keeps_left && (std::holds_alternative<std::unique_ptr<BoundJoin>>(join.right.source) ||
                        !join.right.lateral_bindings.empty() ||
                        find_constant_row(join.left, context) == nullptr)) {
      return;
    }
    inline_cte((keeps_left ? join.right : join.left).source, context);
    BoundFromItem kept = std::move(keeps_left ? join.left : join.right);
    ExpressionPtr condition = std::move(join.condition);
    if (select.where) add_conjunct(select.where, condition);
    select.where = std::move(condition);
    if (!keeps_left) {
      rewrite_column_uses(list_column_uses(select), [&](const Expression& column) {
        return make_column(column.index - kept.first_column, column.type);
      });
    }
    select.source = std::move(kept.source);
    source = std::get_if<std::unique_ptr<BoundJoin>>(&select.source);
  }
}

}  // namespace tessera
