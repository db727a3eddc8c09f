#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "common/ids.h"
#include "metadata/heartbeat.pb.h"
#include "metadata/metadata_store.h"
#include "runtime/wait_queue.h"

namespace tessera {

inline constexpr Duration kLeaderLeaseDuration = 2s;

// Elects one controller through a single key. Each write of the leader is conditional on the key's
// value and gives it a new one, so all writes form one chain: a deposed leader's write, or a
// delayed one, fails. Safety does not depend on the timeouts.
class LeaderElection {
 public:
  LeaderElection(EventLoop& loop, MetadataStore& store, std::string key, std::string name);

  // Returns once this process has written the key. The result is false if another process may have
  // been the leader since this one last was.
  Task<bool> acquire_leadership();
  // For a heartbeat that this process could not answer as the leader. Workers send those only while
  // no leader answers them, so a standby that hears from most of them replaces a running leader.
  void record_rejected_worker(const proto::NodeHeartbeatRequest& heartbeat);
  // Writes `values` and renews the lease. After false, call acquire_leadership and read the state
  // again: the write may have been applied.
  Task<bool> write_as_leader(MetadataRecords values);

  // True if no standby can have timed out since the last successful write.
  [[nodiscard]] bool has_lease() const { return loop_.get_time() < lease_expiry_; }
  // True if the leases of all earlier leaders have expired.
  [[nodiscard]] bool has_exclusive_lease() const {
    return loop_.get_time() >= earlier_lease_expiry_;
  }
  // Returns whether this process has been without the lease at any time since the last call.
  bool take_lease_lapse() { return std::exchange(has_lease_lapsed_, false) || !has_lease(); }
  [[nodiscard]] bool needs_renewal() const;

 private:
  using WorkerTimes = std::map<NodeId, TimePoint>;

  // True if most workers have a recent entry in `times`.
  [[nodiscard]] bool is_majority(const WorkerTimes& times) const;
  [[nodiscard]] bool is_needed_by_majority() const { return is_majority(rejection_times_); }

  EventLoop& loop_;
  MetadataStore& store_;
  std::string key_;
  std::string name_;
  uint64_t process_token_;
  std::string expected_value_;
  uint64_t write_count_ = 0;
  TimePoint lease_expiry_ = TimePoint::min();
  TimePoint earlier_lease_expiry_ = TimePoint::min();
  bool has_lease_lapsed_ = false;
  WorkerTimes rejection_times_;
  // Of the rejected workers that cannot connect to their last leader.
  WorkerTimes unreachable_leader_times_;
  size_t worker_count_ = 0;
  WaitQueue majority_reached_;
};

}  // namespace tessera
