#include "sql/plan/constant_operands.h"

#include <gtest/gtest.h>

#include "common/sql_error.h"

namespace tessera {
namespace {

int failed_call_count = 0;

ScalarFunction make_function(ScalarImplementation implementation, Volatility volatility) {
  ScalarFunction function;
  function.name = "test_function";
  function.result_type = TypeId::kInt4;
  function.implementation = implementation;
  function.volatility = volatility;
  return function;
}

TEST(ConstantOperands, FailingConstantIsNotEvaluatedAtEachLevel) {
  const ScalarFunction failing_function = make_function(
      [](std::span<const Value>, FunctionContext&) -> Value {
        ++failed_call_count;
        throw SqlError(SqlState::kDivisionByZero, "division by zero");
      },
      Volatility::kImmutable);
  const auto return_argument = [](std::span<const Value> arguments, FunctionContext&) {
    return arguments[0];
  };
  const ScalarFunction immutable_function = make_function(return_argument, Volatility::kImmutable);
  const ScalarFunction volatile_function = make_function(return_argument, Volatility::kVolatile);
  ExpressionPtr operand = make_call(failing_function, {});
  for (int depth = 0; depth < 50; ++depth) operand = make_call(immutable_function, {operand});
  const ExpressionPtr root = make_call(volatile_function, {operand});

  failed_call_count = 0;
  EXPECT_EQ(remove_decided_calls(root, /*is_condition=*/false), root);
  EXPECT_EQ(failed_call_count, 1);
}

}  // namespace
}  // namespace tessera
