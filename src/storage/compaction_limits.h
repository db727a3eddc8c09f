#pragma once

#include <cstdint>

namespace tessera {

// The upper bound, for any memory budget, of the input of a compaction above level 0.
inline constexpr uint64_t kMaxCompactionBytes = uint64_t{4} << 30;

}  // namespace tessera
