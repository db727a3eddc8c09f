#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <mutex>

#include "coordinator/schema/statistics/statistics_use.h"
#include "sql/planner/table_statistics.h"

namespace tessera {

using TableStatisticsPtr = std::shared_ptr<const TableStatistics>;

// One coordinator's table statistics, and when each is due to be sampled again. They are not
// stored: a sample takes milliseconds. Thread-safe.
class StatisticsCache {
 public:
  static constexpr size_t kMaxTableCount = 2048;
  static constexpr Duration kSampleTimeout = 10s;

  struct Lookup {
    StatisticsUse use;
    // Null before the first successful sample.
    TableStatisticsPtr statistics;
  };

  Lookup use_statistics(std::shared_ptr<const RelationDescriptor> table);
  // Returns null if there are none.
  [[nodiscard]] TableStatisticsPtr find_statistics(RelationId table_id) const;
  // Changes whenever find_statistics does.
  [[nodiscard]] uint64_t get_sample_count() const { return sample_count_; }
  // Counts the samples of ANALYZE.
  [[nodiscard]] uint64_t get_analysis_count() const { return analysis_count_; }
  // Returns get_analysis_count as it was after the last ANALYZE of the table, or 0.
  [[nodiscard]] uint64_t get_last_analysis(RelationId table_id) const;

  enum class SampleNeed : uint8_t { kNone, kBackground, kUrgent };
  // Unless the result is kNone, the caller must sample the table and call finish_sample. kUrgent
  // means that the sample is worth waiting for.
  SampleNeed claim_sample(RelationId table_id, TimePoint now);
  // `statistics` is null if the sample has failed. With `replans`, any result outdates the plans.
  void finish_sample(RelationId table_id, TableStatisticsPtr statistics, TimePoint start_time,
                     TimePoint end_time, bool replans);

 private:
  struct Entry {
    std::shared_ptr<StatisticsState> state = std::make_shared<StatisticsState>();
    TableStatisticsPtr statistics;
    // The first statistics of the current version.
    TableStatisticsPtr planned_statistics;
    Duration lifetime{};
    uint64_t last_analysis = 0;
  };

  Entry& open_entry(RelationId table_id);

  mutable std::mutex mutex_;
  absl::btree_map<RelationId, Entry> entries_;
  std::atomic<uint64_t> sample_count_ = 0;
  std::atomic<uint64_t> analysis_count_ = 0;
};

}  // namespace tessera
