#include "controller/move_pacer.h"

#include <algorithm>
#include <utility>

namespace tessera {
namespace {

// The first moves start before any delay can show their cost.
constexpr int kMaxCapacityUnderLoad = 8;
constexpr Duration kWindowDuration = 200ms;
// A window's mean delay is too long above twice the usual one plus this.
constexpr Duration kDelayTolerance = 2ms;
// The usual delay follows a decrease within seconds, and an increase within half a minute.
constexpr int kDecreaseDivisor = 8;
constexpr int kIncreaseDivisor = 128;

}  // namespace

void MovePacer::record_delay(Duration delay, Duration now) {
  if (delay == Duration::zero()) {
    *this = {};
    return;
  }
  capacity_ = std::min(capacity_, kMaxCapacityUnderLoad);
  delay_sum_ += delay;
  ++sample_count_;
  if (now - window_start_time_ < kWindowDuration) return;
  window_start_time_ = now;
  const Duration mean = std::exchange(delay_sum_, {}) / std::exchange(sample_count_, 0);
  const Duration usual = usual_delay_.value_or(mean);
  capacity_ = mean > 2 * usual + kDelayTolerance ? std::max(capacity_ / 2, 1)
                                                 : std::min(capacity_ + 1, kMaxCapacityUnderLoad);
  usual_delay_ = usual + (mean - usual) / (mean < usual ? kDecreaseDivisor : kIncreaseDivisor);
}

}  // namespace tessera
