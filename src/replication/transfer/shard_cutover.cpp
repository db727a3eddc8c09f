#include "replication/transfer/shard_cutover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "replication/consensus/shard_replica.h"

namespace tessera {
namespace {

constexpr Duration kPollInterval = 1ms;
// The drain timeout is the time since the first try divided by kDrainTimeoutDivisor, within bounds.
constexpr Duration kMinDrainTimeout = 30ms;
// With kMinAppointmentTimeout, it stays below the 2 s for which writes may pause.
constexpr Duration kMaxDrainTimeout = 1400ms;
constexpr int kDrainTimeoutDivisor = 5;
// A stopping worker has only 10 s, after which its exit aborts the open transactions.
constexpr int kHandoverDrainTimeoutDivisor = 2;
constexpr Duration kRetryDelay = 5 * kMinDrainTimeout;
// Failed drains with a longer timeout take at most 1 / (1 + kRetryDelayFactor) of the time.
constexpr int kRetryDelayFactor = 2;
constexpr Duration kAbortTimeout = 30s;
constexpr Duration kAbortingDrainTimeout = 400ms;
// After that time, the delay between the long attempts of a failback grows to this.
constexpr Duration kMaxFailbackRetryDelay = 60s;
// Until then, an aborting attempt migrates the session-level locks. They can be too many for that.
constexpr Duration kSessionLockAbortTimeout = 2 * kAbortTimeout;
// A migration interrupts lock waits, so the frequent attempts with a shorter timeout start none.
constexpr Duration kMinMigratingDrainTimeout = 400ms;
// The longest attempt. An appointment after it still succeeds, but fails the open transactions.
constexpr Duration kMaxPause = 1s;
constexpr Duration kMinAppointmentTimeout = 400ms;
// The controller or the metadata store is down, so attempts become rare.
constexpr Duration kMinAppointmentRetryDelay = 2s;
constexpr Duration kMaxAppointmentRetryDelay = 16s;

}  // namespace

ShardCutover::~ShardCutover() { loop_.cancel_timer(timer_id_); }

void ShardCutover::try_start(TimePoint now) {
  if (phase_ != Phase::kOpen || (!first_try_time_ && now < next_attempt_time_)) return;
  if (!first_try_time_) first_try_time_ = now;
  const Duration elapsed = now - *first_try_time_;
  must_abort_ = elapsed >= kAbortTimeout && !is_failback_;
  must_abort_session_locks_ = must_abort_ && elapsed >= kSessionLockAbortTimeout;
  drain_timeout_ = choose_drain_timeout(now, elapsed);
  const bool is_promising = check_open_transactions(now);
  if (now < next_attempt_time_ || (!is_promising && !must_abort_)) return;
  phase_ = Phase::kDraining;
  attempt_start_time_ = now;
  replica_.get_state_machine().set_draining(true);
  poll_attempt();
}

Duration ShardCutover::choose_drain_timeout(TimePoint now, Duration elapsed) const {
  if (replica_.get_placement().is_handover)
    return std::clamp(elapsed / kHandoverDrainTimeoutDivisor, kMinDrainTimeout, kMaxDrainTimeout);
  if (must_abort_) return kAbortingDrainTimeout;
  // Short attempts use the moments without an old transaction that occur between the long ones.
  if (now < next_long_attempt_time_) return kMinDrainTimeout;
  return std::clamp(elapsed / kDrainTimeoutDivisor, kMinDrainTimeout, kMaxDrainTimeout);
}

bool ShardCutover::allows_migration() const {
  return drain_timeout_ >= kMinMigratingDrainTimeout && !must_abort_session_locks_;
}

// A transaction that has been open for longer than the timeout is unlikely to end within it, unless
// it has waited for an older one that has just ended.
bool ShardCutover::check_open_transactions(TimePoint now) {
  const std::optional<TimePoint> start_time =
      replica_.get_state_machine().find_oldest_transaction_start(allows_migration());
  const std::optional<TimePoint> previous_start_time = std::exchange(blocker_start_time_, {});
  if (!start_time || now - *start_time <= drain_timeout_) return true;
  blocker_start_time_ = start_time;
  if (!previous_start_time) request_report_();
  return previous_start_time && *start_time > *previous_start_time;
}

void ShardCutover::poll_attempt() {
  const TimePoint now = loop_.get_time();
  const Duration pause = now - attempt_start_time_;
  const Duration max_pause = std::max(kMaxPause, drain_timeout_ + kMinAppointmentTimeout);
  if (phase_ == Phase::kDraining) {
    ShardStateMachine& state_machine = replica_.get_state_machine();
    if (allows_migration()) state_machine.try_migrate_transactions();
    if (state_machine.is_drained() && replica_.get_primary()->has_target_whole_log()) {
      spdlog::debug("drained shard {} in {} us", replica_.get_shard_id(), pause / 1us);
      state_machine.refuse_older_transactions();
      phase_ = Phase::kDrained;
      first_try_time_.reset();
      request_report_();
    } else if (pause >= drain_timeout_) {
      if (!must_abort_ || pause >= drain_timeout_ + drain_timeout_ / 2) {
        spdlog::debug("could not drain shard {} in {} us", replica_.get_shard_id(), pause / 1us);
        return handle_drain_timeout(now);
      }
      state_machine.refuse_older_transactions();
      state_machine.abort_unprepared_transactions(/*keeps_session_locks=*/allows_migration());
    }
  } else if (pause >= max_pause) {
    spdlog::warn("shard {} resumes writes: no new primary was appointed within {} ms",
                 replica_.get_shard_id(), pause / 1ms);
    appointment_retry_delay_ = std::clamp(2 * appointment_retry_delay_, kMinAppointmentRetryDelay,
                                          kMaxAppointmentRetryDelay);
    end_attempt(appointment_retry_delay_);
    return request_report_();
  }
  timer_id_ =
      loop_.start_timer(is_drained() ? attempt_start_time_ + max_pause : now + kPollInterval,
                        [this] { poll_attempt(); });
}

void ShardCutover::handle_drain_timeout(TimePoint now) {
  if (replica_.get_placement().is_handover) return end_attempt(drain_timeout_);
  if (must_abort_) return end_attempt(kRetryDelayFactor * drain_timeout_);
  if (drain_timeout_ > kMinDrainTimeout) {
    const Duration overdue_duration = now - first_try_time_.value_or(now) - kAbortTimeout;
    next_long_attempt_time_ = now + std::clamp(overdue_duration, kRetryDelayFactor * drain_timeout_,
                                               kMaxFailbackRetryDelay);
  }
  end_attempt(kRetryDelay);
}

void ShardCutover::end_attempt(Duration retry_delay) {
  phase_ = Phase::kOpen;
  next_attempt_time_ = loop_.get_time() + retry_delay;
  replica_.get_state_machine().set_draining(false);
}

}  // namespace tessera
