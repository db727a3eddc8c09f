#include "coordinator/schema/statistics/statistics_cache.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

using enum StatisticsCache::SampleNeed;

class StatisticsCacheTest : public testing::Test {
 protected:
  static constexpr RelationId kTableId = 7;

  StatisticsUse use_statistics(RelationId table_id = kTableId) {
    return cache_
        .use_statistics(std::make_shared<RelationDescriptor>(RelationDescriptor{.id = table_id}))
        .use;
  }

  // Returns the lifetime of the sample. Without `row_count`, it fails.
  Duration run_sample(std::optional<double> row_count, Duration duration = 1ms) {
    const auto statistics = row_count ? std::make_shared<TableStatistics>(*row_count) : nullptr;
    cache_.finish_sample(kTableId, statistics, now_, now_ + duration, /*replans=*/false);
    now_ += duration;
    return use_statistics().state->expiry_time.load() - now_;
  }

  StatisticsCache cache_;
  TimePoint now_{};
};

TEST_F(StatisticsCacheTest, OnlyOneStatementWaitsForALargeTable) {
  EXPECT_EQ(cache_.claim_sample(kTableId, now_), kUrgent);
  EXPECT_EQ(cache_.claim_sample(kTableId, now_), kNone);
  run_sample(1e6);
  EXPECT_EQ(cache_.claim_sample(kTableId, now_), kNone);
  EXPECT_EQ(cache_.claim_sample(kTableId, now_ + 1000s), kBackground);
}

TEST_F(StatisticsCacheTest, OnlyALargeChangeOutdatesPlans) {
  run_sample(1e6);
  const StatisticsUse use = use_statistics();
  EXPECT_EQ(run_sample(1.2e6), 2s);
  EXPECT_EQ(run_sample(1.4e6), 4s);
  EXPECT_TRUE(use.is_current(now_));
  EXPECT_FALSE(use.is_current(now_ + 4s));
  EXPECT_EQ(run_sample(1.6e6), 1s);
  EXPECT_TRUE(use.is_outdated());
}

TEST_F(StatisticsCacheTest, FailedSampleKeepsTheStatistics) {
  run_sample(1e6);
  const StatisticsUse use = use_statistics();
  EXPECT_EQ(run_sample(std::nullopt, 2s), 200s);
  EXPECT_FALSE(use.is_outdated());
  EXPECT_EQ(cache_.find_statistics(kTableId)->row_count, 1e6);
}

TEST_F(StatisticsCacheTest, EvictionOutdatesPlans) {
  const StatisticsUse use = use_statistics();
  for (RelationId id = 0; id < StatisticsCache::kMaxTableCount; ++id)
    cache_.claim_sample(kTableId + 1 + id, now_);
  EXPECT_TRUE(use.is_outdated());
}

}  // namespace
}  // namespace tessera
