#pragma once

#include <vector>

#include "sql/plan/expression.h"

namespace tessera {

// `operand` IN `sorted_values`, in which a NULL is last.
Value search_sorted_values(const Value& operand, const Row& sorted_values);

// Evaluates a kArrayComparison, given the values of its children.
Value compare_with_elements(const Expression& node, const Value& operand, const Value& array,
                            FunctionContext& context);

// The elements of the array of `= ANY` or `<> ALL`, which is evaluated and sorted once for all
// rows.
struct SortedArray {
  const Expression* node = nullptr;
  // The values of the parameters and variables in the array's expression.
  Row inputs;
  // In the order of compare_values. A NULL array has one NULL element.
  Row elements;
};

// Whether a SortedArray can evaluate the kArrayComparison `node`.
bool can_sort_array(const Expression& node);
Row sort_array_elements(const Value& array);

}  // namespace tessera
