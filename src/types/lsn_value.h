#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "types/value.h"

// A pg_lsn value is its eight bytes, most significant first.
namespace tessera {

// 0 means none.
using Lsn = uint64_t;

Value make_lsn_value(Lsn lsn);
Lsn get_lsn(const Value& value);
std::string format_lsn(Lsn lsn);
// Throws 22P02.
Lsn parse_lsn(std::string_view text);

}  // namespace tessera
