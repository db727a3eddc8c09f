#include "sql/binder/set_aggregation.h"

#include <algorithm>
#include <utility>

#include "sql/binder/select_binder.h"
#include "sql/functions/internal_functions.h"
#include "types/array.h"

namespace tessera {
namespace {

// Replaces the column in `node` with the element of a kMapArray that is `let_depth` levels above.
ExpressionPtr replace_column_with_element(const ExpressionPtr& node, uint32_t let_depth) {
  if (node->kind == ExpressionKind::kColumn)
    return make_expression(ExpressionKind::kLetValue, node->type, {}, let_depth);
  if (!node->contains_kind(ExpressionKind::kColumn)) return node;
  Expression copy = *node;
  for (size_t index = 0; index < copy.children.size(); ++index) {
    copy.children[index] = replace_column_with_element(
        copy.children[index], let_depth + (node->is_let_body(index) ? 1 : 0));
  }
  return make_expression(std::move(copy));
}

bool is_plain_aggregation(const BoundSelect& select) {
  const auto is_plain = [](const AggregateCall& call) {
    return !call.filter && !call.is_distinct && call.function->finalize_rows == nullptr;
  };
  return select.grouping && select.grouping->group_keys.empty() && !select.where &&
         !select.having && !select.limit && !select.offset && select.windows.empty() &&
         select.set_returning_calls.empty() && select.outputs.size() == 1 &&
         std::ranges::all_of(select.grouping->aggregates, is_plain);
}

}  // namespace

ExpressionPtr try_convert_set_aggregation(StatementState& state,
                                          const ast::SelectStatement& query) {
  if (query.from.size() != 1 || !std::holds_alternative<ast::Expression>(query.from[0].source))
    return nullptr;
  const BoundSelect select = bind_select(state, query, nullptr);
  const auto* source = std::get_if<FunctionScanNode>(&select.source);
  if (source == nullptr || source->is_series() || !is_array_type(source->arguments[0]->type.id) ||
      !is_plain_aggregation(select) || !state.subqueries.empty() || !state.ctes.empty())
    return nullptr;
  return rewrite_expression(select.outputs[0], [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (node->kind != ExpressionKind::kColumn) return nullptr;
    const AggregateCall& call = select.grouping->aggregates[node->index];
    const ExpressionPtr row =
        replace_column_with_element(state.builder.build_record(call.arguments), /*let_depth=*/0);
    return state.builder.build_internal_call(
        kRunAggregate, node->type,
        {make_expression(ExpressionKind::kMapArray, get_array_type(row->type.id),
                         {source->arguments[0], row}),
         make_constant(Value::from_string(call.function->signature), TypeId::kText),
         make_constant(ArrayBuilder().build_array(), TypeId::kInt4Array)});
  });
}

}  // namespace tessera
