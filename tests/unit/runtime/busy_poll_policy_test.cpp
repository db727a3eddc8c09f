#include "runtime/busy_poll_policy.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

constexpr Duration kPollDuration = 400us;

struct PolicyDriver {
  explicit PolicyDriver(BusyPollGroup& group) : policy(group) {}

  void run_iterations(Duration work_duration, Duration wait_duration) {
    for (int index = 0; index < 200; ++index) {
      now += work_duration + wait_duration;
      policy.record_wait(now - wait_duration, now);
    }
  }
  [[nodiscard]] bool is_polling() const { return policy.get_poll_duration(now) == kPollDuration; }

  BusyPollPolicy policy;
  TimePoint now;
};

TEST(BusyPollPolicyTest, PollsAtLowUtilizationOnlyOnTheSoleActiveLoop) {
  BusyPollGroup group{kPollDuration};
  PolicyDriver first(group);
  PolicyDriver second(group);
  EXPECT_FALSE(first.is_polling());
  first.run_iterations(20us, 200us);
  EXPECT_TRUE(first.is_polling());
  second.run_iterations(20us, 200us);
  EXPECT_FALSE(first.is_polling());
  EXPECT_FALSE(second.is_polling());
  second.run_iterations(20us, 5ms);
  EXPECT_TRUE(first.is_polling());
  EXPECT_FALSE(second.is_polling());
}

TEST(BusyPollPolicyTest, PollsForALimitedTimeAfterUrgentWork) {
  BusyPollGroup group{kPollDuration};
  PolicyDriver first(group);
  PolicyDriver second(group);
  first.run_iterations(20us, 200us);
  second.run_iterations(20us, 200us);
  first.policy.record_urgent_work(first.now);
  EXPECT_TRUE(first.is_polling());
  EXPECT_FALSE(second.is_polling());
  first.run_iterations(20us, 200us);
  EXPECT_FALSE(first.is_polling());
}

TEST(BusyPollPolicyTest, PollsAtHighUtilizationUnlessTheCoreIsContended) {
  BusyPollGroup group{kPollDuration};
  PolicyDriver first(group);
  PolicyDriver second(group);
  first.run_iterations(300us, 100us);
  second.run_iterations(300us, 100us);
  EXPECT_TRUE(first.is_polling());
  first.policy.record_contention(first.now);
  EXPECT_FALSE(first.is_polling());
  EXPECT_TRUE(second.is_polling());
  first.run_iterations(900us, 100us);
  EXPECT_TRUE(first.is_polling());
}

}  // namespace
}  // namespace tessera
