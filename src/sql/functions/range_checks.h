#pragma once

#include <cmath>
#include <cstdint>

#include "common/sql_error.h"
#include "types/data_type.h"
#include "types/int128.h"

// The checks that results of operators, casts and aggregates fit their types.
namespace tessera {

[[noreturn]] inline void throw_integer_overflow(TypeId type) {
  throw SqlError(SqlState::kNumericValueOutOfRange, "{} out of range",
                 type == TypeId::kOid ? "OID" : get_type_info(type).display_name);
}

// `type` is an integer type or kOid.
constexpr bool is_in_integer_range(Int128 number, TypeId type) {
  switch (type) {
    case TypeId::kInt2:
      return number == static_cast<int16_t>(number);
    case TypeId::kInt4:
      return number == static_cast<int32_t>(number);
    case TypeId::kOid:
      return number == static_cast<uint32_t>(number);
    default:
      return number == static_cast<int64_t>(number);
  }
}

inline int64_t check_integer_range(Int128 number, TypeId type) {
  if (!is_in_integer_range(number, type)) throw_integer_overflow(type);
  return static_cast<int64_t>(number);
}

// Returns `result`, or throws 22003 if it is infinite or zero where the exact result is not.
inline double check_float_range(double result, bool can_be_infinite, bool can_be_zero) {
  if ((std::isinf(result) && !can_be_infinite) || (result == 0 && !can_be_zero)) {
    throw SqlError(SqlState::kNumericValueOutOfRange, "value out of range: {}",
                   result == 0 ? "underflow" : "overflow");
  }
  return result;
}

// `Float` is the precision of the result.
template <typename Float>
double add_floats(double left, double right) {
  return check_float_range(static_cast<Float>(left) + static_cast<Float>(right),
                           std::isinf(left) || std::isinf(right), true);
}

}  // namespace tessera
