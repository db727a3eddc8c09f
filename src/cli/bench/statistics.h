#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "cli/bench/workload.h"

namespace tessera::bench {

using Clock = std::chrono::steady_clock;

// Counts latencies in buckets that are less than 1% wide.
class LatencyHistogram {
 public:
  void record_latency(Clock::duration latency);
  void merge_histogram(const LatencyHistogram& other);
  // Returns the latency in milliseconds that `fraction` of the samples do not exceed, rounded up to
  // the end of its bucket but never above the maximum. Returns 0 without samples.
  [[nodiscard]] double get_quantile(double fraction) const;

 private:
  std::vector<uint64_t> bucket_counts_;
  uint64_t sample_count_ = 0;
  uint64_t max_microseconds_ = 0;
};

struct TransactionStatistics {
  uint64_t commit_count = 0;
  uint64_t retry_count = 0;
  // Transactions that certainly did not commit.
  uint64_t failure_count = 0;
  uint64_t unknown_count = 0;
  // Of all transactions, whatever their outcome.
  LatencyHistogram latencies;

  void merge_statistics(const TransactionStatistics& other);
};

// A count of orders and an order-independent checksum of their ids.
struct OrderTotals {
  static constexpr int64_t kChecksumModulus = 1'000'003;

  int64_t row_count = 0;
  int64_t checksum = 0;

  static OrderTotals from_order_id(int64_t order_id) { return {1, order_id % kChecksumModulus}; }
  OrderTotals& operator+=(const OrderTotals& other) {
    row_count += other.row_count;
    checksum += other.checksum;
    return *this;
  }
  bool operator==(const OrderTotals&) const = default;
};
using OrderTotalsByType = std::array<OrderTotals, kTransactionTypeCount>;

struct UnexpectedError {
  uint64_t count = 0;
  std::string first_message;
};

// What clients have observed.
struct RunStatistics {
  // Without the warm-up.
  std::array<TransactionStatistics, kTransactionTypeCount> measured;
  // Arrivals of a fixed-rate run that were still waiting for a connection at its end.
  uint64_t unstarted_count = 0;

  // The rest includes the warm-up.
  std::array<int64_t, kTransactionTypeCount> acknowledged_counts{};
  std::array<int64_t, kTransactionTypeCount> unknown_counts{};
  OrderTotalsByType acknowledged_orders;
  // Transactions that insert an order and whose outcome is unknown.
  std::vector<Transaction> unknown_inserts;
  // By SQLSTATE.
  std::map<std::string, UnexpectedError> errors;
  uint64_t disconnect_count = 0;

  void merge_statistics(const RunStatistics& other);
  [[nodiscard]] TransactionStatistics get_measured_total() const;
};

}  // namespace tessera::bench
