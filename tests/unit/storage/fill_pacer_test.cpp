#include "storage/fill_pacer.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

constexpr Duration kFillDuration = 200us;

// Has a cache miss every 10 us for `duration`, and returns the share of it that fills take.
double measure_fill_share(FillPacer& pacer, TimePoint& now, Duration duration) {
  Duration fill_time{};
  for (const TimePoint end_time = now + duration; now < end_time; now += 10us) {
    if (!pacer.try_start_fill(now)) continue;
    pacer.record_fill(now, now + kFillDuration);
    now += kFillDuration;
    fill_time += kFillDuration;
  }
  return std::chrono::duration<double>(fill_time) / duration;
}

TEST(FillPacer, LimitsFillsUntilTheMissesEnd) {
  FillPacer pacer;
  TimePoint now;
  EXPECT_GT(measure_fill_share(pacer, now, 100ms), 0.9);
  pacer.start_pacing(now);
  EXPECT_NEAR(measure_fill_share(pacer, now, 5s), 0.125, 0.01);
  now += 1s;
  EXPECT_GT(measure_fill_share(pacer, now, 100ms), 0.9);
}

}  // namespace
}  // namespace tessera
