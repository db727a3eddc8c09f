#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

namespace tessera {

// Limits the rate at which one link starts to send the entries that its peer has missed. At full
// speed they saturate the peer's disk and the network, which other shards' commits use too.
//
// The rate doubles about every second while shards wait, so a large backlog takes little longer.
class CatchUpPacer {
 public:
  // Returns false if the shard must try again after the next tick.
  bool try_start_shard() {
    has_refused_ |= available_byte_count_ <= 0;
    return available_byte_count_ > 0;
  }
  void charge_bytes(size_t byte_count) {
    available_byte_count_ -= static_cast<int64_t>(byte_count);
  }
  // Call it once per kReplicationTickInterval, with the lower background share of the link's ends.
  // A share below 1 shows that requests wait for CPU time, and reduces the rate and its growth.
  void handle_tick(double background_share) {
    const auto allowed_byte_count = static_cast<int64_t>(static_cast<double>(bytes_per_tick_) *
                                                         std::max(background_share, kMinShare));
    bytes_per_tick_ = std::exchange(has_refused_, false)
                          ? bytes_per_tick_ + allowed_byte_count / kGrowthDivisor
                          : kInitialBytesPerTick;
    available_byte_count_ = std::min(available_byte_count_ + allowed_byte_count, bytes_per_tick_);
  }

 private:
  static constexpr int64_t kInitialBytesPerTick = 256 << 10;
  static constexpr int64_t kGrowthDivisor = 14;
  static constexpr double kMinShare = 0.25;

  int64_t bytes_per_tick_ = kInitialBytesPerTick;
  int64_t available_byte_count_ = kInitialBytesPerTick;
  bool has_refused_ = false;
};

}  // namespace tessera
