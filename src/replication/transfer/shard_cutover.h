#pragma once

#include <cstdint>
#include <optional>

#include "runtime/event_loop.h"

namespace tessera {

class ShardReplica;

// A serving primary's attempts to hand its shard to the placement's transfer target. An attempt
// drains the shard, reports that, and ends when the controller's new epoch deposes the primary.
// Safety never depends on it: the target's takeover is that of a failover.
//
// Writers pause during an attempt, so it has a timeout. That is short at first and grows, for
// applications with longer transactions. Later attempts migrate the open transactions. If that
// stays impossible, the unprepared ones are aborted, except in a failback, whose attempts become
// rare.
class ShardCutover {
 public:
  // The shard must be serving as long as this object exists.
  ShardCutover(EventLoop& loop, ShardReplica& replica, bool is_failback, Callback request_report)
      : loop_(loop),
        replica_(replica),
        is_failback_(is_failback),
        request_report_(std::move(request_report)) {}
  ShardCutover(const ShardCutover&) = delete;
  ShardCutover& operator=(const ShardCutover&) = delete;
  ~ShardCutover();

  // Starts an attempt if one is due. Call it periodically while the target's lag is small.
  void try_start(TimePoint now);
  [[nodiscard]] bool is_failback() const { return is_failback_; }
  [[nodiscard]] bool is_drained() const { return phase_ == Phase::kDrained; }
  // True while no attempt starts, because a transaction is older than the timeout.
  [[nodiscard]] bool is_blocked() const {
    return phase_ == Phase::kOpen && blocker_start_time_.has_value();
  }

 private:
  enum class Phase : uint8_t { kOpen, kDraining, kDrained };

  // Updates `blocker_start_time_`. Returns false if an attempt would probably time out.
  bool check_open_transactions(TimePoint now);
  [[nodiscard]] Duration choose_drain_timeout(TimePoint now, Duration elapsed) const;
  [[nodiscard]] bool allows_migration() const;
  void poll_attempt();
  void handle_drain_timeout(TimePoint now);
  void end_attempt(Duration retry_delay);

  EventLoop& loop_;
  ShardReplica& replica_;
  const bool is_failback_;
  Callback request_report_;
  Phase phase_ = Phase::kOpen;
  // When the shard could first have been drained, if no drain has succeeded since.
  std::optional<TimePoint> first_try_time_;
  // Of the oldest open transaction, if it was older than the timeout at the last check.
  std::optional<TimePoint> blocker_start_time_;
  TimePoint next_attempt_time_ = TimePoint::min();
  // Until then, attempts have the minimum timeout.
  TimePoint next_long_attempt_time_ = TimePoint::min();
  TimePoint attempt_start_time_;
  Duration drain_timeout_{};
  bool must_abort_ = false;
  bool must_abort_session_locks_ = false;
  Duration appointment_retry_delay_{};
  TimerId timer_id_ = 0;
};

}  // namespace tessera
