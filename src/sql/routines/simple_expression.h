#pragma once

#include "sql/plan/plan.h"

namespace tessera::procedural {

// An expression of a routine that needs no plan, and its faster forms.
struct SimpleExpression {
  // An element of the array in a parameter.
  struct ElementRead {
    uint32_t parameter_index = 0;
    // It is arithmetic, and can use the earlier reads.
    ExpressionPtr subscript{};
  };

  ExpressionPtr root;
  bool is_arithmetic = false;
  // Set if `root` appends one element to the array in this parameter.
  std::optional<uint32_t> appended_array_index{};
  // `root` with one more parameter for each of `element_reads`, and without their arrays.
  ExpressionPtr element_root{};
  std::vector<ElementRead> element_reads{};
};

// Returns null unless `plan` has one row and one column, and makes no session call.
std::shared_ptr<const SimpleExpression> analyze_simple_expression(
    const StatementPlan& plan, std::span<const DataType> parameter_types);

// Whether `root` is small and has only values of a fixed size, so that it cannot stall the loop.
// It must not be volatile either, because a clock reading needs the locks of earlier increments.
bool is_arithmetic_expression(const Expression& root);

}  // namespace tessera::procedural
