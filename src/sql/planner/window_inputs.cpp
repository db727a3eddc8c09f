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

bool has_volatile_operand(const WindowCall& call) {
  const auto is_volatile = [](const ExpressionPtr& operand) {
    return operand && operand->volatility == Volatility::kVolatile;
  };
  return is_volatile(call.filter) || absl::c_any_of(call.arguments, is_volatile);
}

bool are_equal_volatile_calls(const WindowCall& left, const WindowCall& right) {
  const auto are_equal = [](const ExpressionPtr& first, const ExpressionPtr& second) {
    return first && second ? are_expressions_equal(*first, *second) : first == second;
  };
  return has_volatile_operand(left) && left.function == right.function &&
         left.aggregate == right.aggregate && are_equal(left.filter, right.filter) &&
         std::ranges::equal(left.arguments, right.arguments, are_equal);
}

// Where a select list has a window call.
enum class CallPosition : uint8_t { kOther, kSortedColumn, kHiddenSortKey, kWithinSortKey };

CallPosition find_call_position(const BoundSelect& select, uint32_t call_id) {
  CallPosition position = CallPosition::kOther;
  for (const BoundSortKey& key : select.order_by) {
    const Expression& output = *select.outputs[key.output_index];
    visit_expression(output, [&](const Expression& node) {
      if (node.kind != ExpressionKind::kWindowCall || node.index != call_id) return;
      position = &node != &output                           ? CallPosition::kWithinSortKey
                 : key.output_index < select.columns.size() ? CallPosition::kSortedColumn
                                                            : CallPosition::kHiddenSortKey;
    });
  }
  return position;
}

// Replaces the index of each kWindowCall in `root` by its element of `new_ids`.
ExpressionPtr renumber_calls(const ExpressionPtr& root, std::span<const uint32_t> new_ids) {
  return rewrite_expression(root, [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (node->kind != ExpressionKind::kWindowCall) return nullptr;
    return make_expression(node->kind, node->type, {}, new_ids[node->index]);
  });
}

// Returns for each of `calls` the index of the first one that equals it.
std::vector<uint32_t> list_first_equal_ids(const std::vector<WindowCall>& calls) {
  std::vector<uint32_t> first_ids;
  for (const WindowCall& call : calls) {
    const auto is_equal = [&](const WindowCall& other) {
      return &other == &call || are_equal_volatile_calls(other, call);
    };
    first_ids.push_back(absl::c_find_if(calls, is_equal) - calls.begin());
  }
  return first_ids;
}

// An ORDER BY expression means the first output that equals it. The binder does not find that one
// if it has a volatile window call. `select` must have one window.
void resolve_repeated_sort_keys(BoundSelect& select) {
  std::vector<WindowCall>& calls = select.windows[0].calls;
  const std::vector<uint32_t> first_ids = list_first_equal_ids(calls);
  ExpressionList outputs;
  for (const ExpressionPtr& output : select.outputs)
    outputs.push_back(renumber_calls(output, first_ids));
  std::vector<bool> is_removed(calls.size());
  for (BoundSortKey& key : select.order_by) {
    const size_t index = find_equal_expression(outputs, *outputs[key.output_index]);
    ExpressionPtr& output = select.outputs[key.output_index];
    if (key.output_index < select.columns.size() || index >= key.output_index ||
        !outputs[index]->contains_kind(ExpressionKind::kWindowCall))
      continue;
    visit_expression(*output, [&](const Expression& node) {
      if (node.kind == ExpressionKind::kWindowCall && first_ids[node.index] != node.index)
        is_removed[node.index] = true;
    });
    output = make_constant({}, output->type);
    key.output_index = index;
  }
  std::vector<WindowCall> old_calls = std::exchange(calls, {});
  std::vector<uint32_t> new_ids;
  for (size_t id = 0; id < old_calls.size(); ++id) {
    new_ids.push_back(is_removed[id] ? new_ids[first_ids[id]] : calls.size());
    if (!is_removed[id]) calls.push_back(std::move(old_calls[id]));
  }
  for (ExpressionPtr* use : list_output_uses(select)) *use = renumber_calls(*use, new_ids);
}

// Throws 0A000 unless the equal calls within the sort keys of `select` can stay separate.
// PostgreSQL merges them below another window, and gives a copy of a key the value of that key.
void validate_repeated_key_calls(const BoundSelect& select) {
  bool is_supported = select.windows.size() == 1 && select.distinct_on.empty();
  if (is_supported) {
    const std::vector<uint32_t> first_ids = list_first_equal_ids(select.windows[0].calls);
    ExpressionList keys;
    ExpressionList other_outputs = select.outputs;
    for (const BoundSortKey& key : select.order_by) {
      const ExpressionPtr output = std::exchange(other_outputs[key.output_index], nullptr);
      if (output && output->kind != ExpressionKind::kWindowCall &&
          output->contains_kind(ExpressionKind::kWindowCall))
        keys.push_back(renumber_calls(output, first_ids));
    }
    for (const ExpressionPtr& output : other_outputs) {
      if (!output) continue;
      visit_expression(*renumber_calls(output, first_ids), [&](const Expression& node) {
        is_supported &= find_equal_expression(keys, node) == keys.size();
      });
    }
  }
  if (is_supported) return;
  throw SqlError(SqlState::kFeatureNotSupported,
                 "a repeated window call with a volatile argument is not supported within this "
                 "ORDER BY expression");
}

// PostgreSQL evaluates the calls of the sort keys before those of the other outputs. `select` must
// have one window.
void move_key_calls_first(BoundSelect& select) {
  constexpr uint32_t kNoId = UINT32_MAX;
  std::vector<WindowCall> calls = std::exchange(select.windows[0].calls, {});
  std::vector<uint32_t> new_ids(calls.size(), kNoId);
  const auto move_call = [&](uint32_t id) {
    if (new_ids[id] != kNoId) return;
    new_ids[id] = select.windows[0].calls.size();
    select.windows[0].calls.push_back(std::move(calls[id]));
  };
  for (uint32_t index = 0; index < select.outputs.size(); ++index) {
    if (std::ranges::count(select.order_by, index, &BoundSortKey::output_index) == 0) continue;
    visit_expression(*select.outputs[index], [&](const Expression& node) {
      if (node.kind == ExpressionKind::kWindowCall) move_call(node.index);
    });
  }
  for (uint32_t id = 0; id < calls.size(); ++id) move_call(id);
  for (ExpressionPtr* use : list_output_uses(select)) *use = renumber_calls(*use, new_ids);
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

bool has_volatile_window_call(const BoundSelect& select, const Expression& output) {
  if (select.windows.empty()) return false;
  bool is_found = false;
  visit_expression(output, [&](const Expression& node) {
    if (node.kind != ExpressionKind::kWindowCall) return;
    const WindowNode& window = select.windows[node.index / kWindowIndexFactor];
    is_found |= has_volatile_operand(window.calls[node.index % kWindowIndexFactor]);
  });
  return is_found;
}

void merge_equal_window_calls(BoundSelect& select) {
  const bool reorders_calls = select.windows.size() == 1 && select.distinct_on.empty() &&
                              absl::c_any_of(select.windows[0].calls, has_volatile_operand);
  if (reorders_calls) resolve_repeated_sort_keys(select);
  bool has_repeated_key_call = false;
  for (uint32_t window_index = 0; window_index < select.windows.size(); ++window_index) {
    std::vector<WindowCall>& calls = select.windows[window_index].calls;
    const uint32_t first_id = window_index * kWindowIndexFactor;
    for (uint32_t index = calls.size(); index-- > 0;) {
      const uint32_t removed_id = first_id + index;
      uint32_t kept_id = first_id;
      for (; kept_id < removed_id; ++kept_id) {
        if (!are_equal_volatile_calls(calls[kept_id - first_id], calls[index])) continue;
        if (find_call_position(select, kept_id) != CallPosition::kWithinSortKey &&
            find_call_position(select, removed_id) != CallPosition::kWithinSortKey)
          break;
        if (!std::exchange(has_repeated_key_call, true)) validate_repeated_key_calls(select);
      }
      if (kept_id == removed_id ||
          (find_call_position(select, kept_id) == CallPosition::kSortedColumn &&
           find_call_position(select, removed_id) == CallPosition::kSortedColumn))
        continue;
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
  if (reorders_calls) move_key_calls_first(select);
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
