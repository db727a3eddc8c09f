#pragma once

#include <algorithm>

#include "common/ids.h"
#include "common/timestamp_floor.h"
#include "metadata/time/leading_clock.h"
#include "metadata/time/time_interval.h"
#include "runtime/event_loop.h"

namespace tessera {

// A worker's guarantee that, up to `end`, its commits are above the cluster time of `term` when
// they start, and that no client learns of one before cluster time has reached it.
struct TimeLease {
  uint64_t term = 0;
  Timestamp end = 0;
  // A value of EventLoop::get_time by which cluster time has reached `end`.
  TimePoint expiry = TimePoint::min();
};

// The hybrid logical clock of one worker event loop. Under a time lease it follows cluster time.
// Otherwise the wall clock keeps the loops' values close; correctness does not depend on that.
class HybridClock {
 public:
  // `floor` can be null, and otherwise outlives this object.
  explicit HybridClock(EventLoop& loop, const TimestampFloor* floor = nullptr)
      : loop_(loop), floor_(floor) {}

  // Returns a timestamp above every earlier result, every observed timestamp and the floor.
  Timestamp generate_timestamp() {
    if (floor_ != nullptr) observe_timestamp(floor_->get_timestamp());
    return latest_ = std::max(latest_ + 1, read_physical_time());
  }
  void observe_timestamp(Timestamp timestamp) { latest_ = std::max(latest_, timestamp); }
  // The leading clock replaces the wall clock, unless `offset` is Duration::min().
  void set_leading_clock_offset(Duration offset) { leading_clock_offset_ = offset; }
  // Returns 0 in that case.
  [[nodiscard]] Timestamp get_leading_time() const {
    return apply_clock_offset(leading_clock_offset_, loop_.get_time());
  }

  // A lease of another term requires that the previous one has expired. `interval` bounds the
  // cluster time of the lease's term, in both methods.
  void renew_lease(const TimeLease& lease, const TimeInterval& interval) {
    if (lease.term != lease_.term) observe_timestamp(lease_.end);
    lease_ = lease;
    interval_ = interval;
    is_leased_ = true;
  }
  void set_interval(uint64_t term, const TimeInterval& interval) {
    if (term == lease_.term) interval_ = interval;
  }
  // Returns the last lease, which can have expired.
  [[nodiscard]] const TimeLease& get_lease() const { return lease_; }

  // Returns for how long no client may learn of the commits and votes here up to `timestamp`.
  [[nodiscard]] Duration get_commit_wait(Timestamp timestamp) const {
    if (!is_leased_) return Duration::zero();
    // A parallel commit is one above its highest vote.
    const Timestamp commit_timestamp = std::min(timestamp, latest_) + 1;
    return interval_.get_time_until(loop_.get_raw_time(), std::min(commit_timestamp, lease_.end));
  }

 private:
  Timestamp read_physical_time() {
    if (!is_leased_) return read_unleased_time();
    const Timestamp cluster_time = interval_.get_latest(loop_.get_raw_time());
    is_leased_ = loop_.get_time() < lease_.expiry;
    if (is_leased_ && cluster_time <= lease_.end) return cluster_time + 1;
    // The expiry follows the end by a margin for clock rates. CommitAnnouncer requires that this
    // clock also advances during that margin.
    return std::max(lease_.end + 1, read_unleased_time());
  }

  Timestamp read_unleased_time() {
    return leading_clock_offset_ == Duration::min() ? loop_.get_wall_time()
                                                    : follow_leading_clock();
  }

  Timestamp follow_leading_clock() {
    const TimePoint now = loop_.get_time();
    const Timestamp min_timestamp =
        std::max(latest_, apply_clock_offset(leading_clock_offset_, now));
    slewed_offset_ = std::max(slewed_offset_, compute_slewed_offset(min_timestamp, now));
    // A coordinator counts on this clock's advance from the arrival of its announcement on.
    if (floor_ != nullptr) slewed_offset_ = std::max(slewed_offset_, floor_->get_slewed_offset());
    return (now.time_since_epoch() / kClockSlewDivisor + slewed_offset_).count();
  }

  EventLoop& loop_;
  const TimestampFloor* floor_;
  Timestamp latest_ = 0;
  Duration leading_clock_offset_ = Duration::min();
  // The highest difference between a timestamp and the monotonic clock / kClockSlewDivisor.
  Duration slewed_offset_ = Duration::min();
  bool is_leased_ = false;
  TimeLease lease_;
  TimeInterval interval_;
};

}  // namespace tessera
