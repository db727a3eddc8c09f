#include "runtime/background_throttle.h"

#include <algorithm>
#include <thread>
#include <utility>
#include "runtime/monotonic_clock.h"

namespace tessera {
namespace {

// At 100 and 150 µs, reports more than doubled the p99 of the mix (journal/scheduler.md).
constexpr Duration kTargetLag = 60us;
constexpr double kMinDecreaseFactor = 0.5;
constexpr double kIncreasePerWindow = 0.01;
// In short requests per millisecond. Between the two, the minimum share falls from 1 to 0.
constexpr double kLowRequestRate = 0.1;
constexpr double kHighRequestRate = 1;
// The rate is averaged over this time.
constexpr Duration kRateInterval = 200ms;
// It falls more slowly while requests still arrive, because clients that long tasks have delayed
// send fewer, and a higher share would delay them further.
constexpr Duration kRateDecayInterval = 10s;

// A published share is replaced by a higher one after this time, and expires after twice as long.
constexpr Duration kShareLifetime = 3 * BackgroundShare::kWindow;
constexpr Duration kThreadSliceLength = 500us;
// A thread that has skipped its calls is charged at most this much.
constexpr Duration kMaxThreadCharge = 20ms;

// The lowest of the recently published values.
class PublishedShare {
 public:
  void publish_share(TimePoint now, double share) {
    // An idle loop must not replace the share of a busy one, which expires by itself.
    if (share >= 1) return;
    const Duration age = now - time_.load();
    if (share >= share_ && age <= (share == share_ ? BackgroundShare::kWindow : kShareLifetime))
      return;
    // If two threads race here, the next publication corrects the result.
    share_ = share;
    time_ = now;
  }
  [[nodiscard]] double get_share(TimePoint now) const {
    return now - time_.load() > 2 * kShareLifetime ? 1 : share_.load();
  }

 private:
  std::atomic<TimePoint> time_;
  std::atomic<double> share_ = 1;
};

PublishedShare process_share;
PublishedShare follower_share;

double get_ratio(Duration dividend, Duration divisor) {
  return std::chrono::duration<double>(dividend) / divisor;
}

}  // namespace

void BackgroundShare::update_share(TimePoint now, uint64_t request_count) {
  const Duration window = now - std::exchange(window_start_time_, now);
  const uint64_t new_count =
      request_count - std::exchange(window_start_request_count_, request_count);
  const double rate =
      std::min(static_cast<double>(new_count) / get_ratio(window, 1ms), 2 * kHighRequestRate);
  recent_rate_ += (rate - recent_rate_) * std::min(get_ratio(window, kRateInterval), 1.0);
  const double decayed_rate = request_rate_ * (1 - get_ratio(window, kRateDecayInterval));
  request_rate_ = std::max(recent_rate_, recent_rate_ > kLowRequestRate ? decayed_rate : 0.0);
  const double min_share =
      (kHighRequestRate - request_rate_) / (kHighRequestRate - kLowRequestRate);

  // A message arrives in an interval of length d with probability d / window, and waits d / 2.
  const double lag = std::exchange(squared_busy_time_, 0) / 2 / static_cast<double>(window.count());
  const auto target_lag = static_cast<double>(kTargetLag.count());
  share_ = lag > target_lag ? share_ * std::max(target_lag / lag, kMinDecreaseFactor)
                            : share_ + kIncreasePerWindow;
  share_ = std::clamp(std::max(share_, min_share), kMinShare, 1.0);
}

void publish_background_share(TimePoint now, double share) {
  process_share.publish_share(now, share);
}

double get_background_share(TimePoint now) { return process_share.get_share(now); }

void publish_follower_share(TimePoint now, double share) {
  follower_share.publish_share(now, std::max(BackgroundShare::kMinShare, share));
}

double get_follower_share(TimePoint now) { return follower_share.get_share(now); }

void ThreadThrottle::pause_if_due(double min_share, const std::atomic<bool>* is_interrupted) {
  thread_local TimePoint slice_end_time;
  thread_local Duration charged_cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  TimePoint now = read_monotonic_clock();
  if (now < slice_end_time) return;
  const Duration cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  const Duration pause = compute_pause(
      std::min(cpu_time - std::exchange(charged_cpu_time, cpu_time), kMaxThreadCharge),
      std::clamp(min_share, get_background_share(now), 1.0));
  if (pause > 0ns) {
    TimePoint start_time = resume_time_;
    while (!resume_time_.compare_exchange_weak(start_time, std::max(start_time, now) + pause)) {
    }
    const TimePoint end_time = std::max(start_time, now) + pause;
    while (now < end_time && (is_interrupted == nullptr || !*is_interrupted) &&
           get_background_share(now) < 1) {
      std::this_thread::sleep_for(std::min<Duration>(end_time - now, BackgroundShare::kWindow));
      now = read_monotonic_clock();
    }
  } else {
    resume_time_ = now;
  }
  slice_end_time = now + kThreadSliceLength;
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace tessera
