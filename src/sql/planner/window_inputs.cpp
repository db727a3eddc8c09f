#include "sql/planner/window_inputs.h"

#include <absl/algorithm/container.h>

#include "common/sql_error.h"
#include "sql/planner/conditions.h"
#include "sql/planner/postponed_outputs.h"
#include "sql/planner/rewrite_safety.h"

namespace tessera {
namespace {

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

bool are_equal_volatile_calls(const WindowCall& left, const WindowCall& right) {
  const auto are_equal = [](const ExpressionPtr& first, const ExpressionPtr& second) {
    return first && second ? are_expressions_equal(*first, *second) : first == second;
  };
  const auto is_volatile = [](const ExpressionPtr& operand) {
    return operand && operand->volatility == Volatility::kVolatile;
  };
  return (is_volatile(left.filter) || absl::c_any_of(left.arguments, is_volatile)) &&
         left.function == right.function && left.aggregate == right.aggregate &&
         are_equal(left.filter, right.filter) &&
         std::ranges::equal(left.arguments, right.arguments, are_equal);
}

// Whether the kWindowCall whose index is `call_id`, and which has a duplicate, is both a result
// column and a sort key. Throws 0A000 if it is only a part of a sort key.
bool is_sorted_column(const BoundSelect& select, uint32_t call_id) {
  bool is_found = false;
  for (const BoundSortKey& key : select.order_by) {
    const Expression& output = *select.outputs[key.output_index];
    visit_expression(output, [&](const Expression& node) {
      if (node.kind != ExpressionKind::kWindowCall || node.index != call_id) return;
      if (&node != &output) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       "a repeated window call with a volatile argument is not supported within "
                       "an ORDER BY expression");
      }
      is_found |= key.output_index < select.columns.size();
    });
  }
  return is_found;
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
  ExpressionList keys = list_volatile_keys(select);
  if (!keys.empty()) compute_shared_keys(list_uses(keys), list_output_uses(select), pipeline);
}

void merge_equal_window_calls(BoundSelect& select) {
  for (uint32_t window_index = 0; window_index < select.windows.size(); ++window_index) {
    std::vector<WindowCall>& calls = select.windows[window_index].calls;
    const uint32_t first_id = window_index * kWindowIndexFactor;
    for (uint32_t index = calls.size(); index-- > 0;) {
      const auto is_equal = [&](const WindowCall& call) {
        return are_equal_volatile_calls(call, calls[index]);
      };
      const uint32_t kept_id = first_id + (absl::c_find_if(calls, is_equal) - calls.begin());
      const uint32_t removed_id = first_id + index;
      if (kept_id >= removed_id) continue;
      const bool is_kept_call_sorted = is_sorted_column(select, kept_id);
      if (is_sorted_column(select, removed_id) && is_kept_call_sorted) continue;
      for (ExpressionPtr* use : list_output_uses(select)) {
        *use = rewrite_expression(*use, [&](const ExpressionPtr& node) -> ExpressionPtr {
          if (node->kind != ExpressionKind::kWindowCall || node->index < removed_id ||
              node->index >= first_id + calls.size())
            return nullptr;
          return make_expression(node->kind, node->type, {},
                                 node->index == removed_id ? kept_id : node->index - 1);
        });
      }
      calls.erase(calls.begin() + index);
    }
  }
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

bool is_key_prefix(std::span<const SortKey> prefix, std::span<const SortKey> keys) {
  const auto is_same_key = [](const SortKey& left, const SortKey& right) {
    return are_expressions_equal(*left.expression, *right.expression) &&
           left.is_descending == right.is_descending && left.is_nulls_first == right.is_nulls_first;
  };
  return std::ranges::mismatch(prefix, keys, is_same_key).in1 == prefix.end();
}

}  // namespace tessera
