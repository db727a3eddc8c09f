#pragma once

#include "types/data_type.h"

// The pseudo-types that occur only in pg_proc's signatures of input and output functions.
namespace tessera {

inline constexpr TypeId kCstringType{2275};
inline constexpr TypeId kInternalType{2281};

}  // namespace tessera
