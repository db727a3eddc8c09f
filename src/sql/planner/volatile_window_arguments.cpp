#include "sql/planner/volatile_window_arguments.h"

#include <absl/algorithm/container.h>

namespace tessera {
namespace {

// The index of the default among the arguments of lag and lead.
constexpr size_t kDefaultIndex = 2;

// Whether `call` returns the value or default of a selected row, and one of them is volatile.
bool has_volatile_result(const WindowCall& call) {
  const auto is_volatile = [&](size_t index) {
    return index < call.arguments.size() &&
           call.arguments[index]->volatility == Volatility::kVolatile;
  };
  return call.function >= WindowFunction::kLag && (is_volatile(0) || is_volatile(kDefaultIndex));
}

// Whether the operands of `call` that are always evaluated before the window are immutable.
bool has_immutable_inputs(const WindowCall& call) {
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    if (has_volatile_result(call) && (index == 0 || index == kDefaultIndex)) continue;
    if (call.arguments[index]->volatility != Volatility::kImmutable) return false;
  }
  return call.filter == nullptr || call.filter->volatility == Volatility::kImmutable;
}

}  // namespace

VolatileWindowArguments::VolatileWindowArguments(WindowNode& window) {
  // Postponing only some arguments would change the order of calls that can depend on each other.
  if (!absl::c_all_of(window.calls, has_immutable_inputs)) return;
  for (uint32_t index = 0; index < window.calls.size(); ++index) {
    if (!has_volatile_result(window.calls[index])) continue;
    ExpressionList& arguments = window.calls[index].arguments;
    const bool has_default = arguments.size() > kDefaultIndex;
    const ExpressionPtr default_value =
        has_default ? arguments[kDefaultIndex] : make_constant({}, arguments[0]->type);
    arguments_[index] = {arguments[0], default_value};
    arguments[0] = make_constant(Value::from_bool(true), TypeId::kBool);
    if (has_default)
      arguments[kDefaultIndex] = make_constant(Value::from_bool(false), TypeId::kBool);
  }
}

ExpressionUses VolatileWindowArguments::list_arguments() {
  ExpressionUses uses;
  for (auto& [call_index, arguments] : arguments_)
    uses.insert(uses.end(), {&arguments.value, &arguments.default_value});
  return uses;
}

std::map<uint32_t, ExpressionPtr> VolatileWindowArguments::build_results(
    WindowNode& window, uint32_t first_column) const {
  std::map<uint32_t, ExpressionPtr> results;
  for (const auto& [call_index, arguments] : arguments_) {
    // By the index of the input column.
    std::map<uint32_t, uint32_t> output_indexes;
    const auto select_column = [&](const ExpressionPtr& node) -> ExpressionPtr {
      if (node->kind != ExpressionKind::kColumn) return nullptr;
      const auto [entry, is_new] =
          output_indexes.try_emplace(node->index, first_column + window.calls.size());
      if (is_new) {
        WindowCall call = window.calls[call_index];
        call.arguments[0] = node;
        window.calls.push_back(std::move(call));
      }
      return make_column(entry->second, node->type);
    };
    // It is NULL for a NULL offset, for which lag and lead ignore their default.
    const ExpressionPtr has_row = make_column(first_column + call_index, TypeId::kBool);
    const DataType type = arguments.value->type;
    results[call_index] =
        make_expression(ExpressionKind::kCase, type,
                        {has_row, rewrite_expression(arguments.value, select_column),
                         make_expression(ExpressionKind::kIsFalse, TypeId::kBool, {has_row}),
                         arguments.default_value, make_constant({}, type)});
  }
  return results;
}

}  // namespace tessera
