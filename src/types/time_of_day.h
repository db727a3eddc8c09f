#pragma once

#include <cstdint>

#include "types/datetime.h"

// A time is the microseconds since midnight, from 0 to kMicrosecondsPerDay inclusive. A timetz is
// one integer that sorts as in PostgreSQL: by the time in UTC, then from east to west.
namespace tessera {

struct ZonedTime {
  int64_t local_time = 0;
  // Seconds east of UTC.
  int offset = 0;
};

inline constexpr int kTimetzOffsetBitCount = 18;
inline constexpr int kTimetzOffsetBias = 1 << (kTimetzOffsetBitCount - 1);

// The magnitude of the offset is less than kTimetzOffsetBias.
constexpr int64_t pack_timetz(ZonedTime time) {
  return (time.local_time - time.offset * kMicrosecondsPerSecond) << kTimetzOffsetBitCount |
         (kTimetzOffsetBias - time.offset);
}

constexpr ZonedTime unpack_timetz(int64_t timetz) {
  const int offset = kTimetzOffsetBias - static_cast<int>(timetz & (2 * kTimetzOffsetBias - 1));
  return {(timetz >> kTimetzOffsetBitCount) + offset * kMicrosecondsPerSecond, offset};
}

}  // namespace tessera
