#pragma once

#include <gmpxx.h>

#include "types/numeric.h"

// The conversions between finite numerics and GMP integers. Private to the numeric_*.cpp files.
namespace tessera {

// Inexact results have at least this many significant digits, and at most this scale.
inline constexpr int kMinSignificantDigits = 16;
inline constexpr int kMaxInexactScale = 1000;

mpz_class get_large_power_of_ten(int exponent);
mpz_class get_large_coefficient(const Value& value);
// Returns `value` * 10^`scale`, where `scale` is at least the scale of `value`.
mpz_class get_scaled_coefficient(const Value& value, int scale);
// Returns `coefficient` / 10^`scale`, where `scale` can be negative. Throws 22003 on overflow.
Value make_large_numeric(const mpz_class& coefficient, int scale);
mpz_class divide_large_integers(const mpz_class& dividend, const mpz_class& divisor,
                                RoundingMode mode);

// The first nonzero base-10000 digit of a value and its exponent; both 0 for zero. PostgreSQL
// derives the scale of inexact results from them.
struct LeadingDigit {
  int weight = 0;
  int digit = 0;
};
LeadingDigit get_leading_digit(const Value& value);

[[noreturn]] void throw_numeric_overflow();

}  // namespace tessera
