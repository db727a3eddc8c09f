#include "runtime/utilization_meter.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

TEST(UtilizationMeter, FollowsTheBusyShareAndDampsOneStall) {
  UtilizationMeter meter;
  TimePoint now;
  const auto run_iterations = [&](int count, Duration busy_time, Duration spare_time) {
    for (; count > 0; --count) {
      meter.record_spare_time(spare_time);
      meter.advance_window(now += busy_time + spare_time);
    }
  };
  run_iterations(300, 800us, 200us);
  EXPECT_NEAR(meter.get_percent(), 80, 2);
  run_iterations(300, 100us, 900us);
  EXPECT_NEAR(meter.get_percent(), 10, 2);
  run_iterations(1, 1s, 0ns);
  EXPECT_LT(meter.get_percent(), 40);
}

}  // namespace
}  // namespace tessera
