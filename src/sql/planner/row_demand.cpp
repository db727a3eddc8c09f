#include "sql/planner/row_demand.h"

#include <absl/algorithm/container.h>

#include "sql/plan/plan_traversal.h"
#include "sql/planner/paging.h"
#include "sql/planner/restrictions.h"

namespace tessera {
namespace {

bool has_effectful_operand(const WindowNode& window) {
  return absl::c_any_of(window.calls, [](const WindowCall& call) {
    return has_effectful_call(call.filter) || absl::c_any_of(call.arguments, has_effectful_call);
  });
}

}  // namespace

bool has_effectful_call(const ExpressionPtr& expression) {
  return expression && expression->volatility == Volatility::kVolatile && expression->can_suspend();
}

bool has_side_effects(const BoundSelect& select, const PlanningContext& context) {
  const auto has_effectful_argument = [](const FunctionScanNode& call) {
    return absl::c_any_of(call.arguments, has_effectful_call);
  };
  return select.lock_policy || has_effectful_call(select.where) ||
         has_effectful_call(select.having) || absl::c_any_of(select.outputs, has_effectful_call) ||
         absl::c_any_of(select.windows, has_effectful_operand) ||
         absl::c_any_of(select.set_returning_calls, has_effectful_argument) ||
         has_side_effects(select.source, context);
}

bool has_calls_before_sort(const BoundSelect& select, const PlanningContext& context) {
  return context.session_accesses.has_side_effects() &&
         (has_effectful_call(select.where) || has_side_effects(select.source, context));
}

uint64_t derive_max_row_count(const BoundSelect& select) {
  const auto* table = std::get_if<BoundTable>(&select.source);
  if (table != nullptr && select.where && selects_one_row(*table->relation, select.where)) return 1;
  const ExpressionPtr& limit = select.limit;
  return limit && limit->kind == ExpressionKind::kConstant &&
                 limit->value.get_kind() == ValueKind::kInteger && !select.has_ties
             ? static_cast<uint64_t>(limit->value.get_integer())
             : UINT64_MAX;
}

RowDemand derive_limit_demand(const BoundSelect& select, RowDemand demand) {
  if (has_small_limit(select)) return RowDemand::kFewRows;
  return select.limit ? std::max(demand, RowDemand::kSomeRows) : demand;
}

RowDemand derive_source_demand(const BoundSelect& select, RowDemand demand) {
  const bool reads_all_rows =
      ((select.grouping || select.is_distinct) && !select.streams_sorted_source) ||
      (select.needs_sort() && select.presorted_key_count == 0);
  return reads_all_rows ? RowDemand::kAllRows : derive_limit_demand(select, demand);
}

bool has_side_effects(const BoundSource& source, const PlanningContext& context) {
  const auto test_select = [&](const BoundSelect& select) {
    return has_side_effects(select, context);
  };
  return std::visit(
      Overloaded{
          [&](const std::unique_ptr<BoundSelect>& select) { return test_select(*select); },
          [&](const std::unique_ptr<BoundJoin>& join) {
            return has_effectful_call(join->condition) ||
                   has_side_effects(join->left.source, context) ||
                   has_side_effects(join->right.source, context);
          },
          [&](const std::unique_ptr<BoundSetOperation>& operation) {
            return absl::c_any_of(operation->operands, test_select);
          },
          [](const ValuesNode& values) {
            return absl::c_any_of(values.rows, [](const ExpressionList& row) {
              return absl::c_any_of(row, has_effectful_call);
            });
          },
          [&](const CteScanNode& scan) {
            return context.cte_uses[scan.cte_index].has_side_effects;
          },
          [](const auto& /*other*/) { return false; },
      },
      source);
}

}  // namespace tessera
