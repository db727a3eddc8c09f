#include "types/numeric.h"

#include <algorithm>

#include "common/sql_error.h"
#include "types/large_numeric.h"
#include "types/typmod.h"
#include "types/unbounded_numeric.h"

namespace tessera {
namespace {

// An int64 times 10^18 fits Int128, as does the sum of two such products.
constexpr int kMaxCompactShift = 18;

bool is_compact(const Value& value) { return value.get_numeric_form() == NumericForm::kCompact; }

int get_common_scale(const Value& left, const Value& right) {
  return std::max(left.get_numeric_scale(), right.get_numeric_scale());
}

bool can_align_compactly(const Value& left, const Value& right) {
  return is_compact(left) && is_compact(right) &&
         std::abs(left.get_numeric_scale() - right.get_numeric_scale()) <= kMaxCompactShift;
}

Int128 align_compact(const Value& value, int scale) {
  return value.get_integer() * get_power_of_ten(scale - value.get_numeric_scale());
}

// Orders the forms: -Infinity, finite values, Infinity, NaN.
int get_form_rank(const Value& value) {
  return is_finite_numeric(value) ? 0 : is_nan_numeric(value) ? 2 : get_numeric_sign(value);
}

// Returns what to add to a truncated quotient of the sign `sign` that has a nonzero remainder.
int get_rounding_increment(RoundingMode mode, int sign, bool is_half_or_more) {
  const bool is_away_from_zero = (mode == RoundingMode::kHalfAwayFromZero && is_half_or_more) ||
                                 mode == (sign < 0 ? RoundingMode::kFloor : RoundingMode::kCeiling);
  return is_away_from_zero ? sign : 0;
}

int select_division_scale(const Value& left, const Value& right) {
  const LeadingDigit dividend = get_leading_digit(left);
  const LeadingDigit divisor = get_leading_digit(right);
  const int weight = dividend.weight - divisor.weight - (dividend.digit <= divisor.digit);
  return std::min(std::max(kMinSignificantDigits - weight * 4, get_common_scale(left, right)),
                  kMaxInexactScale);
}

// Returns the quotient if an operand is not finite. Throws if a number is divided by zero.
std::optional<Value> divide_special_numerics(const Value& left, const Value& right) {
  if (is_nan_numeric(left) || is_nan_numeric(right)) return make_nan_numeric();
  if (get_numeric_sign(right) == 0) throw_division_by_zero();
  if (!is_finite_numeric(right)) {
    return is_finite_numeric(left) ? Value::from_numeric(0) : make_nan_numeric();
  }
  if (is_finite_numeric(left)) return std::nullopt;
  return make_infinite_numeric(get_numeric_sign(left) * get_numeric_sign(right));
}

Value divide_at_scale(const Value& left, const Value& right, int scale, RoundingMode mode) {
  const int common_scale = get_common_scale(left, right);
  return make_large_numeric(
      divide_large_integers(get_scaled_coefficient(left, common_scale + scale),
                            get_scaled_coefficient(right, common_scale), mode),
      scale);
}

// Whether the sum and the product are certainly within the limits of the type.
bool has_bounded_result(const Value& left, const Value& right) {
  return !is_finite_numeric(left) || !is_finite_numeric(right) ||
         (is_compact(left) && is_compact(right) &&
          left.get_numeric_scale() + right.get_numeric_scale() <= kMaxNumericScale);
}

Value make_unbounded_numeric(const mpz_class& coefficient, int scale) {
  if (coefficient.fits_slong_p()) return Value::from_numeric(coefficient.get_si(), scale);
  std::string magnitude(mpz_sizeinbase(coefficient.get_mpz_t(), 256), '\0');
  mpz_export(magnitude.data(), nullptr, 1, 1, 0, 0, coefficient.get_mpz_t());
  return Value::from_numeric_form(
      coefficient < 0 ? NumericForm::kLargeNegative : NumericForm::kLargePositive, scale,
      magnitude);
}

}  // namespace

void throw_division_by_zero() { throw SqlError(SqlState::kDivisionByZero, "division by zero"); }

void throw_numeric_overflow() {
  throw SqlError(SqlState::kNumericValueOutOfRange, "value overflows numeric format");
}

mpz_class get_large_power_of_ten(int exponent) {
  mpz_class power;
  mpz_ui_pow_ui(power.get_mpz_t(), 10, exponent);
  return power;
}

mpz_class get_large_coefficient(const Value& value) {
  if (is_compact(value)) return value.get_integer();
  mpz_class coefficient;
  const std::string_view magnitude = value.get_string();
  mpz_import(coefficient.get_mpz_t(), magnitude.size(), 1, 1, 0, 0, magnitude.data());
  if (value.get_numeric_form() == NumericForm::kLargeNegative) coefficient = -coefficient;
  return coefficient;
}

mpz_class get_scaled_coefficient(const Value& value, int scale) {
  return get_large_coefficient(value) * get_large_power_of_ten(scale - value.get_numeric_scale());
}

Value make_large_numeric(const mpz_class& coefficient, int scale) {
  if (scale < 0) return make_large_numeric(coefficient * get_large_power_of_ten(-scale), 0);
  if (scale > kMaxNumericScale) throw_numeric_overflow();
  // mpz_sizeinbase can overestimate by one digit.
  const int max_digit_count = kMaxNumericIntegerDigits + scale;
  if (mpz_sizeinbase(coefficient.get_mpz_t(), 10) > static_cast<size_t>(max_digit_count) &&
      abs(coefficient) >= get_large_power_of_ten(max_digit_count)) {
    throw_numeric_overflow();
  }
  return make_unbounded_numeric(coefficient, scale);
}

Value add_unbounded_numerics(const Value& left, const Value& right) {
  if (has_bounded_result(left, right)) return add_numerics(left, right);
  const int scale = get_common_scale(left, right);
  return make_unbounded_numeric(
      get_scaled_coefficient(left, scale) + get_scaled_coefficient(right, scale), scale);
}

Value multiply_unbounded_numerics(const Value& left, const Value& right) {
  if (has_bounded_result(left, right)) return multiply_numerics(left, right);
  return make_unbounded_numeric(get_large_coefficient(left) * get_large_coefficient(right),
                                left.get_numeric_scale() + right.get_numeric_scale());
}

mpz_class divide_large_integers(const mpz_class& dividend, const mpz_class& divisor,
                                RoundingMode mode) {
  mpz_class quotient;
  mpz_class remainder;
  mpz_tdiv_qr(quotient.get_mpz_t(), remainder.get_mpz_t(), dividend.get_mpz_t(),
              divisor.get_mpz_t());
  if (remainder == 0) return quotient;
  return quotient + get_rounding_increment(mode, sgn(dividend) * sgn(divisor),
                                           abs(remainder) * 2 >= abs(divisor));
}

LeadingDigit get_leading_digit(const Value& value) {
  if (get_numeric_sign(value) == 0) return {};
  std::string digits = get_numeric_digits(value);
  const int exponent = static_cast<int>(digits.size()) - 1 - value.get_numeric_scale();
  const int weight = divide_floor(exponent, 4);
  digits.resize(exponent - weight * 4 + 1, '0');
  return {weight, std::stoi(digits)};
}

Value make_numeric(Int128 coefficient, int scale) {
  if (const auto compact = static_cast<int64_t>(coefficient); compact == coefficient) {
    return Value::from_numeric(compact, scale);
  }
  char bytes[sizeof(Int128)];
  size_t start_index = sizeof(bytes);
  const auto bits = static_cast<unsigned __int128>(coefficient);
  for (auto magnitude = coefficient < 0 ? -bits : bits; magnitude != 0; magnitude >>= 8) {
    bytes[--start_index] = static_cast<char>(magnitude);
  }
  return Value::from_numeric_form(
      coefficient < 0 ? NumericForm::kLargeNegative : NumericForm::kLargePositive, scale,
      {bytes + start_index, sizeof(bytes) - start_index});
}

int get_numeric_sign(const Value& value) {
  if (is_compact(value)) return (value.get_integer() > 0) - (value.get_integer() < 0);
  const NumericForm form = value.get_numeric_form();
  return form == NumericForm::kLargeNegative || form == NumericForm::kNegativeInfinity ? -1 : 1;
}

std::string get_numeric_digits(const Value& value) {
  if (!is_compact(value)) return mpz_class(abs(get_large_coefficient(value))).get_str();
  const auto bits = static_cast<uint64_t>(value.get_integer());
  return std::to_string(value.get_integer() < 0 ? -bits : bits);
}

int compare_numerics(const Value& left, const Value& right) {
  if (!is_finite_numeric(left) || !is_finite_numeric(right)) {
    return get_form_rank(left) - get_form_rank(right);
  }
  const int scale = get_common_scale(left, right);
  if (can_align_compactly(left, right)) {
    const Int128 difference = align_compact(left, scale) - align_compact(right, scale);
    return (difference > 0) - (difference < 0);
  }
  return cmp(get_scaled_coefficient(left, scale), get_scaled_coefficient(right, scale));
}

Value negate_numeric(const Value& value) {
  const int scale = value.get_numeric_scale();
  if (is_compact(value)) return make_numeric(-Int128{value.get_integer()}, scale);
  if (is_finite_numeric(value)) return make_large_numeric(-get_large_coefficient(value), scale);
  return is_nan_numeric(value) ? value : make_infinite_numeric(-get_numeric_sign(value));
}

Value add_numerics(const Value& left, const Value& right) {
  const int scale = get_common_scale(left, right);
  if (can_align_compactly(left, right)) {
    return make_numeric(align_compact(left, scale) + align_compact(right, scale), scale);
  }
  if (is_finite_numeric(left) && is_finite_numeric(right)) {
    return make_large_numeric(
        get_scaled_coefficient(left, scale) + get_scaled_coefficient(right, scale), scale);
  }
  if (is_finite_numeric(left)) return right;
  return is_finite_numeric(right) || left == right ? left : make_nan_numeric();
}

Value subtract_numerics(const Value& left, const Value& right) {
  return add_numerics(left, negate_numeric(right));
}

Value multiply_numerics(const Value& left, const Value& right) {
  if (!is_finite_numeric(left) || !is_finite_numeric(right)) {
    const int sign = get_numeric_sign(left) * get_numeric_sign(right);
    if (is_nan_numeric(left) || is_nan_numeric(right) || sign == 0) return make_nan_numeric();
    return make_infinite_numeric(sign);
  }
  const int scale = left.get_numeric_scale() + right.get_numeric_scale();
  if (is_compact(left) && is_compact(right) && scale <= kMaxNumericScale) {
    return make_numeric(Int128{left.get_integer()} * right.get_integer(), scale);
  }
  const int result_scale = std::min(scale, kMaxNumericScale);
  return make_large_numeric(
      divide_large_integers(get_large_coefficient(left) * get_large_coefficient(right),
                            get_large_power_of_ten(scale - result_scale),
                            RoundingMode::kHalfAwayFromZero),
      result_scale);
}

Value divide_numerics(const Value& left, const Value& right) {
  if (auto special = divide_special_numerics(left, right)) return std::move(*special);
  return divide_at_scale(left, right, select_division_scale(left, right),
                         RoundingMode::kHalfAwayFromZero);
}

Value compute_numeric_quotient(const Value& left, const Value& right) {
  if (auto special = divide_special_numerics(left, right)) return std::move(*special);
  return divide_at_scale(left, right, 0, RoundingMode::kTowardZero);
}

Value compute_numeric_remainder(const Value& left, const Value& right) {
  if (is_nan_numeric(left) || is_nan_numeric(right)) return make_nan_numeric();
  if (get_numeric_sign(right) == 0) throw_division_by_zero();
  if (!is_finite_numeric(left)) return make_nan_numeric();
  if (!is_finite_numeric(right)) return left;
  const int scale = get_common_scale(left, right);
  return make_large_numeric(
      get_scaled_coefficient(left, scale) % get_scaled_coefficient(right, scale), scale);
}

Value round_numeric(const Value& value, int scale, RoundingMode mode) {
  if (!is_finite_numeric(value)) return value;
  scale = std::clamp(scale, -kMaxNumericIntegerDigits - 1, kMaxNumericScale);
  const int removed_digit_count = value.get_numeric_scale() - scale;
  if (is_compact(value) && scale >= 0 && std::abs(removed_digit_count) <= kMaxCompactShift) {
    if (removed_digit_count <= 0) return make_numeric(align_compact(value, scale), scale);
    const auto divisor = static_cast<int64_t>(get_power_of_ten(removed_digit_count));
    const int64_t remainder = std::abs(value.get_integer() % divisor);
    const int sign = remainder == 0 ? 0 : get_numeric_sign(value);
    return Value::from_numeric(value.get_integer() / divisor +
                                   get_rounding_increment(mode, sign, remainder * 2 >= divisor),
                               scale);
  }
  if (removed_digit_count <= 0) {
    return make_large_numeric(get_scaled_coefficient(value, scale), scale);
  }
  return make_large_numeric(
      divide_large_integers(get_large_coefficient(value),
                            get_large_power_of_ten(removed_digit_count), mode),
      scale);
}

Value apply_numeric_typmod(const Value& value, int32_t typmod) {
  if (is_nan_numeric(value)) return value;
  const int precision = get_typmod_precision(typmod);
  const int scale = get_typmod_scale(typmod);
  const int max_digit_count = precision - scale;
  Value rounded = round_numeric(value, scale);
  std::string requirement;
  if (is_finite_numeric(value)) {
    if (get_numeric_sign(rounded) == 0 ||
        std::ssize(get_numeric_digits(rounded)) - rounded.get_numeric_scale() <= max_digit_count) {
      return rounded;
    }
    requirement = "must round to an absolute value less than " +
                  (max_digit_count == 0 ? "1" : fmt::format("10^{}", max_digit_count));
  } else {
    requirement = "cannot hold an infinite value";
  }
  throw SqlError(SqlState::kNumericValueOutOfRange, "numeric field overflow")
      .with_detail(
          fmt::format("A field with precision {}, scale {} {}.", precision, scale, requirement));
}

std::optional<int64_t> convert_numeric_to_exact_integer(const Value& value) {
  const Value integer = round_numeric(value, 0, RoundingMode::kTowardZero);
  if (!is_compact(integer) || compare_numerics(integer, value) != 0) return std::nullopt;
  return integer.get_integer();
}

}  // namespace tessera
