#pragma once

#include <string>
#include <string_view>

#include "types/data_type.h"
#include "types/value.h"

// A pg_lsn is a string of 8 big-endian bytes, which is also its binary format.
namespace tessera {

inline constexpr TypeId kLsnType{3220};

std::string format_lsn(uint64_t lsn);
Value make_lsn_value(uint64_t lsn);
// Throws 22P02.
Value parse_lsn_text(std::string_view text);

}  // namespace tessera
