#include "replication/consensus/time_lease_registry.h"

#include <algorithm>

#include "replication/protocol_constants.h"

namespace tessera {
namespace {

constexpr size_t kMaxJoinedTermCount = 16;

static_assert(add_drift_margin(kTimeLeaseDuration) < kMaxLeaseDuration);

}  // namespace

bool encode_time_lease(const TimeLease& lease, TimePoint now, proto::TimeLease& message) {
  if (lease.expiry <= now) return false;
  message.set_term(lease.term);
  message.set_end(lease.end);
  message.set_remaining_nanoseconds(add_drift_margin(lease.expiry - now).count());
  return true;
}

void TimeLeaseRegistry::join_term(uint64_t term) {
  if (!joined_terms_.empty() && joined_terms_.back() == term) return;
  if (joined_terms_.size() == kMaxJoinedTermCount) joined_terms_.pop_front();
  joined_terms_.push_back(term);
}

void TimeLeaseRegistry::record_lease(const proto::TimeLease& message, TimePoint now) {
  auto lease = std::ranges::find(leases_, message.term(), &TimeLease::term);
  if (lease == leases_.end()) {
    std::erase_if(leases_, [&](const TimeLease& other) {
      if (other.expiry <= now) expired_end_ = std::max(expired_end_, other.end);
      return other.expiry <= now;
    });
    lease = leases_.insert(leases_.end(), {.term = message.term()});
  }
  lease->end = std::max(lease->end, message.end());
  lease->expiry = std::max(lease->expiry, now + Duration(message.remaining_nanoseconds()));
}

void TimeLeaseRegistry::fill_report(proto::LeaseReport& report, TimePoint now) const {
  Timestamp expired_end = expired_end_;
  const auto add_lease = [&](const TimeLease& lease) {
    if (proto::TimeLease message; encode_time_lease(lease, now, message)) {
      *report.add_time_leases() = std::move(message);
    } else {
      expired_end = std::max(expired_end, lease.end);
    }
  };
  std::ranges::for_each(leases_, add_lease);
  add_lease(clock_.get_lease());
  report.set_expired_time_lease_end(expired_end);
}

LeaseBound TimeLeaseRegistry::compute_bound(const proto::LeaseReport& report, TimePoint now) const {
  LeaseBound bound{.ceiling = report.expired_time_lease_end()};
  for (const proto::TimeLease& lease : report.time_leases()) {
    if (std::ranges::count(joined_terms_, lease.term()) > 0) continue;
    bound.include_bound({now + Duration(lease.remaining_nanoseconds()), lease.end()});
  }
  return bound;
}

}  // namespace tessera
