#include "cli/bench/statistics.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tessera::bench {
namespace {

// Each power of two is divided into 2^kPrecisionBitCount buckets.
constexpr int kPrecisionBitCount = 7;

size_t get_bucket_index(uint64_t microseconds) {
  const int shift =
      std::max(static_cast<int>(std::bit_width(microseconds)) - kPrecisionBitCount - 1, 0);
  return (static_cast<size_t>(shift) << kPrecisionBitCount) + (microseconds >> shift);
}

uint64_t get_bucket_maximum(size_t index) {
  const size_t shift = std::max<size_t>(index >> kPrecisionBitCount, 1) - 1;
  return ((index - (shift << kPrecisionBitCount) + 1) << shift) - 1;
}

}  // namespace

void LatencyHistogram::record_latency(Clock::duration latency) {
  const uint64_t microseconds = std::chrono::ceil<std::chrono::microseconds>(latency).count();
  const size_t index = get_bucket_index(microseconds);
  if (index >= bucket_counts_.size()) bucket_counts_.resize(index + 1);
  ++bucket_counts_[index];
  ++sample_count_;
  max_microseconds_ = std::max(max_microseconds_, microseconds);
}

void LatencyHistogram::merge_histogram(const LatencyHistogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  sample_count_ += other.sample_count_;
  max_microseconds_ = std::max(max_microseconds_, other.max_microseconds_);
}

double LatencyHistogram::get_quantile(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(sample_count_)));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) {
      return static_cast<double>(std::min(get_bucket_maximum(index), max_microseconds_)) / 1000;
    }
  }
  return 0;
}

void TransactionStatistics::merge_statistics(const TransactionStatistics& other) {
  commit_count += other.commit_count;
  retry_count += other.retry_count;
  failure_count += other.failure_count;
  unknown_count += other.unknown_count;
  latencies.merge_histogram(other.latencies);
}

void RunStatistics::merge_statistics(const RunStatistics& other) {
  for (size_t type = 0; type < kTransactionTypeCount; ++type) {
    measured[type].merge_statistics(other.measured[type]);
    acknowledged_counts[type] += other.acknowledged_counts[type];
    unknown_counts[type] += other.unknown_counts[type];
    acknowledged_orders[type] += other.acknowledged_orders[type];
  }
  unstarted_count += other.unstarted_count;
  unknown_inserts.insert(unknown_inserts.end(), other.unknown_inserts.begin(),
                         other.unknown_inserts.end());
  for (const auto& [sqlstate, error] : other.errors) {
    errors.try_emplace(sqlstate, UnexpectedError{0, error.first_message}).first->second.count +=
        error.count;
  }
  disconnect_count += other.disconnect_count;
}

TransactionStatistics RunStatistics::get_measured_total() const {
  TransactionStatistics total;
  for (const TransactionStatistics& statistics : measured) total.merge_statistics(statistics);
  return total;
}

}  // namespace tessera::bench
