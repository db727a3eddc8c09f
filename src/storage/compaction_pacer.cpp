#include "storage/compaction_pacer.h"

#include <algorithm>

#include "runtime/core_binding.h"
#include "runtime/monotonic_clock.h"

namespace tessera {
namespace {

// A read consults only its own loop's level 0 files, so the limits are per loop.
constexpr int kTriggerFileCountPerWriter = 4;
constexpr int kMaxTriggerFileCount = 24;
constexpr int kBacklogFileCountPerWriter = 24;
constexpr int kMaxBacklogFileCount = 192;
constexpr int kBulkFilesPerFile = 4;
// Files beyond those of a backlog.
constexpr int kOverloadFileCount = 32;
constexpr uint64_t kOverloadByteCount = uint64_t{64} << 30;
// The limit ends at this part of the distance from the trigger to a backlog or an overload.
constexpr double kUnlimitedFraction = 0.8;
constexpr double kMinShare = 0.05;
constexpr Duration kReadWindow = 250ms;
// Compactions are deferred for this long after a bulk write, below this debt and read share.
constexpr Duration kDeferralTime = 5s;
constexpr double kMaxDeferredDebt = 0.7;
constexpr double kMaxDeferredReadShare = 0.5;

}  // namespace

CompactionPacer::CompactionPacer(int writer_count)
    : writer_count_(writer_count),
      level0_trigger_(std::min(kTriggerFileCountPerWriter * writer_count, kMaxTriggerFileCount)),
      backlog_file_count_(
          std::min(kBacklogFileCountPerWriter * writer_count, kMaxBacklogFileCount)) {}

void CompactionPacer::update_debt(int level0_file_count, uint64_t pending_byte_count) {
  bulk_file_count_ = std::min(bulk_file_count_, level0_file_count);
  const int weighted_count =
      level0_file_count - bulk_file_count_ + bulk_file_count_ / kBulkFilesPerFile;
  const double file_fraction = static_cast<double>(weighted_count - level0_trigger_) /
                               (backlog_file_count_ - level0_trigger_);
  const double byte_fraction = static_cast<double>(pending_byte_count) / kOverloadByteCount;
  level0_file_count_ = level0_file_count;
  debt_ = std::max(file_fraction, byte_fraction) / kUnlimitedFraction;
  has_backlog_ = weighted_count >= backlog_file_count_;
  is_overloaded_ = weighted_count >= backlog_file_count_ + kOverloadFileCount ||
                   pending_byte_count >= kOverloadByteCount;
}

double CompactionPacer::measure_read_share(TimePoint now) {
  const std::lock_guard lock(read_window_mutex_);
  if (const Duration window = now - read_window_start_time_; window >= kReadWindow) {
    read_share_ =
        static_cast<double>(read_duration_.exchange(0)) / static_cast<double>(window.count());
    read_window_start_time_ = now;
  }
  return read_share_ * level0_file_count_ / writer_count_;
}

double CompactionPacer::compute_min_share(TimePoint now) {
  return waiter_count_ > 0 ? 1 : std::min(kMinShare + debt_ + measure_read_share(now), 1.0);
}

bool CompactionPacer::should_defer_compactions(TimePoint now) {
  return now < bulk_write_time_.load() + kDeferralTime && waiter_count_ == 0 &&
         debt_ < kMaxDeferredDebt && measure_read_share(now) < kMaxDeferredReadShare;
}

void CompactionPacer::pause_if_due() {
  const double min_share = compute_min_share(read_monotonic_clock());
  prefer_unclaimed_cores(/*is_behind=*/min_share >= 1);
  throttle_.pause_if_due(min_share);
}

}  // namespace tessera
