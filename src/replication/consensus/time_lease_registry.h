#pragma once

#include <deque>
#include <vector>

#include "replication/consensus/lease.h"
#include "replication/hybrid_clock.h"

namespace tessera {

// Fills `message` unless `lease` has expired at `now`. Returns whether it has done so.
bool encode_time_lease(const TimeLease& lease, TimePoint now, proto::TimeLease& message);

// The time leases that one event loop knows of: its own, and those of its replicas' primaries.
//
// Invariant: a time lease covers a shard only as far as a majority of the replicas knows of it. A
// successor therefore learns of it from a voter. If it is a member of the lease's term, its own
// lease limits that term's snapshots. Otherwise it waits for the lease to expire.
class TimeLeaseRegistry {
 public:
  explicit TimeLeaseRegistry(const HybridClock& clock) : clock_(clock) {}

  // This process is a member of `term`.
  void join_term(uint64_t term);
  void record_lease(const proto::TimeLease& message, TimePoint now);
  void fill_report(proto::LeaseReport& report, TimePoint now) const;
  // Returns the bound of those time leases in `report` that a new primary here must outlast.
  [[nodiscard]] LeaseBound compute_bound(const proto::LeaseReport& report, TimePoint now) const;

 private:
  const HybridClock& clock_;
  // The most recent ones.
  std::deque<uint64_t> joined_terms_;
  // One per term.
  std::vector<TimeLease> leases_;
  // The highest end of the expired leases that have left `leases_`.
  Timestamp expired_end_ = 0;
};

}  // namespace tessera
