#pragma once

#include "types/value.h"

// Exact arithmetic for intermediate results, which can have twice the digits and twice the scale
// of the type numeric.
namespace tessera {

Value add_unbounded_numerics(const Value& left, const Value& right);
Value multiply_unbounded_numerics(const Value& left, const Value& right);

}  // namespace tessera
