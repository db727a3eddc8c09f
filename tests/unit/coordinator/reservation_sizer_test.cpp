#include "coordinator/routines/sequences/reservation_sizer.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

// A session that works for `value_interval` per value, and waits for each reservation.
struct Consumer {
  // Returns the size of the reservation.
  int64_t consume_range(Duration value_interval, Duration reservation_duration) {
    const int64_t size = sizer.choose_size(now, /*session_count=*/1);
    sizer.record_end(now += reservation_duration);
    now += size * value_interval;
    return size;
  }

  ReservationSizer sizer;
  TimePoint now = TimePoint() + 1000s;
};

TEST(ReservationSizer, ReservesSingleValuesAtALowRate) {
  Consumer consumer;
  for (int index = 0; index < 1000; ++index) ASSERT_EQ(consumer.consume_range(40ms, 1ms), 1);
}

TEST(ReservationSizer, ReservesSingleValuesInAShortBurst) {
  Consumer consumer;
  for (int index = 0; index < 32; ++index) ASSERT_EQ(consumer.consume_range(1ms, 200ms), 1);
}

TEST(ReservationSizer, ServesAllWaitingSessions) {
  Consumer consumer;
  EXPECT_EQ(consumer.sizer.choose_size(consumer.now, /*session_count=*/20), 20);
  EXPECT_EQ(consumer.sizer.choose_size(consumer.now + 1ms, /*session_count=*/20), 40);
}

TEST(ReservationSizer, LimitsTheTimeSpentWaiting) {
  for (const Duration reservation_duration : {1ms, 40ms, 200ms}) {
    for (const Duration value_interval : {500us, 10'000us}) {
      Consumer consumer;
      for (int index = 0; index < 50; ++index)
        consumer.consume_range(value_interval, reservation_duration);
      const TimePoint start_time = consumer.now;
      for (int index = 0; index < 100; ++index)
        consumer.consume_range(value_interval, reservation_duration);
      EXPECT_LE(100 * reservation_duration, (consumer.now - start_time) / 100);
    }
  }
}

TEST(ReservationSizer, ReturnsToSingleValuesAtALowRate) {
  Consumer consumer;
  for (int index = 0; index < 50; ++index) consumer.consume_range(1ms, 1ms);
  ASSERT_GT(consumer.consume_range(2s, 1ms), 500);
  EXPECT_EQ(consumer.consume_range(2s, 1ms), 1);
}

}  // namespace
}  // namespace tessera
