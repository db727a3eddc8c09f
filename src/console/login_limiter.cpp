#include "console/login_limiter.h"

namespace tessera {

bool LoginLimiter::admit_attempt(const std::string& address, TimePoint now) {
  if (refill_times_.size() >= kMaxAddressCount && !refill_times_.contains(address)) {
    absl::erase_if(refill_times_, [now](const auto& entry) { return entry.second <= now; });
    if (refill_times_.size() >= kMaxAddressCount) return false;
  }
  TimePoint& refill_time = refill_times_.try_emplace(address, now).first->second;
  const TimePoint new_refill_time = std::max(refill_time, now) + kRefillInterval;
  if (new_refill_time > now + kBurstCount * kRefillInterval) return false;
  refill_time = new_refill_time;
  return true;
}

void LoginLimiter::refund_attempt(const std::string& address) {
  const auto entry = refill_times_.find(address);
  if (entry != refill_times_.end()) entry->second -= kRefillInterval;
}

}  // namespace tessera
