#include "transaction/participant/commit/retention_clock.h"

namespace tessera {

void RetentionClock::add_sample(Duration interval, Timestamp max_timestamp, Duration retention) {
  for (Sample& sample : samples_) sample.age += interval;
  if (samples_.empty() || samples_.back().max_timestamp != max_timestamp)
    samples_.push_back({.max_timestamp = max_timestamp});
  while (samples_.size() > 1 && samples_[1].age >= retention) samples_.erase(samples_.begin());
}

Timestamp RetentionClock::compute_cutoff(Duration interval, Duration retention) const {
  Timestamp cutoff = 0;
  for (const Sample& sample : samples_) {
    if (sample.age + interval >= retention) cutoff = sample.max_timestamp + 1;
  }
  return cutoff;
}

void RetentionClock::save_state(proto::SavedShardState& state) const {
  for (const Sample& sample : samples_) {
    auto& saved = *state.add_retention_samples();
    saved.set_age_nanoseconds(sample.age.count());
    saved.set_max_timestamp(sample.max_timestamp);
  }
}

void RetentionClock::restore_state(const proto::SavedShardState& state) {
  samples_.clear();
  for (const auto& saved : state.retention_samples())
    samples_.push_back({Duration(saved.age_nanoseconds()), saved.max_timestamp()});
}

}  // namespace tessera
