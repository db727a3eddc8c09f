#include "sql/planner/window_inputs.h"

#include <absl/algorithm/container.h>

#include "sql/planner/conditions.h"
#include "sql/planner/rewrite_safety.h"

namespace tessera {
namespace {

size_t find_equal_expression(const ExpressionList& expressions, const Expression& expression) {
  const auto is_equal = [&](const ExpressionPtr& other) {
    return are_expressions_equal(*other, expression);
  };
  return absl::c_find_if(expressions, is_equal) - expressions.begin();
}

// Returns the distinct volatile keys in PostgreSQL's order of evaluation: that of the equal
// outputs, followed by the keys that equal no output.
ExpressionList list_volatile_keys(const BoundSelect& select) {
  ExpressionList keys;
  for (const WindowNode& window : select.windows) {
    if (window.calls.empty()) continue;
    for (SortKey& key : list_sort_keys(window)) {
      if (key.expression->volatility == Volatility::kVolatile &&
          find_equal_expression(keys, *key.expression) == keys.size())
        keys.push_back(std::move(key.expression));
    }
  }
  auto next_key = keys.begin();
  for (const ExpressionPtr& output : select.outputs) {
    const auto key = keys.begin() + static_cast<ptrdiff_t>(find_equal_expression(keys, *output));
    if (key >= next_key && key != keys.end()) std::rotate(next_key++, key, key + 1);
  }
  return keys;
}

bool contains_current_row(const WindowFrame& frame) {
  return frame.start.kind != FrameBound::Kind::kFollowing &&
         frame.end.kind != FrameBound::Kind::kPreceding &&
         frame.exclusion == WindowFrame::Exclusion::kNone;
}

// Whether evaluating `operand` once for each input row of an aggregate has the same result as
// evaluating it for each use.
bool can_precompute_aggregate_operand(const ExpressionPtr& operand, const WindowFrame& frame,
                                      WindowInputOptions options) {
  if (operand->volatility == Volatility::kVolatile) return false;
  // The operator would run a subquery or a session function again for each frame.
  if (operand->can_suspend()) return !options.has_side_effects;
  return cannot_fail(operand) || (options.is_fully_read && contains_current_row(frame));
}

}  // namespace

void compute_volatile_window_keys(BoundSelect& select, Pipeline& pipeline) {
  const ExpressionList keys = list_volatile_keys(select);
  if (keys.empty()) return;
  // Until the projection exists, columns after those of the input stand for the keys.
  const uint32_t first_column = count_output_columns(pipeline.get_root());
  ExpressionList key_columns;
  for (const ExpressionPtr& key : keys)
    key_columns.push_back(make_column(first_column + key_columns.size(), key->type));
  ExpressionUses uses = list_uses(key_columns);
  for (ExpressionPtr* use : list_output_uses(select)) {
    *use = rewrite_expression(*use, [&](const ExpressionPtr& node) -> ExpressionPtr {
      if (node->volatility != Volatility::kVolatile) return node;
      const size_t index = find_equal_expression(keys, *node);
      return index < keys.size() ? key_columns[index] : nullptr;
    });
    uses.push_back(use);
  }
  ExpressionList expressions = Pipeline::renumber_columns(uses);
  absl::c_copy(keys, expressions.begin());
  pipeline.project_rows(std::move(expressions));
}

void compute_window_inputs(WindowNode& window, ExpressionUses later_uses,
                           WindowInputOptions options, Pipeline& pipeline) {
  ExpressionUses inputs = list_uses(window.partition_keys);
  for (SortKey& key : window.order_keys) inputs.push_back(&key.expression);
  for (WindowCall& call : window.calls) {
    if (call.function != WindowFunction::kAggregate) {
      for (ExpressionPtr& argument : call.arguments)
        (cannot_fail(argument) ? inputs : later_uses).push_back(&argument);
      continue;
    }
    ExpressionUses operands = list_uses(call.arguments);
    if (call.filter) operands.push_back(&call.filter);
    const bool is_precomputed = absl::c_all_of(operands, [&](const ExpressionPtr* operand) {
      return can_precompute_aggregate_operand(*operand, window.frame, options);
    });
    if (is_precomputed) guard_filtered_arguments(call.arguments, call.filter);
    absl::c_copy(operands, std::back_inserter(is_precomputed ? inputs : later_uses));
  }
  pipeline.compute_uses(inputs, later_uses);
}

std::vector<SortKey> list_sort_keys(const WindowNode& window) {
  std::vector<SortKey> keys;
  keys.reserve(window.partition_keys.size() + window.order_keys.size());
  for (const ExpressionPtr& key : window.partition_keys) keys.push_back({.expression = key});
  absl::c_copy(window.order_keys, std::back_inserter(keys));
  return keys;
}

}  // namespace tessera
