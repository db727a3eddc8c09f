#pragma once

#include <absl/numeric/int128.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <utility>

namespace tessera {

// Records the results of nextval, so that a statement that runs again gets the same values.
class SequenceValueLog {
 public:
  // Has no effect after start_replay.
  void record_value(uint32_t sequence_oid, int64_t increment, int64_t value) {
    if (is_replaying_) return;
    std::deque<Run>& runs = runs_[sequence_oid];
    if (!runs.empty() && absl::int128(runs.back().last_value) + runs.back().increment == value) {
      runs.back().last_value = value;
    } else {
      runs.push_back({.first_value = value, .last_value = value, .increment = increment});
    }
  }

  void start_replay() { is_replaying_ = true; }

  // Removes the sequence's oldest value. Empty before start_replay, and if none is left.
  std::optional<int64_t> take_value(uint32_t sequence_oid) {
    if (!is_replaying_) return std::nullopt;
    std::deque<Run>& runs = runs_[sequence_oid];
    if (runs.empty()) return std::nullopt;
    Run& run = runs.front();
    if (run.first_value != run.last_value)
      return std::exchange(run.first_value, run.first_value + run.increment);
    const int64_t value = run.last_value;
    runs.pop_front();
    return value;
  }

 private:
  struct Run {
    int64_t first_value;
    int64_t last_value;
    int64_t increment;
  };

  // By OID.
  std::map<uint32_t, std::deque<Run>> runs_;
  bool is_replaying_ = false;
};

}  // namespace tessera
