#include <gtest/gtest.h>

#include "coordinator/introspection/monitoring/statement_statistics.h"
#include "coordinator/introspection/monitoring/transaction_history.h"

namespace tessera {
namespace {

TEST(StatementStatisticsTest, EvictsRareStatementsAtTheLimit) {
  StatementStatistics statistics;
  const StatementStatistics::Key frequent_key{1, 1, 1};
  statistics.insert_entry(frequent_key, "frequent");
  for (uint64_t query_id = 2; query_id < 10 * StatementStatistics::kMaxEntryCount; ++query_id) {
    ++statistics.insert_entry({1, 1, query_id}, "rare").usage;
    ASSERT_LE(statistics.get_entries().size(), StatementStatistics::kMaxEntryCount);
    ASSERT_NE(statistics.find_entry(frequent_key), nullptr);
    ++statistics.find_entry(frequent_key)->usage;
  }
}

TEST(StatementStatisticsTest, MergesCounters) {
  StatementCounters first;
  StatementCounters second;
  for (const double time : {2, 4, 4, 4}) first.add_call(time, 1);
  for (const double time : {5, 5, 7, 9}) second.add_call(time, 2);
  first.merge_counters(second);
  EXPECT_EQ(std::tuple(first.call_count, first.row_count, first.min_time, first.max_time),
            std::tuple(8U, 12U, 2.0, 9.0));
  EXPECT_DOUBLE_EQ(first.compute_standard_deviation(), 2);
}

TEST(TransactionHistoryTest, EstimatesQuantiles) {
  DurationHistogram histogram;
  for (uint64_t microseconds = 0; microseconds < 65536; ++microseconds)
    histogram.add_duration(microseconds);
  for (const double fraction : {0.0001, 0.01, 0.5, 0.99})
    EXPECT_NEAR(histogram.estimate_quantile_microseconds(fraction), fraction * 65536, 0.01);
  histogram.add_duration(UINT64_MAX);
  EXPECT_EQ(histogram.counts.back(), 1);
}

TEST(TransactionHistoryTest, ReusesTheSlotsOfOldSeconds) {
  TransactionHistory history;
  constexpr int64_t kLastSecond = 1000;
  for (int64_t second = 0; second <= kLastSecond; ++second) history.record_transaction(second, 5);
  EXPECT_EQ(history.find_histogram(kLastSecond - TransactionHistory::kSecondCount - 1), nullptr);
  EXPECT_EQ(
      history.find_histogram(kLastSecond - TransactionHistory::kSecondCount)->count_transactions(),
      1);
}

}  // namespace
}  // namespace tessera
