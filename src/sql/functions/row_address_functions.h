#pragma once

#include <string_view>

namespace tessera {

// (the columns of a row...): a hash of their values. It is the additional last argument of
// kMakeRowAddress and kLocateRow, so that an update changes the ctid.
inline constexpr std::string_view kHashRow = "hash row";

}  // namespace tessera
