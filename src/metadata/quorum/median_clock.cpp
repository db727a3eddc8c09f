#include "metadata/quorum/median_clock.h"

#include <algorithm>
#include <functional>

namespace tessera {
namespace {

constexpr Duration kClockSampleLifetime = 1s;
// The rest of a longer round trip can be a pause after the member has read its clock. Adding it
// would move timestamps ahead.
constexpr Duration kMaxReplyTransitTime = 5ms;

}  // namespace

void MedianClock::reset_members(size_t member_count) {
  samples_ = {};
  member_count_ = member_count;
}

void MedianClock::add_sample(size_t member_index, Timestamp wall_time, TimePoint send_time,
                             TimePoint now) {
  const Duration round_trip = now - send_time;
  const Duration transit_time = std::min(round_trip / 2, kMaxReplyTransitTime);
  const auto offset = static_cast<int64_t>(wall_time + transit_time.count() -
                                           static_cast<uint64_t>(now.time_since_epoch().count()));
  std::optional<Sample>& best = samples_[member_index];
  if (best && round_trip >= best->round_trip && now - best->receive_time < kClockSampleLifetime) {
    // A difference that the round trips cannot explain means that a clock has stepped or stopped.
    const int64_t max_error = (round_trip + best->round_trip).count();
    if (offset >= best->offset - max_error && offset <= best->offset + max_error) return;
  }
  best = Sample{offset, round_trip, now};
  update_median();
}

void MedianClock::update_median() {
  std::array<int64_t, kMaxQuorumSize> offsets{};
  size_t sample_count = 0;
  for (const std::optional<Sample>& sample : samples_) {
    if (sample) offsets[sample_count++] = sample->offset;
  }
  // A member without a sample counts as the lowest, so a minority cannot move the estimate ahead.
  const size_t majority = get_quorum_majority(member_count_);
  if (sample_count < majority) return;
  std::sort(offsets.begin(), offsets.begin() + sample_count, std::greater());
  median_offset_ = offsets[majority - 1];
}

Timestamp MedianClock::estimate_wall_time(TimePoint now) const {
  if (!median_offset_) return 0;
  return std::max<int64_t>(now.time_since_epoch().count() + *median_offset_, 0);
}

}  // namespace tessera
