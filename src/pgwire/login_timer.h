#pragma once

#include <algorithm>
#include <functional>
#include <utility>

#include "pgwire/client_channel.h"

namespace tessera {

// Replaces a longer timeout while other clients need the connection's descriptor.
inline constexpr Duration kCrowdedLoginTimeout = 20s;

// Closes a channel whose login has waited for the client for `timeout` in total. The time in the
// server's queues does not count, so a login storm only delays its clients.
class LoginTimer {
 public:
  LoginTimer(EventLoop& loop, ClientChannel& channel, Duration timeout,
             std::function<bool()> is_crowded)
      : loop_(loop), channel_(channel), timeout_(timeout), is_crowded_(std::move(is_crowded)) {
    schedule_check(std::min(timeout, kCrowdedLoginTimeout));
  }
  LoginTimer(const LoginTimer&) = delete;
  LoginTimer& operator=(const LoginTimer&) = delete;
  ~LoginTimer() { loop_.cancel_timer(timer_id_); }

 private:
  void schedule_check(Duration delay) {
    timer_id_ = loop_.start_timer(loop_.get_time() + delay, [this] { check_wait_time(); });
  }

  void check_wait_time() {
    const Duration wait_time = channel_.get_client_wait_time();
    if (wait_time >= timeout_ || (wait_time >= kCrowdedLoginTimeout && is_crowded_()))
      return channel_.begin_close();
    schedule_check(std::clamp<Duration>(timeout_ - wait_time, 100ms, 1s));
  }

  EventLoop& loop_;
  ClientChannel& channel_;
  const Duration timeout_;
  const std::function<bool()> is_crowded_;
  TimerId timer_id_ = 0;
};

}  // namespace tessera
