#include "runtime/page_retention_policy.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

class PageRetentionPolicyTest : public testing::Test {
 protected:
  static constexpr size_t kMaxResidentSize = 1 << 30;
  static constexpr double kBusyShare = 0.2;
  static constexpr double kIdleShare = 0.1;

  // Returns whether pages are retained after `duration`.
  bool record_samples(Duration duration, double core_share) {
    sample_.core_share = core_share;
    for (const TimePoint end_time = sample_.end_time + duration; sample_.end_time < end_time;) {
      sample_.end_time += 200ms;
      policy_.record_sample(sample_);
    }
    return policy_.should_retain_pages();
  }

  PageRetentionPolicy::Sample sample_{.resident_size = kMaxResidentSize};
  PageRetentionPolicy policy_{sample_.end_time, kMaxResidentSize};
};

TEST_F(PageRetentionPolicyTest, RetainsPagesOnlyWhileBusy) {
  EXPECT_FALSE(record_samples(10s, kIdleShare));
  EXPECT_FALSE(record_samples(2800ms, kBusyShare));
  EXPECT_TRUE(record_samples(200ms, kBusyShare));
  EXPECT_TRUE(record_samples(2s, kIdleShare));
  EXPECT_FALSE(record_samples(200ms, kIdleShare));
  EXPECT_FALSE(record_samples(2800ms, kBusyShare));
}

TEST_F(PageRetentionPolicyTest, IgnoresShortBursts) {
  for (int index = 0; index < 10; ++index) {
    EXPECT_FALSE(record_samples(2s, kBusyShare));
    EXPECT_FALSE(record_samples(3s, kIdleShare));
  }
}

TEST_F(PageRetentionPolicyTest, ReturnsPagesAboveTheLimitAndDelaysTheNextStart) {
  EXPECT_TRUE(record_samples(5s, kBusyShare));
  ++sample_.resident_size;
  EXPECT_FALSE(record_samples(200ms, kBusyShare));
  --sample_.resident_size;
  EXPECT_FALSE(record_samples(5s, kIdleShare));
  EXPECT_FALSE(record_samples(54s, kBusyShare));
  EXPECT_TRUE(record_samples(1s, kBusyShare));
}

TEST_F(PageRetentionPolicyTest, RetainsNothingWithoutHugePages) {
  sample_.are_huge_pages_enabled = false;
  EXPECT_FALSE(record_samples(10s, kBusyShare));
  sample_.are_huge_pages_enabled = true;
  EXPECT_TRUE(record_samples(3s, kBusyShare));
}

}  // namespace
}  // namespace tessera
