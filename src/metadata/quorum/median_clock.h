#pragma once

#include <array>
#include <optional>

#include "metadata/quorum/quorum_values.h"
#include "runtime/event_loop.h"

namespace tessera {

// Estimates the wall clock of the quorum's median member from the local monotonic clock. An error
// affects only speed.
class MedianClock {
 public:
  // Discards the samples. The estimate remains until a majority of the new members has replied.
  void reset_members(size_t member_count);
  void add_sample(size_t member_index, Timestamp wall_time, TimePoint send_time, TimePoint now);
  // Returns 0 before a majority has replied.
  [[nodiscard]] Timestamp estimate_wall_time(TimePoint now) const;

 private:
  struct Sample {
    // The member's wall clock minus the local monotonic clock, in nanoseconds.
    int64_t offset = 0;
    Duration round_trip{};
    TimePoint receive_time;
  };

  void update_median();

  // For each member, the recent sample with the shortest round trip.
  std::array<std::optional<Sample>, kMaxQuorumSize> samples_;
  size_t member_count_ = 0;
  std::optional<int64_t> median_offset_;
};

}  // namespace tessera
