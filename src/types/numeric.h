#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "types/int128.h"
#include "types/value.h"

// Exact decimal arithmetic on kNumeric values, with PostgreSQL's result scales, rounding and
// errors. Addition, multiplication, comparison and rounding of compact values do not allocate.
namespace tessera {

inline constexpr int kMaxNumericScale = 16383;
inline constexpr int kMaxNumericIntegerDigits = 131072;

inline bool is_finite_numeric(const Value& value) {
  return value.get_numeric_form() < NumericForm::kNan;
}
inline bool is_nan_numeric(const Value& value) {
  return value.get_numeric_form() == NumericForm::kNan;
}
inline Value make_nan_numeric() { return Value::from_numeric_form(NumericForm::kNan); }
inline Value make_infinite_numeric(int sign) {
  return Value::from_numeric_form(sign < 0 ? NumericForm::kNegativeInfinity
                                           : NumericForm::kPositiveInfinity);
}
// Returns `coefficient` / 10^`scale`.
Value make_numeric(Int128 coefficient, int scale);

// Returns -1, 0 or 1; 1 for NaN.
int get_numeric_sign(const Value& value);
// Returns the decimal digits of a finite value's coefficient, without sign or leading zeros.
std::string get_numeric_digits(const Value& value);
int compare_numerics(const Value& left, const Value& right);

Value negate_numeric(const Value& value);
Value add_numerics(const Value& left, const Value& right);
Value subtract_numerics(const Value& left, const Value& right);
Value multiply_numerics(const Value& left, const Value& right);
Value divide_numerics(const Value& left, const Value& right);
// The quotient truncated toward zero, and the remainder of that division.
Value compute_numeric_quotient(const Value& left, const Value& right);
Value compute_numeric_remainder(const Value& left, const Value& right);

enum class RoundingMode : uint8_t { kHalfAwayFromZero, kTowardZero, kFloor, kCeiling };

// Rounds to `scale` fractional digits. A negative `scale` rounds to a power of ten.
Value round_numeric(const Value& value, int scale,
                    RoundingMode mode = RoundingMode::kHalfAwayFromZero);
// Rounds to the scale of `typmod`, or throws 22003 if the result exceeds its precision.
Value apply_numeric_typmod(const Value& value, int32_t typmod);

// Returns nullopt unless `value` is an integer in the range of int64.
std::optional<int64_t> convert_numeric_to_exact_integer(const Value& value);

// Implemented in numeric_math.cpp.
Value compute_numeric_square_root(const Value& value);
// The square root of a finite, non-negative value, rounded to `scale`.
Value compute_numeric_square_root_at_scale(const Value& value, int scale);
Value compute_numeric_power(const Value& base, const Value& exponent);
Value compute_numeric_exponential(const Value& value);
Value compute_numeric_natural_logarithm(const Value& value);
Value compute_numeric_logarithm(const Value& base, const Value& value);

// Implemented in numeric_io.cpp.
Value parse_numeric_text(std::string_view text);
Value parse_numeric_binary(std::string_view bytes);
void append_numeric_text(const Value& value, std::string& output);
void append_numeric_binary(const Value& value, std::string& output);

[[noreturn]] void throw_division_by_zero();

}  // namespace tessera
