#pragma once

#include <cstdint>

#include "common/check.h"

namespace tessera {

// What a replica knows about its log. The log is current if it has every entry that this worker
// has ever acknowledged and that can be committed.
enum class LogStatus : uint8_t {
  // From the start of the process, or a deletion, until a catch-up: the disk can be old or empty.
  kUnverified,
  // It was current when the previous process ended. It still is if NodeInfo::has_verified_log is
  // true.
  kCurrentAtStop,
  // Current, but the last append showed that committed entries are missing here.
  kBehind,
  kCaughtUp,
};

constexpr bool is_current(LogStatus status) {
  return status == LogStatus::kBehind || status == LogStatus::kCaughtUp;
}

// The state of a replica's rows and state machine. A copy or a deletion is a replacement:
//
//   kValid <--> kLocked <--> kReplacing <--> kMissing
//
// While the data is missing the log is kept, across restarts too: its membership can be a
// takeover's only reference to the replicas that have the data.
class DataStatus {
 public:
  [[nodiscard]] bool is_missing() const {
    return state_ == State::kReplacing || state_ == State::kMissing;
  }
  // No entries are accepted meanwhile.
  [[nodiscard]] bool is_replacing() const {
    return state_ == State::kLocked || state_ == State::kReplacing;
  }

  void start_replacement() {
    TESSERA_CHECK(!is_replacing(), "a replacement is already running");
    state_ = is_missing() ? State::kReplacing : State::kLocked;
  }
  void finish_replacement() { state_ = is_missing() ? State::kMissing : State::kValid; }
  void mark_missing() { state_ = is_replacing() ? State::kReplacing : State::kMissing; }
  void mark_valid() { state_ = is_replacing() ? State::kLocked : State::kValid; }

 private:
  enum class State : uint8_t {
    kValid,
    // A replacement has yet to discard the old data, or is making the new data durable.
    kLocked,
    kReplacing,
    // A copy has failed, or a restart has interrupted it.
    kMissing,
  };

  State state_ = State::kValid;
};

}  // namespace tessera
