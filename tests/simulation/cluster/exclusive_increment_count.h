#pragma once

#include "common/exclusive_increments.h"

namespace tessera {

// Counts the increments that any simulated node has locked exclusively since the construction.
class ExclusiveIncrementCount {
 public:
  [[nodiscard]] int get_count() const { return sum_counters() - initial_count_; }

 private:
  static int sum_counters() {
    double sum = 0;
    for (int reason = 0; reason <= static_cast<int>(ExclusiveReason::kChangedRow); ++reason)
      sum += get_exclusive_increment_counter(static_cast<ExclusiveReason>(reason)).Value();
    return static_cast<int>(sum);
  }

  int initial_count_ = sum_counters();
};

}  // namespace tessera
