#include "sql/plan/array_comparison.h"

#include <algorithm>

#include "runtime/computation.h"
#include "sql/plan/evaluator.h"
#include "types/array.h"

namespace tessera {

Value search_sorted_values(const Value& operand, const Row& sorted_values) {
  if (sorted_values.empty()) return Value::from_bool(false);
  if (operand.is_null()) return {};
  const bool is_found =
      std::binary_search(sorted_values.begin(), sorted_values.end(), operand, is_value_less);
  return !is_found && sorted_values.back().is_null() ? Value() : Value::from_bool(is_found);
}

Value compare_with_elements(const Expression& node, const Value& operand, const Value& array,
                            FunctionContext& context) {
  if (array.is_null()) return {};
  const ScalarFunction& function = *node.function;
  const bool deciding_value = node.index == 0;
  bool has_null = false;
  Value arguments[] = {operand, {}};
  for (const Value& element : ArrayView(array)) {
    Value result;
    if (operand.is_null() || element.is_null()) {
      has_null = true;
      continue;
    }
    if (function.comparison) {
      result =
          Value::from_bool(test_comparison(*function.comparison, compare_values(operand, element)));
    } else {
      Computation::throw_if_interrupted();
      arguments[1] = element;
      result = function.implementation(arguments, context);
    }
    has_null |= result.is_null();
    if (!result.is_null() && result.get_bool() == deciding_value) return result;
  }
  return has_null ? Value() : Value::from_bool(!deciding_value);
}

bool can_sort_array(const Expression& node) {
  const Expression& array = *node.children[1];
  return node.function->comparison ==
             (node.index == 0 ? ComparisonKind::kEqual : ComparisonKind::kNotEqual) &&
         array.is_row_independent() && !array.can_suspend() &&
         !array.contains_kind(ExpressionKind::kInSubquery);
}

Row sort_array_elements(const Value& array) {
  Row elements = array.is_null() ? Row(1) : ArrayView(array).list_elements();
  std::ranges::sort(elements, is_value_less);
  return elements;
}

}  // namespace tessera
