#pragma once

#include <atomic>
#include <chrono>

#include "common/ids.h"

namespace tessera {

// The highest commit timestamp that has been announced to a process. The transactions that start
// there afterwards commit above it. Thread-safe.
class TimestampFloor {
 public:
  [[nodiscard]] Timestamp get_timestamp() const { return timestamp_.load(); }
  void raise_timestamp(Timestamp timestamp) { raise_value(timestamp_, timestamp); }
  // The highest result of compute_slewed_offset for an announcement at the time of its arrival.
  [[nodiscard]] std::chrono::nanoseconds get_slewed_offset() const { return slewed_offset_.load(); }
  void raise_slewed_offset(std::chrono::nanoseconds offset) { raise_value(slewed_offset_, offset); }

 private:
  template <typename Value>
  static void raise_value(std::atomic<Value>& maximum, Value value) {
    Value current = maximum.load();
    while (current < value && !maximum.compare_exchange_weak(current, value)) {
    }
  }

  std::atomic<Timestamp> timestamp_ = 0;
  std::atomic<std::chrono::nanoseconds> slewed_offset_ = std::chrono::nanoseconds::min();
};

}  // namespace tessera
