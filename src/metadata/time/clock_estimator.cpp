#include "metadata/time/clock_estimator.h"

#include <algorithm>

namespace tessera {
namespace {

constexpr double kMaxRateChange = 0.001;
constexpr size_t kMaxSampleCount = 64;
constexpr Duration kMaxSampleAge = 7s;
constexpr Duration kRateVerificationDuration = 8s;
// An interval widens by this much between two samples, unless the limits below apply.
constexpr Duration kTargetWidening = 250us;
constexpr Duration kMinSamplingInterval = 5ms;
constexpr Duration kMaxSamplingInterval = 100ms;

}  // namespace

bool ClockEstimator::add_sample(const Sample& sample) {
  while (!samples_.empty() && (samples_.size() >= kMaxSampleCount ||
                               samples_.front().send_time < sample.receive_time - kMaxSampleAge)) {
    samples_.pop_front();
  }
  const bool was_predicted =
      samples_.empty() || (sample.value >= interval_.get_earliest(sample.send_time) &&
                           sample.value <= interval_.get_latest(sample.receive_time));
  if (!samples_.empty() && !is_rate_stable())
    remaining_verification_ -= sample.receive_time - samples_.back().receive_time;
  samples_.push_back(sample);
  if (was_predicted) {
    interval_ = compute_interval();
    if (interval_.min_rate <= interval_.max_rate && interval_.earliest <= interval_.latest)
      return true;
  }
  remaining_verification_ = kRateVerificationDuration;
  samples_ = {sample};
  interval_ = compute_interval();
  return false;
}

TimeInterval ClockEstimator::compute_interval() const {
  const Sample& newest = samples_.back();
  TimeInterval interval{.raw_time = newest.receive_time, .latest = kMaxTimestamp};
  for (const Sample& sample : samples_) {
    if (sample.receive_time >= newest.send_time) break;
    const std::chrono::duration<double, std::nano> advance(newest.value - sample.value);
    interval.min_rate = std::max(
        interval.min_rate, advance / (newest.receive_time - sample.send_time) - kMaxRateChange);
    interval.max_rate = std::min(
        interval.max_rate, advance / (newest.send_time - sample.receive_time) + kMaxRateChange);
  }
  for (const Sample& sample : samples_) {
    const Timestamp min_advance =
        TimeInterval::scale_duration(interval.raw_time - sample.receive_time, interval.min_rate);
    const Timestamp max_advance =
        TimeInterval::scale_duration(interval.raw_time - sample.send_time, interval.max_rate) + 1;
    interval.earliest = std::max(interval.earliest, sample.value + min_advance);
    interval.latest = std::min(interval.latest, sample.value + max_advance);
  }
  return interval;
}

Duration ClockEstimator::get_sampling_interval() const {
  const double uncertainty = std::max(interval_.max_rate - interval_.min_rate, kMaxRateChange);
  return std::clamp(std::chrono::duration_cast<Duration>(kTargetWidening / uncertainty),
                    kMinSamplingInterval, kMaxSamplingInterval);
}

}  // namespace tessera
