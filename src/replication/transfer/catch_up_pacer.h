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
  // Call it once per kReplicationTickInterval.
  void handle_tick() {
    bytes_per_tick_ = std::exchange(has_refused_, false)
                          ? bytes_per_tick_ + bytes_per_tick_ / kGrowthDivisor
                          : kInitialBytesPerTick;
    available_byte_count_ = std::min(available_byte_count_ + bytes_per_tick_, bytes_per_tick_);
  }

 private:
  static constexpr int64_t kInitialBytesPerTick = 256 << 10;
  static constexpr int64_t kGrowthDivisor = 14;

  int64_t bytes_per_tick_ = kInitialBytesPerTick;
  int64_t available_byte_count_ = kInitialBytesPerTick;
  bool has_refused_ = false;
};

}  // namespace tessera
