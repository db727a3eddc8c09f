#include "coordinator/introspection/monitoring/transaction_history.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace tessera {
namespace {

// A bucket is selected by the highest three bits of a duration.
size_t get_bucket_index(uint64_t microseconds) {
  const size_t shift = std::max<int>(std::bit_width(microseconds), 3) - 3;
  return std::min(4 * shift + (microseconds >> shift), DurationHistogram::kBucketCount - 1);
}

double get_lower_bound(size_t bucket_index) {
  if (bucket_index < 8) return static_cast<double>(bucket_index);
  return static_cast<double>((4 + bucket_index % 4) << (bucket_index / 4 - 1));
}

}  // namespace

void DurationHistogram::add_duration(uint64_t microseconds) {
  ++counts[get_bucket_index(microseconds)];
}

uint64_t DurationHistogram::count_transactions() const {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

double DurationHistogram::estimate_quantile_microseconds(double fraction) const {
  double rank = fraction * static_cast<double>(count_transactions());
  size_t index = 0;
  for (; index + 1 < kBucketCount && rank > counts[index]; ++index) rank -= counts[index];
  const double width = get_lower_bound(index + 1) - get_lower_bound(index);
  return get_lower_bound(index) + width * rank / std::max(counts[index], 1U);
}

void TransactionHistory::record_transaction(int64_t second, uint64_t microseconds,
                                            bool has_failed) {
  Slot& slot = slots_[static_cast<uint64_t>(second) % kSlotCount];
  if (slot.second != second) slot = {.second = second};
  slot.histogram.add_duration(microseconds);
  if (has_failed) ++slot.histogram.failed_count;
}

const DurationHistogram* TransactionHistory::find_histogram(int64_t second) const {
  const Slot& slot = slots_[static_cast<uint64_t>(second) % kSlotCount];
  return slot.second == second ? &slot.histogram : nullptr;
}

}  // namespace tessera
