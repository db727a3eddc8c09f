#pragma once

#include <chrono>
#include <cmath>
#include <cstdint>
#include <utility>

#include "runtime/event_loop.h"

namespace tessera {

// Counts the requests of one shard's primary, and averages their rates over about the last 10 s.
class ShardLoad {
 public:
  explicit ShardLoad(TimePoint now) : update_time_(now) {}

  void count_request(bool takes_locks) { ++(takes_locks ? write_count_ : read_count_); }
  // Call it about once a second, and before reading the rates.
  void update_rates(TimePoint now) {
    const double seconds =
        std::chrono::duration<double>(now - std::exchange(update_time_, now)).count();
    const double decay = std::exp(-seconds / kTimeConstantSeconds);
    weighted_reads_ = weighted_reads_ * decay + static_cast<double>(std::exchange(read_count_, 0));
    weighted_writes_ =
        weighted_writes_ * decay + static_cast<double>(std::exchange(write_count_, 0));
    weighted_seconds_ = weighted_seconds_ * decay + seconds;
  }
  // A new primary averages over its own term, so a moved shard does not look idle.
  [[nodiscard]] double get_reads_per_second() const { return compute_rate(weighted_reads_); }
  [[nodiscard]] double get_writes_per_second() const { return compute_rate(weighted_writes_); }

 private:
  static constexpr double kTimeConstantSeconds = 5;

  [[nodiscard]] double compute_rate(double weighted_count) const {
    return weighted_seconds_ > 0 ? weighted_count / weighted_seconds_ : 0;
  }

  TimePoint update_time_;
  uint64_t read_count_ = 0;
  uint64_t write_count_ = 0;
  double weighted_reads_ = 0;
  double weighted_writes_ = 0;
  double weighted_seconds_ = 0;
};

}  // namespace tessera
