#include "common/sql_error.h"
#include "sql/functions/registry_builder.h"
#include "types/numeric.h"

namespace tessera {
namespace {

using enum TypeId;

template <RoundingMode kMode>
Value round_to_integer(const Value& value) {
  return round_numeric(value, 0, kMode);
}

template <RoundingMode kMode>
Value round_to_scale(const Value& value, int64_t scale) {
  return round_numeric(value, static_cast<int>(scale), kMode);
}

Value compute_decimal_logarithm(const Value& value) {
  return compute_numeric_logarithm(Value::from_numeric(10), value);
}

int get_minimum_scale(const Value& value) {
  if (get_numeric_sign(value) == 0) return 0;
  const std::string digits = get_numeric_digits(value);
  const auto zero_count = static_cast<int>(digits.size() - 1 - digits.find_last_not_of('0'));
  return std::max(value.get_numeric_scale() - zero_count, 0);
}

Value compute_factorial(int64_t number) {
  // The next factorial has more than kMaxNumericIntegerDigits digits.
  constexpr int64_t kMaxNumber = 32177;
  if (number < 0 || number > kMaxNumber) {
    throw SqlError(SqlState::kNumericValueOutOfRange, "factorial of {} is out of range", number);
  }
  Value product = Value::from_numeric(1);
  for (; number > 1; --number) product = multiply_numerics(product, Value::from_numeric(number));
  return product;
}

}  // namespace

void register_numeric_functions(RegistryBuilder& builder) {
  const auto add_binary = [&](std::string_view name, auto callable) {
    builder.add_function(name, {kNumeric, kNumeric}, kNumeric, callable);
  };
  add_binary("+", kFunction<add_numerics>);
  add_binary("-", kFunction<subtract_numerics>);
  add_binary("*", kFunction<multiply_numerics>);
  add_binary("/", kFunction<divide_numerics>);
  add_binary("%", kFunction<compute_numeric_remainder>);
  add_binary("mod", kFunction<compute_numeric_remainder>);
  add_binary("div", kFunction<compute_numeric_quotient>);
  add_binary("power", kFunction<compute_numeric_power>);
  add_binary("log", kFunction<compute_numeric_logarithm>);

  const auto add_unary = [&](std::string_view name, auto callable) {
    builder.add_function(name, {kNumeric}, kNumeric, callable);
  };
  add_unary("+", [](const Value& value) { return value; });
  add_unary("-", kFunction<negate_numeric>);
  add_unary("abs", [](const Value& value) {
    return get_numeric_sign(value) < 0 ? negate_numeric(value) : value;
  });
  add_unary("sign", [](const Value& value) {
    return is_nan_numeric(value) ? value : Value::from_numeric(get_numeric_sign(value));
  });
  add_unary("round", kFunction<round_to_integer<RoundingMode::kHalfAwayFromZero>>);
  add_unary("trunc", kFunction<round_to_integer<RoundingMode::kTowardZero>>);
  add_unary("ceil", kFunction<round_to_integer<RoundingMode::kCeiling>>);
  add_unary("floor", kFunction<round_to_integer<RoundingMode::kFloor>>);
  add_unary("sqrt", kFunction<compute_numeric_square_root>);
  add_unary("exp", kFunction<compute_numeric_exponential>);
  add_unary("ln", kFunction<compute_numeric_natural_logarithm>);
  add_unary("log", kFunction<compute_decimal_logarithm>);
  add_unary("log10", kFunction<compute_decimal_logarithm>);

  builder.add_function("round", {kNumeric, kInt4}, kNumeric,
                       kFunction<round_to_scale<RoundingMode::kHalfAwayFromZero>>);
  builder.add_function("trunc", {kNumeric, kInt4}, kNumeric,
                       kFunction<round_to_scale<RoundingMode::kTowardZero>>);
  builder.add_function("factorial", {kInt8}, kNumeric, kFunction<compute_factorial>);
  builder.add_function("min_scale", {kNumeric}, kInt4, [](const Value& value) {
    return is_finite_numeric(value) ? Value::from_integer(get_minimum_scale(value)) : Value();
  });
  add_unary("trim_scale", [](const Value& value) {
    return is_finite_numeric(value) ? round_numeric(value, get_minimum_scale(value)) : value;
  });
  builder.add_function("scale", {kNumeric}, kInt4, [](const Value& value) {
    return is_finite_numeric(value) ? Value::from_integer(value.get_numeric_scale()) : Value();
  });
}

}  // namespace tessera
