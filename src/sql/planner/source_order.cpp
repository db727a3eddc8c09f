#include "sql/planner/source_order.h"

#include <absl/algorithm/container.h>

#include "sql/plan/plan_traversal.h"
#include "sql/planner/rewrite_safety.h"
#include "sql/planner/row_demand.h"

namespace tessera {
namespace {

// Whether the only window call of `select` is row_number() OVER (), as for WITH ORDINALITY.
bool numbers_source_rows(const BoundSelect& select) {
  if (select.windows.size() != 1) return false;
  const WindowNode& window = select.windows[0];
  return window.partition_keys.empty() && window.order_keys.empty() && window.calls.size() == 1 &&
         window.calls[0].function == WindowFunction::kRowNumber;
}

SourceOrder derive_join_order(const BoundJoin& join, const PlanningContext& context) {
  const SourceOrder right_order = derive_source_order(join.right.source, context);
  if (join.kind == JoinKind::kRight) return right_order;
  const SourceOrder left_order = derive_source_order(join.left.source, context);
  const bool starts_with_right =
      left_order == SourceOrder::kNone && right_order == SourceOrder::kSorted &&
      join.kind == JoinKind::kInner && join.right.lateral_bindings.empty();
  return starts_with_right ? right_order : left_order;
}

SourceOrder derive_union_order(const BoundSetOperation& operation, const PlanningContext& context) {
  if (operation.work_table_index) return SourceOrder::kGenerated;
  if (operation.operation.kind != SetOperationKind::kUnion || !operation.operation.is_all)
    return SourceOrder::kNone;
  const bool is_ordered = absl::c_all_of(operation.operands, [&](const BoundSelect& operand) {
    return std::holds_alternative<ValuesNode>(operand.source) || !operand.order_by.empty() ||
           derive_source_order(operand, context) != SourceOrder::kNone;
  });
  return is_ordered ? SourceOrder::kGenerated : SourceOrder::kNone;
}

}  // namespace

SourceOrder derive_source_order(const BoundSource& source, const PlanningContext& context) {
  return std::visit(
      Overloaded{
          [](const FunctionScanNode& /*scan*/) { return SourceOrder::kGenerated; },
          [](const ValuesNode& values) {
            return values.rows.size() > 1 ? SourceOrder::kGenerated : SourceOrder::kNone;
          },
          [&](const std::unique_ptr<BoundSelect>& select) {
            return derive_source_order(*select, context);
          },
          [&](const std::unique_ptr<BoundJoin>& join) { return derive_join_order(*join, context); },
          [&](const std::unique_ptr<BoundSetOperation>& operation) {
            return derive_union_order(*operation, context);
          },
          [&](const CteScanNode& scan) { return context.cte_uses[scan.cte_index].order; },
          [](const auto& /*other*/) { return SourceOrder::kNone; },
      },
      source);
}

SourceOrder derive_source_order(const BoundSelect& select, const PlanningContext& context) {
  const bool expands_rows = !select.set_returning_calls.empty();
  if (!expands_rows && derive_max_row_count(select) <= 1) return SourceOrder::kNone;
  if (!select.order_by.empty()) return SourceOrder::kSorted;
  if (select.is_distinct) return SourceOrder::kNone;
  SourceOrder order = SourceOrder::kGenerated;
  if (!expands_rows)
    order = select.grouping ? SourceOrder::kNone : derive_source_order(select.source, context);
  return order != SourceOrder::kNone && numbers_source_rows(select) ? SourceOrder::kSorted : order;
}

bool depends_on_source_order(const BoundSelect& select) {
  if (select.streams_sorted_source) return true;
  if (select.grouping) return !absl::c_all_of(select.grouping->aggregates, ignores_input_order);
  // An incremental sort relies on the order of its presorted keys.
  return !select.needs_sort() || select.presorted_key_count > 0 || !select.windows.empty() ||
         !select.distinct_on.empty();
}

bool is_sorted_by(const BoundSelect& select, std::span<const SortKey> keys) {
  // A row that is locked after a wait can have new sort keys.
  if (select.lock_policy || !select.set_returning_calls.empty()) return false;
  const auto is_column = [](const SortKey& key) {
    return key.expression->kind == ExpressionKind::kColumn;
  };
  if (keys.empty() || !absl::c_all_of(keys, is_column)) return false;
  if (select.order_by.empty()) {
    return numbers_source_rows(select) && !select.is_distinct && !keys[0].is_descending &&
           select.outputs[keys[0].expression->index]->kind == ExpressionKind::kWindowCall;
  }
  const auto is_same_key = [](const SortKey& key, const BoundSortKey& own_key) {
    return key.expression->index == own_key.output_index &&
           key.is_descending == own_key.is_descending &&
           key.is_nulls_first == own_key.is_nulls_first;
  };
  return std::ranges::mismatch(keys, select.order_by, is_same_key).in1 == keys.end();
}

}  // namespace tessera
