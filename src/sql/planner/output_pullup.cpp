#include "sql/planner/output_pullup.h"

#include <absl/algorithm/container.h>

#include "sql/planner/join_graph.h"
#include "sql/planner/rewrite_safety.h"
#include "sql/planner/rewrites.h"

namespace tessera {
namespace {

class OutputPullup {
 public:
  OutputPullup(BoundFromItem& root, ExpressionUses uses, PlanningContext& context)
      : uses_(std::move(uses)), context_(context) {
    add_item(root, /*is_nullable=*/false);
  }

  void rewrite_items() {
    for (const auto& [item, is_nullable] : items_) {
      BoundSelect* select = find_subquery(item->source);
      if (select == nullptr || !only_filters_and_projects(*select)) continue;
      merge_simple_subqueries(*select, context_);
      pull_up_outputs(*select, context_);
      rewrite_item(*item, *select, is_nullable);
    }
  }

 private:
  struct Item {
    BoundFromItem* item;
    // An outer join can replace its columns with NULLs.
    bool is_nullable;
  };

  void add_item(BoundFromItem& item, bool is_nullable) {
    items_.push_back({&item, is_nullable});
    BoundJoin* join = find_nested_join(item);
    if (join == nullptr) return;
    if (join->condition) uses_.push_back(&join->condition);
    is_nullable |= join->kind == JoinKind::kFull;
    add_item(join->left, is_nullable || join->kind == JoinKind::kRight);
    add_item(join->right, is_nullable || join->kind == JoinKind::kLeft);
  }

  // Returns the query that only `source` reads, or nullptr.
  BoundSelect* find_subquery(BoundSource& source) {
    if (const auto* scan = std::get_if<CteScanNode>(&source)) {
      BoundCte& cte = context_.ctes[scan->cte_index];
      if (cte.is_materialized || cte.reference_count > 1) return nullptr;
      return std::get_if<BoundSelect>(&cte.command);
    }
    auto* subquery = std::get_if<std::unique_ptr<BoundSelect>>(&source);
    return subquery != nullptr ? subquery->get() : nullptr;
  }

  // `select` is the query of `item`.
  void rewrite_item(BoundFromItem& item, BoundSelect& select, bool is_nullable) {
    const uint32_t column_count = item.column_count;
    const BoundFromItem source_columns{.column_count = count_source_columns(select.source)};
    const auto export_column = [&](const Expression& column) {
      const size_t index = absl::c_find_if(select.outputs,
                                           [&](const ExpressionPtr& output) {
                                             return are_expressions_equal(*output, column);
                                           }) -
                           select.outputs.begin();
      if (index == select.outputs.size()) {
        select.outputs.push_back(make_column(column.index, column.type));
        select.columns.push_back({.type = column.type});
      }
      return make_column(item.first_column + index, column.type);
    };
    ColumnSet replacements;
    for (uint32_t index = 0; index < column_count; ++index) {
      const ExpressionPtr output = select.outputs[index];
      if (cannot_fail(output) || !can_copy(output) || output->is_row_independent() ||
          !is_movable(*output) || output->contains_kind(ExpressionKind::kVariable) ||
          (is_nullable && !propagates_nulls(*output, source_columns))) {
        continue;
      }
      replacements[item.first_column + index] = replace_columns(output, export_column);
    }
    if (replacements.empty()) return;
    insert_columns(item, select.outputs.size() - column_count);
    for (ExpressionPtr* use : uses_) {
      *use = replace_columns(*use, [&](const Expression& column) {
        const auto entry = replacements.find(column.index);
        return entry != replacements.end() ? entry->second : nullptr;
      });
    }
    if (std::holds_alternative<CteScanNode>(item.source))
      item.source = std::make_unique<BoundSelect>(std::move(select));
  }

  // Renumbers the columns for `count` more at the end of `extended_item`, which has at least one.
  void insert_columns(const BoundFromItem& extended_item, uint32_t count) {
    const uint32_t end_index = extended_item.first_column + extended_item.column_count;
    const auto renumber_columns = [&](ExpressionPtr& expression) {
      expression = replace_columns(expression, [&](const Expression& column) {
        return column.index >= end_index ? make_column(column.index + count, column.type) : nullptr;
      });
    };
    for (ExpressionPtr* use : uses_) renumber_columns(*use);
    for (const auto& [item, is_nullable] : items_) {
      for (VariableBinding& binding : item->lateral_bindings) renumber_columns(binding.value);
      if (item->has_column(end_index - 1)) item->column_count += count;
      if (item->first_column >= end_index) item->first_column += count;
    }
  }

  ExpressionUses uses_;
  PlanningContext& context_;
  std::vector<Item> items_;
};

}  // namespace

void pull_up_outputs(BoundFromItem& root, ExpressionUses uses, PlanningContext& context) {
  OutputPullup(root, std::move(uses), context).rewrite_items();
}

void pull_up_outputs(BoundSelect& select, PlanningContext& context) {
  if (select.lock_policy || !std::holds_alternative<std::unique_ptr<BoundJoin>>(select.source))
    return;
  ExpressionUses uses = list_source_uses(select);
  if (select.where) uses.push_back(&select.where);
  BoundFromItem root{.source = std::move(select.source)};
  pull_up_outputs(root, std::move(uses), context);
  select.source = std::move(root.source);
}

}  // namespace tessera
