#include <mpfr.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/sql_error.h"
#include "types/large_numeric.h"

namespace tessera {
namespace {

// exp() and power() overflow, or round to zero, beyond this natural logarithm of the result.
constexpr double kMaxResultLogarithm = 6000;
// An integer power is computed exactly if the exact result has at most this many digits.
constexpr double kMaxExactPowerDigits = 150'000;
constexpr int kGuardDigitCount = 40;

// A binary floating-point number with at least `digit_count` decimal digits of precision.
class LargeFloat {
 public:
  LargeFloat(const Value& value, int digit_count) {
    mpfr_init2(number_, (digit_count + kGuardDigitCount) * 10 / 3);
    mpfr_set_z(number_, get_large_coefficient(value).get_mpz_t(), MPFR_RNDN);
    mpfr_div_z(number_, number_, get_large_power_of_ten(value.get_numeric_scale()).get_mpz_t(),
               MPFR_RNDN);
  }
  LargeFloat(const LargeFloat&) = delete;
  LargeFloat& operator=(const LargeFloat&) = delete;
  ~LargeFloat() {
    mpfr_clear(number_);
    mpfr_free_cache2(MPFR_FREE_LOCAL_CACHE);
  }

  mpfr_ptr get_pointer() { return number_; }
  double convert_to_double() const { return mpfr_get_d(number_, MPFR_RNDN); }
  void apply_logarithm() { mpfr_log(number_, number_, MPFR_RNDN); }
  void apply_exponential() { mpfr_exp(number_, number_, MPFR_RNDN); }

  // Destroys the number.
  Value round_to_numeric(int scale) {
    mpfr_mul_z(number_, number_, get_large_power_of_ten(scale).get_mpz_t(), MPFR_RNDN);
    mpfr_round(number_, number_);
    mpz_class coefficient;
    mpfr_get_z(coefficient.get_mpz_t(), number_, MPFR_RNDN);
    return make_large_numeric(coefficient, scale);
  }

 private:
  mpfr_t number_;
};

int select_scale(int result_exponent, int argument_scale) {
  return std::min(std::max(kMinSignificantDigits - result_exponent, argument_scale),
                  kMaxInexactScale);
}

Value get_absolute_value(const Value& value) {
  return get_numeric_sign(value) < 0 ? negate_numeric(value) : value;
}

// Estimates the decimal exponent of ln(`value`).
int estimate_logarithm_exponent(const Value& value) {
  const Value distance = get_absolute_value(subtract_numerics(value, Value::from_numeric(1)));
  if (get_numeric_sign(distance) == 0) return 0;
  if (compare_numerics(distance, Value::from_numeric(1, 1)) <= 0) {
    return static_cast<int>(get_numeric_digits(distance).size()) - 1 - distance.get_numeric_scale();
  }
  LargeFloat logarithm(value, 0);
  logarithm.apply_logarithm();
  return static_cast<int>(std::log10(std::abs(logarithm.convert_to_double())));
}

void validate_logarithm_argument(const Value& value) {
  if (const int sign = get_numeric_sign(value); sign <= 0) {
    throw SqlError(SqlState::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
                   sign == 0 ? "zero" : "a negative number");
  }
}

bool is_integral(const Value& value) {
  return compare_numerics(round_numeric(value, 0), value) == 0;
}

bool is_odd(const Value& value) {
  return is_finite_numeric(value) &&
         get_numeric_sign(compute_numeric_remainder(value, Value::from_numeric(2))) != 0;
}

// `magnitude` is not negative, and it or `exponent` is infinite.
Value compute_infinite_power(const Value& magnitude, const Value& exponent) {
  const int order = compare_numerics(magnitude, Value::from_numeric(1));
  if (order == 0 || get_numeric_sign(exponent) == 0) return Value::from_numeric(1);
  return (order > 0) == (get_numeric_sign(exponent) > 0) ? make_infinite_numeric(1)
                                                         : Value::from_numeric(0);
}

Value compute_exact_power(const Value& base, int exponent, int scale) {
  mpz_class numerator;
  mpz_pow_ui(numerator.get_mpz_t(), get_large_coefficient(base).get_mpz_t(), std::abs(exponent));
  mpz_class denominator = get_large_power_of_ten(base.get_numeric_scale() * std::abs(exponent));
  if (exponent < 0) std::swap(numerator, denominator);
  return make_large_numeric(divide_large_integers(numerator * get_large_power_of_ten(scale),
                                                  denominator, RoundingMode::kHalfAwayFromZero),
                            scale);
}

// `base` is not negative, and both arguments are finite.
Value compute_finite_power(const Value& base, const Value& exponent) {
  const std::optional<int64_t> integer = convert_numeric_to_exact_integer(exponent);
  const bool is_int32 = integer && std::in_range<int32_t>(*integer);
  const int base_scale = base.get_numeric_scale();
  if (is_int32 && std::abs(static_cast<double>(*integer)) *
                          static_cast<double>(get_numeric_digits(base).size() + base_scale) <=
                      kMaxExactPowerDigits) {
    return compute_exact_power(base, static_cast<int>(*integer), select_scale(0, base_scale));
  }
  if (get_numeric_sign(base) == 0) {
    return Value::from_numeric(0, select_scale(0, is_int32 ? base_scale : 0));
  }
  LargeFloat estimate(base, base_scale);
  estimate.apply_logarithm();
  mpfr_mul(estimate.get_pointer(), estimate.get_pointer(), LargeFloat(exponent, 0).get_pointer(),
           MPFR_RNDN);
  const double logarithm = estimate.convert_to_double();
  if (logarithm < -kMaxResultLogarithm) {
    return Value::from_numeric(0, is_int32 ? select_scale(0, base_scale) : kMaxInexactScale);
  }
  if (logarithm > (is_int32 ? kMaxNumericIntegerDigits * M_LN10 : kMaxResultLogarithm)) {
    throw_numeric_overflow();
  }
  const int result_exponent = static_cast<int>(logarithm * M_LOG10E);
  const int scale =
      is_int32 ? select_scale(0, base_scale)
               : select_scale(result_exponent, std::max(base_scale, exponent.get_numeric_scale()));
  const int digit_count = std::max(result_exponent, 0) + scale + base_scale;
  LargeFloat result(base, digit_count);
  mpfr_pow(result.get_pointer(), result.get_pointer(),
           LargeFloat(exponent, digit_count).get_pointer(), MPFR_RNDN);
  return result.round_to_numeric(scale);
}

}  // namespace

Value compute_numeric_square_root_at_scale(const Value& value, int scale) {
  // The truncated root with one extra digit determines the rounding.
  const int extended_scale = std::max(scale + 1, value.get_numeric_scale());
  return make_large_numeric(
      divide_large_integers(sqrt(get_scaled_coefficient(value, 2 * extended_scale)),
                            get_large_power_of_ten(extended_scale - scale),
                            RoundingMode::kHalfAwayFromZero),
      scale);
}

Value compute_numeric_square_root(const Value& value) {
  if (get_numeric_sign(value) < 0) {
    throw SqlError(SqlState::kInvalidArgumentForPowerFunction,
                   "cannot take square root of a negative number");
  }
  if (!is_finite_numeric(value)) return value;
  return compute_numeric_square_root_at_scale(
      value, select_scale(get_leading_digit(value).weight * 2 + 1, value.get_numeric_scale()));
}

Value compute_numeric_power(const Value& base, const Value& exponent) {
  if (is_nan_numeric(base) || is_nan_numeric(exponent)) {
    const bool is_one =
        get_numeric_sign(exponent) == 0 || compare_numerics(base, Value::from_numeric(1)) == 0;
    return is_one ? Value::from_numeric(1) : make_nan_numeric();
  }
  const int base_sign = get_numeric_sign(base);
  if (base_sign == 0 && get_numeric_sign(exponent) < 0) {
    throw SqlError(SqlState::kInvalidArgumentForPowerFunction,
                   "zero raised to a negative power is undefined");
  }
  if (base_sign < 0 && !is_integral(exponent)) {
    throw SqlError(SqlState::kInvalidArgumentForPowerFunction,
                   "a negative number raised to a non-integer power yields a complex result");
  }
  const Value magnitude = get_absolute_value(base);
  const Value power = is_finite_numeric(base) && is_finite_numeric(exponent)
                          ? compute_finite_power(magnitude, exponent)
                          : compute_infinite_power(magnitude, exponent);
  return base_sign < 0 && is_odd(exponent) ? negate_numeric(power) : power;
}

Value compute_numeric_exponential(const Value& value) {
  if (!is_finite_numeric(value)) {
    return get_numeric_sign(value) < 0 ? Value::from_numeric(0) : value;
  }
  const double argument = LargeFloat(value, 0).convert_to_double();
  if (argument >= kMaxResultLogarithm) throw_numeric_overflow();
  if (argument <= -kMaxResultLogarithm) return Value::from_numeric(0, kMaxInexactScale);
  const int result_exponent = static_cast<int>(argument * M_LOG10E);
  const int scale = select_scale(result_exponent, value.get_numeric_scale());
  LargeFloat result(value, std::max(result_exponent, 0) + scale);
  result.apply_exponential();
  return result.round_to_numeric(scale);
}

Value compute_numeric_natural_logarithm(const Value& value) {
  validate_logarithm_argument(value);
  if (!is_finite_numeric(value)) return value;
  const int scale = select_scale(estimate_logarithm_exponent(value), value.get_numeric_scale());
  LargeFloat result(value, scale);
  result.apply_logarithm();
  return result.round_to_numeric(scale);
}

Value compute_numeric_logarithm(const Value& base, const Value& value) {
  if (is_nan_numeric(base) || is_nan_numeric(value)) return make_nan_numeric();
  validate_logarithm_argument(base);
  validate_logarithm_argument(value);
  if (!is_finite_numeric(base)) {
    return is_finite_numeric(value) ? Value::from_numeric(0) : make_nan_numeric();
  }
  if (!is_finite_numeric(value)) return value;
  if (compare_numerics(base, Value::from_numeric(1)) == 0) throw_division_by_zero();
  const int argument_scale = std::max(base.get_numeric_scale(), value.get_numeric_scale());
  const int scale = select_scale(
      estimate_logarithm_exponent(value) - estimate_logarithm_exponent(base), argument_scale);
  // A base near 1 loses `argument_scale` digits, and gives as many integer digits.
  LargeFloat result(value, scale + 2 * argument_scale);
  LargeFloat divisor(base, scale + 2 * argument_scale);
  result.apply_logarithm();
  divisor.apply_logarithm();
  mpfr_div(result.get_pointer(), result.get_pointer(), divisor.get_pointer(), MPFR_RNDN);
  return result.round_to_numeric(scale);
}

}  // namespace tessera
