#include "runtime/page_retention_policy.h"

#include <algorithm>

namespace tessera {
namespace {

// A process is busy while it uses this fraction of a core.
constexpr double kMinBusyCoreShare = 0.15;
// A short burst is not worth the merging, and a short pause is not worth the splitting.
constexpr Duration kRetentionStartDelay = 3s;
constexpr Duration kRetentionEndDelay = 2s;
// Near its limit, a process would otherwise merge and split its pages continuously.
constexpr Duration kRetentionRetryDelay = 60s;

}  // namespace

PageRetentionPolicy::PageRetentionPolicy(TimePoint start_time, size_t max_resident_size)
    : max_resident_size_(max_resident_size),
      last_busy_time_(start_time - kRetentionEndDelay),
      earliest_start_time_(start_time + kRetentionStartDelay) {}

void PageRetentionPolicy::record_sample(const Sample& sample) {
  const TimePoint now = sample.end_time;
  if (sample.core_share >= kMinBusyCoreShare) last_busy_time_ = now;
  if (now > last_busy_time_ + kRetentionEndDelay || !sample.are_huge_pages_enabled)
    earliest_start_time_ = std::max(earliest_start_time_, now + kRetentionStartDelay);
  if (sample.resident_size > max_resident_size_) earliest_start_time_ = now + kRetentionRetryDelay;
}

}  // namespace tessera
