#include "replication/consensus/timestamp_ceiling.h"

#include <algorithm>

#include "common/check.h"

namespace tessera {
namespace {

// Leaves room above every timestamp for the ceilings of later primaries.
constexpr Timestamp kMaxServedTimestamp = kMaxTimestamp / 2;

// A worker stores one ceiling for all of its peers. They ask for equal values, so it syncs once per
// step instead of once per peer.
Timestamp compute_next_ceiling(Timestamp timestamp) {
  return timestamp - timestamp % (kCeilingStep - kCeilingHeadroom) + kCeilingStep;
}

}  // namespace

void TimestampCeiling::request_ceiling(Timestamp ceiling) {
  if (ceiling <= requested_ceiling_) return;
  requested_ceiling_ = ceiling;
  log_writer_.raise_ceiling(ceiling);
  request_flush_();
}

void TimestampCeiling::inherit_ceiling(Timestamp ceiling) {
  inherited_ceiling_ = std::max(inherited_ceiling_, ceiling);
  request_ceiling(ceiling);
}

Timestamp TimestampCeiling::estimate_next_timestamp(TimePoint now) const {
  const Duration age = std::min(now - highest_use_time_, kCeilingIdleTimeout);
  return std::max(highest_used_timestamp_ + age.count(), clock_.get_timestamp());
}

Timestamp TimestampCeiling::compute_lease_ceiling(TimePoint now, Duration lease_duration) const {
  return std::clamp(estimate_next_timestamp(now) + lease_duration.count(), inherited_ceiling_,
                    requested_ceiling_);
}

void TimestampCeiling::use_ceiling(Timestamp timestamp, TimePoint now) {
  last_ceiling_use_time_ = now;
  if (timestamp > highest_used_timestamp_) {
    highest_used_timestamp_ = timestamp;
    highest_use_time_ = now;
  }
  if (timestamp <= requested_ceiling_) return;
  TESSERA_CHECK(timestamp <= kMaxServedTimestamp, "lease requested for timestamp {}", timestamp);
  request_ceiling(compute_next_ceiling(timestamp));
}

void TimestampCeiling::handle_tick(TimePoint now) {
  if (is_idle(now)) return;
  const Timestamp timestamp = estimate_next_timestamp(now);
  if (timestamp + kCeilingHeadroom > requested_ceiling_)
    request_ceiling(compute_next_ceiling(timestamp));
}

}  // namespace tessera
