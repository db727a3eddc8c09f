#include "transaction/participant/hot_key_sampler.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

using enum HotKeySampler::Access;

TEST(HotKeySamplerTest, FindsHotKeysAmongRareOnesAndForgetsThem) {
  constexpr int kRareAccessesPerSecond = 100'000;
  TimePoint now;
  HotKeySampler sampler(now);
  int rare_key = 0;
  for (int second = 0; second < 20; ++second) {
    for (int index = 0; index < kRareAccessesPerSecond; ++index) {
      sampler.count_access(kRead, 0, 1, std::to_string(++rare_key));
      if (index % 10 == 0) sampler.count_access(kLock, 1, 1, "hot");
      if (index % 50 == 0) sampler.count_access(kRead, 2, 1, "warm");
      ASSERT_LE(sampler.get_tracked_key_count(), HotKeySampler::kMaxTrackedKeyCount);
    }
    sampler.update_rates(now += 1s);
  }
  const auto hot_keys = sampler.list_hot_keys(10, now);
  ASSERT_EQ(hot_keys.size(), 2);
  EXPECT_EQ(hot_keys[0].key, "hot");
  EXPECT_NEAR(hot_keys[0].get_rate(kLock), 10000, 1500);
  EXPECT_EQ(hot_keys[0].get_rate(kRead), 0);
  EXPECT_EQ(hot_keys[1].key, "warm");
  EXPECT_NEAR(hot_keys[1].get_rate(kRead), 2000, 700);

  for (int second = 0; second < 60; ++second) sampler.update_rates(now += 1s);
  EXPECT_EQ(sampler.get_tracked_key_count(), 0);
}

}  // namespace
}  // namespace tessera
