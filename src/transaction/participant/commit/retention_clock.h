#pragma once

#include <vector>

#include "common/ids.h"
#include "runtime/event_loop.h"
#include "transaction/log_entries.pb.h"

namespace tessera {

// Measures the age of one shard's decisions in the time for which the shard has had a primary. So
// neither an outage nor a step of a wall clock expires a status that a client has yet to read. It
// is replicated: each round of expiry logs the time since the previous one.
class RetentionClock {
 public:
  // `max_timestamp` is the newest one in the shard's log.
  void add_sample(Duration interval, Timestamp max_timestamp, Duration retention);
  // Returns the timestamp below which decisions are older than `retention`, `interval` after the
  // last sample.
  [[nodiscard]] Timestamp compute_cutoff(Duration interval, Duration retention) const;

  void save_state(proto::SavedShardState& state) const;
  void restore_state(const proto::SavedShardState& state);

 private:
  struct Sample {
    Duration age{};
    Timestamp max_timestamp = 0;
  };

  // Oldest first. Only the first one can be older than the retention period.
  std::vector<Sample> samples_;
};

}  // namespace tessera
