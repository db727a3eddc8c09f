#include <absl/algorithm/container.h>

#include "sql/binder/collation.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/select_list.h"

// Calls of set-returning functions.
namespace tessera {

ExpressionPtr ExpressionBinder::bind_series(const ast::Expression& call) {
  using enum TypeId;
  static const std::vector<std::vector<TypeId>> kOverloads = {
      {kInt4, kInt4},
      {kInt8, kInt8},
      {kNumeric, kNumeric},
      {kInt4, kInt4, kInt4},
      {kInt8, kInt8, kInt8},
      {kNumeric, kNumeric, kNumeric},
      {kTimestamp, kTimestamp, kInterval},
      {kTimestamptz, kTimestamptz, kInterval},
  };
  ExpressionList arguments = bind_expressions(call.arguments);
  const auto& types = kOverloads[select_overload(call.text, kOverloads, list_types(arguments))];
  builder_.coerce_arguments(arguments, types);
  if (arguments.size() == 2) {
    arguments.push_back(builder_.coerce(make_constant(Value::from_integer(1), kInt4), types[0]));
  }
  FunctionScanNode series{call.text, std::move(arguments)};
  if (!is_integer_type(types[0])) {
    series.add_function = resolve_operator("+", types[0], series.arguments[2]->type.id).scalar;
  }
  return add_set_returning_call(std::move(series), types[0]);
}

ExpressionPtr ExpressionBinder::add_set_returning_call(FunctionScanNode call, TypeId result_type) {
  if (rules_.set_returning_calls == nullptr ||
      builder_.get_conditional_depth() != clause_conditional_depth_) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "set-returning functions are not supported in this context")
        .with_hint(fmt::format("Call {} in FROM or in the select list.", call.name));
  }
  const DataType type = derive_collation(result_type, call.arguments);
  std::vector<FunctionScanNode>& calls = *rules_.set_returning_calls;
  const auto match = absl::c_find_if(calls, [&](const FunctionScanNode& other) {
    return std::ranges::equal(other.arguments, call.arguments, are_operands_equal);
  });
  const size_t index = match - calls.begin();
  if (match == calls.end()) calls.push_back(std::move(call));
  validate_output_count(calls.size());
  return make_expression(ExpressionKind::kSetReturningCall, type, {}, index);
}

}  // namespace tessera
