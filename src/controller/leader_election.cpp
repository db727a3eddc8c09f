#include "controller/leader_election.h"

#include <optional>

#include "controller/controller_records.pb.h"

namespace tessera {
namespace {

constexpr Duration kLeaseDuration = 2s;
constexpr Duration kRenewalInterval = 400ms;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kStandbyPollInterval = 400ms;

}  // namespace

LeaderElection::LeaderElection(EventLoop& loop, MetadataStore& store, std::string key,
                               std::string name)
    : loop_(loop),
      store_(store),
      key_(std::move(key)),
      name_(std::move(name)),
      process_token_(loop.generate_random()) {}

Task<bool> LeaderElection::acquire_leadership() {
  std::optional<int64_t> observed_revision;
  TimePoint observation_time;
  bool is_continuous = true;
  for (;; co_await loop_.sleep_for(kRetryInterval)) {
    const TimePoint read_time = loop_.get_time();
    std::optional<MetadataRecords> records = co_await store_.read_records(key_);
    if (!records.has_value()) continue;
    const MetadataRecord& record = (*records)[key_];
    if (observed_revision != record.revision) {
      observed_revision = record.revision;
      observation_time = loop_.get_time();
    }
    proto::ControllerLeaderRecord leader;
    const bool is_vacant = record.revision == 0 || !leader.ParseFromString(record.value);
    const bool is_own = !is_vacant && leader.process_token() == process_token_;
    if (!is_own) {
      is_continuous = false;
      lease_expiry_ = TimePoint::min();
    }
    // A restarted leader replaces its predecessor at once. It does so only once, so that two
    // processes with one name do not keep deposing each other.
    const bool is_predecessor = leader.name() == name_ && !has_attempted_write_;
    if (is_vacant || is_own || is_predecessor || read_time - observation_time >= kLeaseDuration) {
      revision_ = record.revision;
      if (co_await write_as_leader({})) co_return is_continuous;
    } else {
      co_await loop_.sleep_for(kStandbyPollInterval - kRetryInterval);
    }
  }
}

Task<bool> LeaderElection::write_as_leader(std::map<std::string, std::string> values) {
  proto::ControllerLeaderRecord leader;
  leader.set_name(name_);
  leader.set_process_token(process_token_);
  values[key_] = leader.SerializeAsString();
  has_attempted_write_ = true;
  const TimePoint start_time = loop_.get_time();
  const std::optional<int64_t> revision = co_await store_.write_records(
      {.condition_key = key_, .expected_revision = revision_, .values = std::move(values)});
  if (!revision.has_value()) co_return false;
  revision_ = *revision;
  lease_expiry_ = start_time + kLeaseDuration;
  co_return true;
}

bool LeaderElection::needs_renewal() const {
  return loop_.get_time() + (kLeaseDuration - kRenewalInterval) >= lease_expiry_;
}

}  // namespace tessera
