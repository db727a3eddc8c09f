#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace tessera {

// The transactions that have ended in one second.
struct DurationHistogram {
  // Four buckets for each power of two, up to 2^26 microseconds.
  static constexpr size_t kBucketCount = 100;

  void add_duration(uint64_t microseconds);
  [[nodiscard]] uint64_t count_transactions() const;
  // Interpolates within a bucket. The histogram must not be empty.
  [[nodiscard]] double estimate_quantile_microseconds(double fraction) const;

  std::array<uint32_t, kBucketCount> counts{};
  // The transactions in `counts` that an error has ended.
  uint32_t failed_count = 0;
};

// One event loop's transaction durations for each of the last seconds of the wall clock.
class TransactionHistory {
 public:
  static constexpr int64_t kSecondCount = 300;

  void record_transaction(int64_t second, uint64_t microseconds, bool has_failed = false);
  // Returns null if no transaction has ended in `second`, or if that is too long ago.
  [[nodiscard]] const DurationHistogram* find_histogram(int64_t second) const;

 private:
  struct Slot {
    int64_t second = INT64_MIN;
    DurationHistogram histogram;
  };

  // The current second is incomplete, and has a slot of its own.
  static constexpr uint64_t kSlotCount = kSecondCount + 1;
  std::vector<Slot> slots_{kSlotCount};
};

}  // namespace tessera
