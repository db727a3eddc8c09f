#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "runtime/event_loop.h"

namespace tessera {

// Limits the failed logins of each client address with a token bucket.
class LoginLimiter {
 public:
  static constexpr int kBurstCount = 10;
  static constexpr Duration kRefillInterval = 6s;
  // While this many addresses have recent failures, other addresses are refused.
  static constexpr size_t kMaxAddressCount = 10000;

  // Counts an attempt as failed in advance, so that concurrent attempts are limited too. Returns
  // false if `address` has no attempt left.
  bool admit_attempt(const std::string& address, TimePoint now);
  // Takes back an admitted attempt that has succeeded.
  void refund_attempt(const std::string& address);

 private:
  // The time at which each bucket is full again.
  absl::flat_hash_map<std::string, TimePoint> refill_times_;
};

}  // namespace tessera
