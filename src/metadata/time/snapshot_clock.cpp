#include "metadata/time/snapshot_clock.h"

#include <algorithm>

namespace tessera {
namespace {

// Time leases cost each worker ten requests per second, and a snapshot without them costs two.
constexpr uint32_t kMinSnapshotsPerSecond = 5;

}  // namespace

void SnapshotClock::count_snapshot(TimePoint now) {
  if (count_start_time_ <= now - 1s) {
    count_start_time_ = now;
    snapshot_count_ = 0;
  }
  if (++snapshot_count_ == kMinSnapshotsPerSecond) request_windows_();
}

// The empty window limits the requests until the first real one arrives.
void SnapshotClock::record_time_lease() {
  const TimePoint now = loop_.get_time();
  if (now < window_.expiry) return;
  window_ = {.expiry = now + kTimeLeaseDuration};
  request_windows_();
}

std::optional<SnapshotClock::Snapshot> SnapshotClock::try_take_snapshot(Timestamp min_timestamp) {
  const TimePoint raw_time = loop_.get_raw_time();
  const TimePoint now = loop_.get_time();
  count_snapshot(now);
  if (now >= window_.expiry) return std::nullopt;
  const Timestamp timestamp =
      std::max({window_.interval.get_latest(raw_time), window_.min_snapshot, min_timestamp});
  if (timestamp > window_.max_snapshot) return std::nullopt;
  const Duration delay = window_.interval.get_time_until(raw_time, timestamp);
  if (delay > kMaxIntervalWidth) return std::nullopt;
  return Snapshot{timestamp, delay};
}

}  // namespace tessera
