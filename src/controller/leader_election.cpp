#include "controller/leader_election.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "controller/controller_records.pb.h"

namespace tessera {
namespace {

// For monotonic clocks whose rates differ by up to 10%.
constexpr Duration kLeaseDriftMargin = kLeaderLeaseDuration / 9;
constexpr Duration kRenewalInterval = 400ms;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kStandbyPollInterval = 400ms;
constexpr Duration kRejectionLifetime = 400ms;
// A standby replaces a leader that has not responded to most workers for this long, and at once one
// that they cannot connect to.
constexpr Duration kPreemptionDelay = 400ms;
// But not a younger one than this, which is longer than the workers take to find it.
constexpr Duration kMinTermDuration = 2s;

}  // namespace

LeaderElection::LeaderElection(EventLoop& loop, MetadataStore& store, std::string key,
                               std::string name)
    : loop_(loop),
      store_(store),
      key_(std::move(key)),
      name_(std::move(name)),
      process_token_(loop.generate_random()) {}

Task<bool> LeaderElection::acquire_leadership() {
  std::optional<std::string> observed_value;
  TimePoint observation_time;
  uint64_t observed_token = 0;
  TimePoint term_start_time = loop_.get_time();
  TimePoint last_unneeded_time = loop_.get_time();
  bool is_continuous = true;
  while (true) {
    const TimePoint read_time = loop_.get_time();
    std::optional<MetadataRecords> records = co_await store_.read_records(key_);
    if (!records.has_value() || !is_needed_by_majority()) last_unneeded_time = loop_.get_time();
    if (!records.has_value()) {
      co_await loop_.sleep_for(kRetryInterval);
      continue;
    }
    const std::string& value = (*records)[key_];
    if (observed_value != value) {
      observed_value = value;
      observation_time = loop_.get_time();
    }
    proto::ControllerLeaderRecord leader;
    const bool is_vacant = value.empty() || !leader.ParseFromString(value);
    const bool is_own = !is_vacant && leader.process_token() == process_token_;
    if (std::exchange(observed_token, leader.process_token()) != leader.process_token()) {
      term_start_time = loop_.get_time();
    }
    if (!is_own) {
      is_continuous = false;
      lease_expiry_ = TimePoint::min();
    }
    // A restarted leader replaces its predecessor at once. It does so only once, so that two
    // processes with one name do not keep deposing each other.
    const bool is_predecessor = leader.name() == name_ && write_count_ == 0;
    const bool has_leader_failed = read_time - last_unneeded_time >= kPreemptionDelay ||
                                   is_majority(unreachable_leader_times_);
    if (is_vacant || is_own || is_predecessor ||
        read_time - observation_time >= kLeaderLeaseDuration ||
        (has_leader_failed && read_time - term_start_time >= kMinTermDuration)) {
      if (!is_vacant && !is_own && !(is_predecessor && leader.has_exclusive_lease())) {
        earlier_lease_expiry_ = observation_time + kLeaderLeaseDuration + kLeaseDriftMargin;
      }
      expected_value_ = value;
      if (co_await write_as_leader({})) co_return is_continuous;
      co_await loop_.sleep_for(kRetryInterval);
      continue;
    }
    const bool is_needed = is_needed_by_majority();
    co_await majority_reached_.wait_for_notification(
        loop_, loop_.get_time() + (is_needed ? kRetryInterval : kStandbyPollInterval));
    if (!is_needed) last_unneeded_time = loop_.get_time();
  }
}

void LeaderElection::record_rejected_worker(const proto::NodeHeartbeatRequest& heartbeat) {
  if (heartbeat.worker_count() == 0) return;
  worker_count_ = heartbeat.worker_count();
  const auto add_worker = [&](WorkerTimes& times) {
    const bool was_majority = is_majority(times);
    times[heartbeat.node().id()] = loop_.get_time();
    if (!was_majority && is_majority(times)) majority_reached_.notify_all();
  };
  add_worker(rejection_times_);
  if (heartbeat.is_leader_unreachable()) add_worker(unreachable_leader_times_);
}

bool LeaderElection::is_majority(const WorkerTimes& times) const {
  const size_t count = std::ranges::count_if(times, [this](const auto& entry) {
    return loop_.get_time() - entry.second < kRejectionLifetime;
  });
  return count > worker_count_ / 2;
}

Task<bool> LeaderElection::write_as_leader(MetadataRecords values) {
  proto::ControllerLeaderRecord leader;
  leader.set_name(name_);
  leader.set_process_token(process_token_);
  leader.set_write_count(++write_count_);
  leader.set_has_exclusive_lease(has_exclusive_lease());
  const std::string new_value = values[key_] = leader.SerializeAsString();
  const TimePoint start_time = loop_.get_time();
  if (!co_await store_.write_records({key_, expected_value_, std::move(values)})) co_return false;
  expected_value_ = new_value;
  has_lease_lapsed_ |= !has_lease();
  lease_expiry_ = start_time + kLeaderLeaseDuration;
  co_return true;
}

bool LeaderElection::needs_renewal() const {
  return loop_.get_time() + (kLeaderLeaseDuration - kRenewalInterval) >= lease_expiry_;
}

}  // namespace tessera
