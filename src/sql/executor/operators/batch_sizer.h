#pragma once

#include <algorithm>
#include <cstddef>

#include "runtime/event_loop.h"
#include "sql/plan/row_batch.h"

namespace tessera {

// Chooses the row count of a source's batches. Operators cannot yield within a batch, so with
// expensive expressions a full one would stall the event loop, and its heartbeats, for seconds.
// The measured time includes the source's parents.
class BatchSizer {
 public:
  explicit BatchSizer(size_t min_row_limit = 1)
      : min_row_limit_(min_row_limit), row_limit_(std::max<size_t>(min_row_limit, 8)) {}

  [[nodiscard]] size_t get_row_limit() const { return row_limit_; }

  void start_batch(TimePoint now) { start_time_ = now; }
  // Call it when the parent requests the next batch, before yielding.
  void finish_batch(TimePoint now, size_t row_count) {
    const Duration elapsed = now - start_time_;
    if (elapsed > kMaxBatchDuration) {
      row_limit_ = std::max<size_t>(min_row_limit_, kMaxBatchDuration * row_count / elapsed);
    } else if (elapsed * kGrowthFactor < kMaxBatchDuration) {
      row_limit_ = std::clamp(row_count * kGrowthFactor, row_limit_, kBatchRowCount);
    }
  }

 private:
  static constexpr Duration kMaxBatchDuration = 200us;
  static constexpr int kGrowthFactor = 4;

  size_t min_row_limit_;
  size_t row_limit_;
  TimePoint start_time_;
};

}  // namespace tessera
