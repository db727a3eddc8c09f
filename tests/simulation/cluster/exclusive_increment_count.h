#pragma once

#include "common/exclusive_increments.h"

namespace tessera {

// Counts the increments that any simulated node has locked exclusively since the construction.
class ExclusiveIncrementCount {
 public:
  [[nodiscard]] int get_count() const { return sum_counters() - initial_count_; }
  // Those of them whose transactions had to spill.
  [[nodiscard]] int get_memory_count() const {
    return read_memory_counter() - initial_memory_count_;
  }

 private:
  static int read_memory_counter() {
    return static_cast<int>(get_exclusive_increment_counter(ExclusiveReason::kMemory).Value());
  }
  static int sum_counters() {
    double sum = 0;
    for (int reason = 0; reason <= static_cast<int>(ExclusiveReason::kChangedRow); ++reason)
      sum += get_exclusive_increment_counter(static_cast<ExclusiveReason>(reason)).Value();
    return static_cast<int>(sum);
  }

  int initial_count_ = sum_counters();
  int initial_memory_count_ = read_memory_counter();
};

}  // namespace tessera
