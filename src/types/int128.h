#pragma once

namespace tessera {

using Int128 = __int128;

// Division that rounds toward negative infinity. `divisor` is positive.
template <typename Integer>
constexpr Integer divide_floor(Integer dividend, Integer divisor) {
  return dividend / divisor - (dividend % divisor < 0);
}

// Division that rounds halves away from zero. `divisor` is positive.
constexpr Int128 divide_rounded(Int128 dividend, Int128 divisor) {
  return (dividend + (dividend < 0 ? -divisor : divisor) / 2) / divisor;
}

// `exponent` is 0 to 38.
constexpr Int128 get_power_of_ten(int exponent) {
  Int128 power = 1;
  while (exponent-- > 0) power *= 10;
  return power;
}

}  // namespace tessera
