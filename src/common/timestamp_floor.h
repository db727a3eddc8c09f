#pragma once

#include <atomic>

#include "common/ids.h"

namespace tessera {

// The highest commit timestamp that has been announced to a process. The transactions that start
// there afterwards commit above it. Thread-safe.
class TimestampFloor {
 public:
  [[nodiscard]] Timestamp get_timestamp() const { return timestamp_.load(); }
  void raise_timestamp(Timestamp timestamp) {
    Timestamp current = timestamp_.load();
    while (current < timestamp && !timestamp_.compare_exchange_weak(current, timestamp)) {
    }
  }

 private:
  std::atomic<Timestamp> timestamp_ = 0;
};

}  // namespace tessera
