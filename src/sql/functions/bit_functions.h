#pragma once

#include "types/bit_string.h"

namespace tessera {

// `Operation` is std::bit_and, std::bit_or or std::bit_xor.
template <typename Operation>
Value combine_bit_strings(const Value& left, const Value& right) {
  std::string bits(left.get_string());
  const std::string_view other = right.get_string();
  if (bits.size() != other.size())
    throw SqlError(kStringLengthMismatch, "cannot combine bit strings of different sizes");
  for (size_t index = 0; index < bits.size(); ++index)
    bits[index] = static_cast<char>('0' + Operation()(bits[index] - '0', other[index] - '0'));
  return Value::from_string(bits);
}

}  // namespace tessera
