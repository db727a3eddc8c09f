#include <numbers>

#include "sql/functions/range_checks.h"
#include "sql/functions/registry_builder.h"
#include "types/numeric.h"

namespace tessera {
namespace {

using enum TypeId;

constexpr double kRadiansPerDegree = std::numbers::pi / 180;

template <typename Float>
double multiply_floats(double left, double right) {
  return check_float_range(static_cast<Float>(left) * static_cast<Float>(right),
                           std::isinf(left) || std::isinf(right), left == 0 || right == 0);
}

template <typename Float>
double divide_floats(double left, double right) {
  if (right == 0 && !std::isnan(left)) throw_division_by_zero();
  return check_float_range(static_cast<Float>(left) / static_cast<Float>(right), std::isinf(left),
                           left == 0 || std::isinf(right));
}

double compute_power(double base, double exponent) {
  if (base == 0 && exponent < 0) {
    throw SqlError(SqlState::kInvalidArgumentForPowerFunction,
                   "zero raised to a negative power is undefined");
  }
  if (base < 0 && std::floor(exponent) < exponent) {
    throw SqlError(SqlState::kInvalidArgumentForPowerFunction,
                   "a negative number raised to a non-integer power yields a complex result");
  }
  const bool has_infinity = std::isinf(base) || std::isinf(exponent);
  return check_float_range(std::pow(base, exponent), has_infinity, has_infinity || base == 0);
}

double compute_square_root(double number) {
  if (number < 0) {
    throw SqlError(SqlState::kInvalidArgumentForPowerFunction,
                   "cannot take square root of a negative number");
  }
  return std::sqrt(number);
}

double check_logarithm_argument(double number) {
  if (number <= 0) {
    throw SqlError(SqlState::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
                   number == 0 ? "zero" : "a negative number");
  }
  return number;
}

// Applies a function of the C library, which returns NaN outside its domain.
template <double (*kApply)(double)>
double apply_in_domain(double number) {
  const double result = kApply(number);
  if (std::isnan(result) && !std::isnan(number)) {
    throw SqlError(SqlState::kNumericValueOutOfRange, "input is out of range");
  }
  return result;
}

template <double (*kApply)(double)>
void add_library_function(RegistryBuilder& builder, std::string_view name) {
  builder.add_function(name, {kFloat8}, kFloat8, kFunction<apply_in_domain<kApply>>);
}

template <typename Float>
void add_operators(RegistryBuilder& builder, const std::vector<TypeId>& operands, TypeId type) {
  builder.add_function("+", operands, type, kFunction<add_floats<Float>>);
  builder.add_function("-", operands, type,
                       [](double left, double right) { return add_floats<Float>(left, -right); });
  builder.add_function("*", operands, type, kFunction<multiply_floats<Float>>);
  builder.add_function("/", operands, type, kFunction<divide_floats<Float>>);
}

}  // namespace

void register_float_functions(RegistryBuilder& builder) {
  add_operators<float>(builder, {kFloat4, kFloat4}, kFloat4);
  add_operators<double>(builder, {kFloat4, kFloat8}, kFloat8);
  add_operators<double>(builder, {kFloat8, kFloat4}, kFloat8);
  add_operators<double>(builder, {kFloat8, kFloat8}, kFloat8);
  for (const TypeId type : {kFloat4, kFloat8}) {
    builder.add_function("+", {type}, type, [](double number) { return number; });
    builder.add_function("-", {type}, type, [](double number) { return -number; });
    builder.add_function("abs", {type}, type, [](double number) { return std::abs(number); });
  }
  add_library_function<::rint>(builder, "round");
  add_library_function<::trunc>(builder, "trunc");
  add_library_function<::ceil>(builder, "ceil");
  add_library_function<::floor>(builder, "floor");
  add_library_function<::cbrt>(builder, "cbrt");
  add_library_function<::cbrt>(builder, "||/");
  add_library_function<::sin>(builder, "sin");
  add_library_function<::cos>(builder, "cos");
  add_library_function<::tan>(builder, "tan");
  add_library_function<::asin>(builder, "asin");
  add_library_function<::acos>(builder, "acos");
  add_library_function<::atan>(builder, "atan");
  add_library_function<::sinh>(builder, "sinh");
  add_library_function<::cosh>(builder, "cosh");
  add_library_function<::tanh>(builder, "tanh");
  add_library_function<::asinh>(builder, "asinh");
  add_library_function<::acosh>(builder, "acosh");
  add_library_function<::atanh>(builder, "atanh");

  const auto add_unary = [&](std::string_view name, auto callable) {
    builder.add_function(name, {kFloat8}, kFloat8, callable);
  };
  add_unary("sign", [](double number) -> double { return (number > 0) - (number < 0); });
  add_unary("sqrt", kFunction<compute_square_root>);
  add_unary("|/", kFunction<compute_square_root>);
  add_unary("exp", [](double number) {
    return check_float_range(std::exp(number), std::isinf(number), std::isinf(number));
  });
  add_unary("ln", [](double number) { return std::log(check_logarithm_argument(number)); });
  for (const std::string_view name : {"log", "log10"}) {
    add_unary(name, [](double number) { return std::log10(check_logarithm_argument(number)); });
  }
  add_unary("cot", [](double angle) { return 1 / apply_in_domain<::tan>(angle); });
  add_unary("degrees",
            [](double angle) { return divide_floats<double>(angle, kRadiansPerDegree); });
  add_unary("radians",
            [](double angle) { return multiply_floats<double>(angle, kRadiansPerDegree); });
  builder.add_function("power", {kFloat8, kFloat8}, kFloat8, kFunction<compute_power>);
  builder.add_function("atan2", {kFloat8, kFloat8}, kFloat8,
                       [](double y, double x) { return std::atan2(y, x); });
  builder.add_function("pi", {}, kFloat8, [] { return std::numbers::pi; });
}

}  // namespace tessera
