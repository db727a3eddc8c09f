#include "sql/binder/session_independence.h"

#include <algorithm>

namespace tessera {
namespace {

// Whether no setting affects the text of the type of `node`.
bool has_fixed_format(const ExpressionPtr& node) {
  const TypeId type = node->type.id;
  return is_integer_type(type) || type == TypeId::kBool || type == TypeId::kNumeric ||
         type == TypeId::kText || type == TypeId::kVarchar || type == TypeId::kUuid;
}

// `node` can be null.
bool is_independent_expression(const ExpressionPtr& node) {
  if (!node) return true;
  if (node->can_suspend()) return false;
  if (node->function != nullptr && node->function->volatility != Volatility::kImmutable)
    return false;
  if ((node->function != nullptr || node->kind == ExpressionKind::kCast) &&
      (!has_fixed_format(node) || !std::ranges::all_of(node->children, has_fixed_format))) {
    return false;
  }
  return std::ranges::all_of(node->children, is_independent_expression);
}

bool is_independent_list(const ExpressionList& expressions) {
  return std::ranges::all_of(expressions, is_independent_expression);
}

bool is_independent_aggregate(const AggregateCall& call) {
  constexpr std::string_view kNames[] = {"count", "sum", "avg", "min", "max"};
  return std::ranges::count(kNames, call.function->name) > 0 &&
         is_independent_list(call.arguments) && is_independent_expression(call.filter);
}

bool is_independent_source(const BoundSource& source, std::span<const BoundCte> ctes) {
  if (const auto* values = std::get_if<ValuesNode>(&source))
    return std::ranges::all_of(values->rows, is_independent_list);
  if (const auto* select = std::get_if<std::unique_ptr<BoundSelect>>(&source))
    return is_session_independent(**select, ctes);
  if (const auto* pointer = std::get_if<std::unique_ptr<BoundJoin>>(&source)) {
    const BoundJoin& join = **pointer;
    return join.left.lateral_bindings.empty() && join.right.lateral_bindings.empty() &&
           is_independent_expression(join.condition) &&
           is_independent_source(join.left.source, ctes) &&
           is_independent_source(join.right.source, ctes);
  }
  if (const auto* scan = std::get_if<CteScanNode>(&source);
      scan != nullptr && scan->cte_index < ctes.size()) {
    // Following the references between WITH queries could take exponential time.
    const auto* select = std::get_if<BoundSelect>(&ctes[scan->cte_index].command);
    return select != nullptr && is_session_independent(*select, {});
  }
  return std::holds_alternative<BoundTable>(source);
}

}  // namespace

bool is_session_independent(const BoundSelect& select, std::span<const BoundCte> ctes) {
  if (select.grouping &&
      (!is_independent_list(select.grouping->group_keys) ||
       !std::ranges::all_of(select.grouping->aggregates, is_independent_aggregate))) {
    return false;
  }
  return select.windows.empty() && select.set_returning_calls.empty() &&
         is_independent_list({select.where, select.having, select.limit, select.offset}) &&
         is_independent_list(select.outputs) && is_independent_source(select.source, ctes);
}

}  // namespace tessera
