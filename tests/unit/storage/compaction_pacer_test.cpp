#include "storage/compaction_pacer.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

constexpr TimePoint kStartTime = TimePoint() + 1h;

TEST(CompactionPacer, RemovesTheLimitBeforeWritersPause) {
  for (const int writer_count : {1, 2, 8, 64}) {
    CompactionPacer pacer(writer_count);
    double previous_share = 0;
    for (int file_count = 0; !pacer.has_backlog(); pacer.update_debt(++file_count, 0)) {
      const double share = pacer.compute_min_share(kStartTime);
      EXPECT_GT(share, 0);
      EXPECT_GE(share, previous_share);
      EXPECT_TRUE(file_count > pacer.get_level0_trigger() || share < 0.1);
      EXPECT_FALSE(pacer.is_overloaded());
      previous_share = share;
    }
    EXPECT_EQ(previous_share, 1);
    EXPECT_TRUE(pacer.needs_parallel_compactions());
    EXPECT_FALSE(pacer.is_overloaded());
  }
}

TEST(CompactionPacer, DefersOnlyBetweenBulkWrites) {
  CompactionPacer pacer(/*writer_count=*/1);
  pacer.update_debt(/*level0_file_count=*/10, 0);
  EXPECT_FALSE(pacer.should_defer_compactions(kStartTime));
  pacer.record_bulk_write(kStartTime);
  EXPECT_TRUE(pacer.should_defer_compactions(kStartTime));
  pacer.add_waiter();
  EXPECT_FALSE(pacer.should_defer_compactions(kStartTime));
  pacer.remove_waiter();
  pacer.record_reads(100ms);
  EXPECT_FALSE(pacer.should_defer_compactions(kStartTime + 1s));
  EXPECT_TRUE(pacer.should_defer_compactions(kStartTime + 2s));
  EXPECT_FALSE(pacer.should_defer_compactions(kStartTime + 5s));
}

TEST(CompactionPacer, StopsDeferringWhileCompactionsAreStillLimited) {
  for (const int writer_count : {1, 2, 8, 64}) {
    CompactionPacer pacer(writer_count);
    pacer.record_bulk_write(kStartTime);
    int file_count = 0;
    while (pacer.should_defer_compactions(kStartTime)) pacer.update_debt(++file_count, 0);
    EXPECT_GT(file_count, 3 * pacer.get_level0_trigger());
    EXPECT_LT(pacer.compute_min_share(kStartTime), 1);
  }
}

TEST(CompactionPacer, AdmitsMoreFilesOfBulkWritesUntilTheyAreCompacted) {
  CompactionPacer pacer(/*writer_count=*/1);
  pacer.record_bulk_write(kStartTime);
  pacer.add_bulk_files(50);
  pacer.update_debt(/*level0_file_count=*/50, 0);
  EXPECT_TRUE(pacer.should_defer_compactions(kStartTime));
  pacer.update_debt(/*level0_file_count=*/0, 0);
  pacer.update_debt(/*level0_file_count=*/50, 0);
  EXPECT_TRUE(pacer.has_backlog());
}

TEST(CompactionPacer, CountsTheDebtOfLowerLevels) {
  CompactionPacer pacer(/*writer_count=*/2);
  pacer.update_debt(/*level0_file_count=*/0, uint64_t{60} << 30);
  EXPECT_EQ(pacer.compute_min_share(kStartTime), 1);
  EXPECT_FALSE(pacer.is_overloaded());
  pacer.update_debt(/*level0_file_count=*/0, uint64_t{64} << 30);
  EXPECT_TRUE(pacer.is_overloaded());
}

TEST(CompactionPacer, AddsTheTimeThatReadsSpendOnLevel0) {
  CompactionPacer pacer(/*writer_count=*/2);
  pacer.update_debt(/*level0_file_count=*/8, 0);
  const double share = pacer.compute_min_share(kStartTime);
  pacer.record_reads(50ms);
  EXPECT_DOUBLE_EQ(pacer.compute_min_share(kStartTime + 1s), share + 4 * 0.05);
  EXPECT_DOUBLE_EQ(pacer.compute_min_share(kStartTime + 2s), share);
}

TEST(CompactionPacer, HasNoLimitWhileAClientWaits) {
  CompactionPacer pacer(/*writer_count=*/2);
  pacer.add_waiter();
  EXPECT_EQ(pacer.compute_min_share(kStartTime), 1);
  pacer.remove_waiter();
  EXPECT_LT(pacer.compute_min_share(kStartTime), 1);
}

}  // namespace
}  // namespace tessera
